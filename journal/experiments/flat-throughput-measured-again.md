# Flat throughput, measured again
<!-- index: Measurements | 150,000 partitions gave 0.83 to 1.02 of the rate with 1,000, in single runs; thirty crowded nodes mostly measure their warm-up and the scheduler -->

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

## With a thread for every loop

Build `92c344bd`, on an idle 32-core AMD EPYC virtual machine, one run each in this order. Holds lasted 15 s. Each case was allowed 280 or 300 s, and **two ran out of time while they were still climbing, before their verification.**

```
bin/compare --runs 1 --case quire:PARTITIONS -- --start-rate 200000 --ramp 35s --warmup 50s --growth 1.25 --probe 5s --duration 15s    # a million: --tenants 100000 --touch-all
```

| build | partitions | msgs/s | quiet ack p50; p99 there, ms | verified |
|---|--:|--:|---|---|
| 0.3.0 | 150,000 | 591,386 | 18; 47 | Its report was written, but the time limit hid its exit code |
| `92c344bd` | 150,000 | At least 354,650 | p99 43 | No |
| The same, with `busy.turn.us=4000` and `clients.threads=1` | 150,000 | 576,980 | 22; 45 | Yes |
| `92c344bd` | 1,000 | 676,106 | 16; 48 | Yes |
| `92c344bd` | 1,000,000 | At least 346,014 | p99 45 | No |

**No ratio follows from these.** The nearest are 0.98 of 0.3.0's rate, and 0.85 of the rate with 1,000 partitions, both for the third row, whose settings differ.

- The cores were full at every rate, and the p99 hardly followed the rate. 0.3.0 missed its limit at 50,000 early in its search, and kept it at 591,000 three minutes later. With 150,000 partitions the new build's p99 was 37 to 53 ms from 61,000 to 354,000.
  Two unlucky probes end a climb, and holds then rise only by 10% each. That is what used up the time. [Crowded nodes' threads](../decisions/threads-on-a-crowded-machine.md) were changed for this reason.
- An earlier attempt, with `840036a7`, began at 450,000, and was void. Cold nodes of both builds missed it, and the search fell to about 56,000 before a probe passed. It now probes those rates again once one has.
  With the optimising compiler's usual thresholds, one run there passed a probe of 362,000 within 140 s. Its generator and the next one's then died without a word, probably because runs that were cut short had left their data in memory.

### What does cost more

Twelve nodes shared eight cores at 250,000 msgs/s, which overloaded them, with 60,000 partitions and with 400. These are shares of all samples, from three nodes for 15 s, once.

| | 60,000 | 400 | follows |
|---|--:|--:|---|
| Drafting checkpoints | 2.3% | 0.9% | The partitions written since the last one |
| Surveying segments for what is retained | 2.0% | 0.8% | The partitions in the segment |
| Rewriting segments | 3.3% | 2.3% | Not traced |
| Serving fetch sessions | 4.2% | 3.4% | Probably the connections |

That is about 4.5% in all. The first two are bounded by the messages written, which fall on more partitions. No work was found that visits idle ones.

## What is open

- Three runs of each load, held for 60 s after a warm-up of about three minutes, and alternately with 0.3.0.
- Why 1,000 partitions gave half of what they did in the first pairs. The machine, the warm-up, the generator and the build all differ, so a regression isn't ruled out.
- Why nodes take minutes to warm up. Nodes that share cores get [thrifty compilers](../bugs/replication/cold-nodes-fall-behind.md), which are the likely cause.
