# What the fixes since 0.2.0 cost
<!-- index: Measurements | no change beyond the spread of the runs, without a bucket -->

Three nodes with three cores each carried 100,000 messages of 1 KB a second, over 6,000 partitions, on an idle 32-core AMD EPYC virtual machine. Their data was in memory, and each flush took 250 µs.
The two builds ran alternately, three times each, for 12 s after 22 s of warming up. CPU is the scheduler's count for the nodes, without their compilers. Every message was verified.

| | `4ecd9dfd` | `7a4b5c0c` |
|---|---|---|
| CPU for each message, µs | 25.0, 24.4, 24.2 | 22.9, 22.8, 24.6 |
| Quiet tenants' p99 to the acknowledgement, ms | 21.5, 8.6, 9.2 | 8.5, 9.6, 8.6 |
| Their p99 to the consumer, ms | 23.9, 9.6, 10.9 | 9.9, 11.1, 10.2 |

This load has no bucket, queue, compaction or transaction. The fix that should cost most, reading every uploaded byte back twice, hasn't been measured.
