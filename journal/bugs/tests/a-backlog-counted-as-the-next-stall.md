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
