# Stalls of cold, starved nodes
<!-- index: Measurements | the fixes since 9ae158a8 left the margin of the straggler's campaign as it was, and it is thin -->

In one full test run, `STRAGGLING` and `MOVES_AND_EQUIPMENT` stalled writes for 15.6 and 15.1 s, on different cores but within the same ten seconds. Another cluster was running on the machine.
Hot writes were over 10 s late before either fault began. The cause wasn't proven.

To see whether the build was at fault, eight campaigns of `STRAGGLER` ran side by side, with five nodes on four cores each, on an idle 32-core virtual machine. The builds alternated, three times each.

| Longest stall, least to most, s | `9ae158a8` | `79d1701a` |
|---|---|---|
| First round | 5.2 to 9.0 | 4.7 to 8.7 |
| Second | 4.0 to 7.0 | 4.7 to 7.7 |
| Third | 5.5 to 8.3 | 4.6 to 6.9 |

All 48 kept every promise. One more run, with a profiler attached and a build on the same cores, stalled for 12.0 s. Early in it, the compilers had taken 38% of the nodes' CPU.
Hot partitions leave their quiet journals only about 12 s after the load begins, which is after the first fault. Moving them sooner wasn't tried.

`MOVES_AND_EQUIPMENT` failed again in the next full run, at 13.9 s, while a build shared four of the machine's cores. Both times it was at the fault after a power cut of all nodes.
In the second, the cold nodes took 20 s to carry even the hot load, so 14 s of backlog remained when the next fault began. That campaign wasn't compared with `9ae158a8`'s.
A run of its four faults once each, on cores of its own, kept every promise, with 6.5 s at that fault.

[The cause was traced later](../bugs/replication/cold-nodes-fall-behind.md).
