# What the fixes since 0.2.0 cost
<!-- index: Measurements | about the same CPU without a bucket, but 8 to 52% more on new nodes that share their cores -->

Three nodes with three cores each carried 100,000 messages of 1 KB a second, over 6,000 partitions, on an idle 32-core AMD EPYC virtual machine. Their data was in memory, and each flush took 250 µs.
The two builds ran alternately, three times each, for 12 s after 22 s of warming up. CPU is the scheduler's count for the nodes, without their compilers. Every message was verified.

| | `4ecd9dfd` | `7a4b5c0c` |
|---|---|---|
| CPU for each message, µs | 25.0, 24.4, 24.2 | 22.9, 22.8, 24.6 |
| Quiet tenants' p99 to the acknowledgement, ms | 21.5, 8.6, 9.2 | 8.5, 9.6, 8.6 |
| Their p99 to the consumer, ms | 23.9, 9.6, 10.9 | 9.9, 11.1, 10.2 |

This load has no bucket, queue, compaction or transaction. The fix that should cost most, reading every uploaded byte back twice, hasn't been measured.

A second series, by the same method, came after about seventy more fixes.

| | `4ecd9dfd` | `79d1701a` |
|---|---|---|
| CPU for each message, µs | 23.0, 21.9, 25.0 | 23.7, 26.1, 27.8 |
| Quiet tenants' p99 to the acknowledgement, ms | 17.8, 8.6, 9.0 | 8.6, 9.4, 9.0 |
| Their p99 to the consumer, ms | 20.0, 10.2, 10.4 | 10.2, 11.3, 10.7 |

The later build took 3%, 19% and 11% more CPU than the run before it. The machine slowed by 19% over the series, by a fixed yardstick, and against that the differences are -1%, 18% and 4%. The cause wasn't traced.

A third series followed thirty more fixes, and the change to an AOT cache.

| | `4ecd9dfd` | `038982f9` |
|---|---|---|
| CPU for each message, µs | 26.7, 22.7, 23.0 | 30.5, 27.7, 32.4 |
| Quiet tenants' p99 to the acknowledgement, ms | 31.9, 7.8, 10.0 | 9.3, 8.4, 10.3 |
| Their p99 to the consumer, ms | 41.2, 9.0, 11.6 | 11.0, 9.9, 12.2 |

That is 14%, 22% and 41% more CPU. The yardstick was 6 to 16% slower beside the later build. Its engines took 2.0 cores instead of 1.7, and so passed more work to the front end's own threads. Its compilers were still twice as busy,
so it may not have been warm. [The thriftier warming up alone costs about that much](../bugs/replication/cold-nodes-fall-behind.md). These nodes get it because `quire cluster up` starts them with `QUIRE_CORES=2`.

A fourth series, with nodes of that kind still:

| | `4ecd9dfd` | `15dab010` |
|---|---|---|
| CPU for each message, µs | 24.7, 23.3, 24.6 | 37.5, 34.5, 35.5 |
| Quiet tenants' p99 to the acknowledgement, ms | 12.7, 8.3, 9.5 | 12.2, 9.6, 10.0 |
| Their p99 to the consumer, ms | 14.9, 9.6, 10.9 | 15.9, 11.6, 11.3 |

With `QUIRE_CORES=3`, as on nodes that have their own machines, the difference is gone:

| | `4ecd9dfd` | `512d2b98` |
|---|---|---|
| CPU for each message, µs | 25.4, 23.2, 23.2 | 23.4, 23.3, 20.9 |
| Quiet tenants' p99 to the acknowledgement, ms | 29.6, 8.4, 9.3 | 10.6, 8.8, 8.9 |
| Their p99 to the consumer, ms | 34.0, 9.8, 11.3 | 12.6, 10.2, 10.2 |

## Failover on thirty nodes

Thirty nodes with 150,000 partitions shared that machine, at 80,000 messages a second. There was no front door, so the clients had the advised timeout. The builds alternated, and every message was verified in each run.

```
bin/failover --trials 1 --zones 3 --rate 80000 --warmup 30 --request-timeout 3 --data /dev/shm \
  --event kill --event pause -- --hot-retention 15s --ramp 20s
```

| ms | `4ecd9dfd` | `3d870e1d` |
|---|---|---|
| Longest wait of a write after a kill | 553, 344, 487 | 569, 467, 569 |
| The same after a freeze, which is the clients' timeout | 3,064, 3,047, 3,031 | 3,064, 3,047, 3,031 |
| From the killed node's start until it is in sync | 16,623, 13,555, 13,385 | 14,182, 14,127, 14,395 |

## After the last fixes

By the first method, alternately:

| | `4ecd9dfd` | `82879318` |
|---|---|---|
| With `QUIRE_CORES=2`: CPU for each message, µs | 27.4, 24.6, 25.5 | 29.5, 30.5, 31.3 |
| Quiet tenants' p99 to the acknowledgement, ms | 28.3, 9.5, 9.5 | 8.6, 8.9, 8.6 |
| Their p99 to the consumer, ms | 38.1, 11.5, 10.9 | 10.2, 10.7, 10.7 |
| With `QUIRE_CORES=3`: CPU for each message, µs | 21.2, 22.6, 21.7 | 23.8, 22.3, 22.2 |
| Quiet tenants' p99 to the acknowledgement, ms | 8.0, 8.0, 8.7 | 9.2, 9.9, 10.5 |
| Their p99 to the consumer, ms | 9.6, 9.2, 10.0 | 10.9, 11.8, 12.4 |

That is 8 to 24% more CPU on nodes that share their cores. The launcher is the same as in the fourth series, so the difference from that one is probably the machine's. On the others the CPU is 1% less to 12% more, and the p99 is 1 to 3 ms longer.
