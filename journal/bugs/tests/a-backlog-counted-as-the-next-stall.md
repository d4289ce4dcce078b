# A client's backlog counted as the next fault's stall
<!-- index: Testing and measuring | a campaign struck again while the hot producer still held the last outage's messages -->

**Symptom.** In CI, `FaultTest`'s `COPIED_DISKS` broke `WRITES_RESUME`: the hot producer waited up to 15.4 s in the `PAUSE_MID_MOVE` that ends the campaign. Only 17 requests timed out in the whole run.

**Cause.** The fault before it stops all nodes three times, and is allowed 60 s. The producer goes on queueing 500 messages a second meanwhile, and on four full cores works them off at 700 to 900.
The campaign took the cluster for recovered once one message had been acknowledged that was sent after the nodes were ready. Over half of the backlog is still there by then. In a local run:

| | the hot producer's longest wait | the other three producers' |
|---|--:|--:|
| As writes resumed | 36 s | 35 s |
| 20 s later, in the second before the pause | 6.8 s | 0.9 s |
| In the pause | 6.7 s | 3.3 s |

So nearly all of that stall was there before the fault. CI's history wasn't kept, so the same cause is inferred for it. Waiting for `quire node trust-copies` had made the outage about 8 s longer.

| Option | Verdict |
|---|---|
| Work the backlog off faster | The cores are full, and the profile of the five young JVMs is flat: 27% compiling, 21% interpreting, and no method of Quire's stands out |
| Shorten the outage, or lower the producer's rate | Changes the test's workload |
| **Begin the next fault only when every steady writer is within 3 s** | Chosen. The checker already assumes that the last fault is over. Its limits are unchanged, and a backlog that doesn't go in 90 s is a new way to fail |

What the test no longer does by chance is to strike a cluster that is working off a backlog.

## Could the wait go again?

No. A reviewer took it out of c453586f, and ran six campaigns with seed 1, on four cores that other work also used.

| Case | Writers behind at a later fault, at most | Longest stall in a single fault | Verdict |
|---|--:|--:|---|
| `COPIED_DISKS` | 11 s | 12.7 s | **Broke `WRITES_RESUME`**, and nothing else |
| `COPIED_DISKS`, twice more | 5 s, 4 s | 7.4 s, 6.5 s | Passed |
| `OLD_DISKS` | 10 s | 3.6 s | Passed |
| `POWER_CUTS` | 2 s | 3.4 s | Passed |
| `KILLS` | 7 s | 7.2 s | Passed |

In the one that failed, the hot producer was 10.8 s behind before the pause. Counted from the later of the send and the fault, as an earlier review proposed, its stall was 5.3 s.
That rule was not adopted. It would let a backlog outlast its 60 s whenever another fault began, and a message sent during the fault still queues behind the backlog. The 10 s are promised only to a cluster that has recovered.

What was lost is back as a kind of its own, `FAULTS_IN_A_BACKLOG`: a pause and a kill just as writes resume after an outage, under the limit of 60 s.
Three of them, with the hot producer 6 to 9 s behind, kept every promise. It runs in `bin/faults`, and not in CI.

## A backlog that outlasted its own 60 s

A full run of 757674b8, on a machine with nothing else to do, failed `OLD_DISKS`. After `OLD_DISK_MEETS_LAGGARD` all partitions took writes again within 26 s, and the other three producers were then within 4 s.
The hot one had 25 s of messages queued, and for half a minute got only the 500 a second that it adds. It was still 19 s behind when the 60 s ended, and had caught up 25 s later. The CPU wait was 85%, and no other promise broke.

**This one is the system's, and isn't fixed.** Five nodes that have just started use all of four cores for 1,500 small writes a second. The test wasn't changed or run again. Two earlier full runs of the new data path had passed this case.
The profile above says where to look: compiling, interpreting, and code that still counts for the optimising compiler.

**Other flags don't cure it.** Three cold nodes took 42,000 single writes, on cores that other work starved, and their threads' CPU was added up. Each figure is one run, and two equal runs gave 77.3 and 76.9 s.

| flags | compilers, s | all, s |
|---|--:|--:|
| As they are | 13.4 | 77 |
| Only the quick compiler | 5.8 | 68 |
| No profiles of calls, branches or casts | 12.4 | 66 |
| That, and the quick compiler's usual inlining | 14.4 | 72 |
| Light profiles while the optimising compiler has a queue | 13.3 | 77 |

The runs lasted from 108 to 168 s, and the shortest was the cheapest, so the differences may be only idle costs. Of 16,400 classes, all but 450 came from the cache. Without its recorded profiles, starting took twice the CPU.
