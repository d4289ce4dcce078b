# Flat throughput, measured again
<!-- index: Measurements | 150,000 partitions gave 1.02 and 0.83 of the rate with 1,000, in one run each; a first attempt measured only cold nodes -->

With 150,000 partitions, a cluster is to carry at least 0.75 of what it does with 1,000. Two independent pairs of runs of 0.3.0 gave 0.67 and 0.64: 843,000 against 1,255,000, and 931,000 against 1,457,000.

**That gap didn't show here, but one run of each load doesn't settle it.** These runs are also of a later build and generator, and all are far slower than those.

Thirty nodes shared 20 cores of a 32-core AMD EPYC virtual machine, with their data in memory and no TLS.

## The loads differ in their connections

A quiet client connects only to the nodes that lead its tenants. So with the same `--connections`, the larger load has ten times as many quiet connections. The third load evens that out, and differs from the second in little but its partitions.

| partitions | `--connections` | connections made | of those, quiet tenants' |
|--:|--:|--:|--:|
| 150,000 | 200, as first measured | 3,182 | about 2,760 |
| 1,000 | 200, as first measured | 694 | 272 |
| 150,000 | 32 | 662 | about 240 |

## Results

Build `f90c9daa`. Every message was verified. Rates were held for 10 s, not 60.

```
bin/compare --runs 1 --case quire:PARTITIONS -- --connections N --start-rate 400000 --warmup 100s --growth 1.2 --probe 6s --duration 10s --patience 20s
```

| partitions; `--connections` | msgs/s | ratio | quiet ack p99 near 550,000, ms | quiet fetches a second there |
|---|--:|--:|--:|--:|
| 150,000; 200 | 678,587 | **1.02** | 44 | 15,500 |
| 1,000; 200 | 665,906 | | 35, 40 | 9,600 |
| 150,000; 32 | 550,335 | **0.83** | 57, 48, 48 | 8,400 |

At 576,000 a second, two probes each, the last two loads cost the same. Cores of all nodes:

| partitions | engine | front end | storage | flusher | hot links | compiler |
|--:|---|---|---|---|---|---|
| 1,000 | 11.5, 11.4 | 2.5, 2.4 | 1.7, 2.0 | 1.5, 1.5 | 1.0, 0.9 | 0.5, 0.4 |
| 150,000 | 11.4, 11.9 | 2.2, 2.4 | 2.0, 1.7 | 1.3, 1.4 | 0.9, 0.9 | 0.4, 0.4 |

That says less than it seems to. The nodes used 18.5 to 19.9 of their 20 cores at every rate from 40,000 up, so more work shows as delay and larger batches, and not as CPU.

**The result follows how long the nodes have run.** The first load missed its limit at 400,000 after 100 s, and kept it at 678,000 two minutes later. Its search was the longest, which favours it.

## The attempt that failed

Build `11b0cfee`, with `--start-rate 650000 --duration 10s` and the usual warm-up of 40 s. Cold nodes missed that rate in every run. The search halved it until one passed, and couldn't then climb past a rate that had failed.
So these figures show when the nodes became warm, and nothing of partitions.

| partitions; `--connections` | two runs |
|---|---|
| 150,000; 200 | 77,805; 311,221 |
| 1,000; 200 | 155,610; 622,442 |
| 150,000; 26 | 155,610; 155,610 |

- The very first run wasn't verified: 26,880 messages expired unread, with a retention of 4 s. None was lost or wrong.
- `--connections 26` was a wrong guess. Tenants are dealt in turn both to clients and to nodes, so five clients reached only six nodes each.

## What is open

- Three runs of each load, held for 60 s after a warm-up of about three minutes, and alternately with 0.3.0.
- Why 1,000 partitions gave half of what they did in the first pairs. The machine, the warm-up, the generator and the build all differ, so a regression isn't ruled out.
- Why nodes take minutes to warm up. Nodes that share cores get [thrifty compilers](../bugs/replication/cold-nodes-fall-behind.md), which are the likely cause.
