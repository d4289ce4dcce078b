# Very slow disks prevented the controllers' failover
<!-- index: The controller | each election was given up before its votes were flushed -->

**Found by** an independent test of the core, with disk faults.

**How it showed.** Every flush on three nodes took 1.1 s, and writes took 2.6 s. Then the active controller's node was killed. No partition took a write in the next 40 s, and all did within 1.2 s of the
disks' recovery. Flushes of 400, 500, 700 and 900 ms gave pauses of 6.4, 7.9, 11.0 and 18.6 s, in one run each.

**Cause.** A vote needs a flush, but an election was given up after 700 to 1,000 ms, with no back-off. Ratis's log showed a new term every 2 s, each granted just too late.

**Fix.** A voter times its appends, and the votes that it asks for. If four such flushes take longer than the timeout, it adds them to that of the present election (`ElectionTimeout`). Once there is a leader, the timeout is short again.

| option | verdict |
|---|---|
| A longer timeout for all elections | Every silent controller would be replaced seconds later |
| Start Ratis again with a longer one | The voter would have to pass the gate again, which takes the one that is dead |
| Answer a vote before it is flushed | Ratis does both under one lock |
| **Change the timeout in place** | Built. Ratis has no setter, so it takes reflection, which fails at the first election if a new version moves the fields |

Our first try changed nothing. A leader repeats an append that a busy follower hasn't answered, the repeat takes no time, and that was the time that we kept.

The failover then took 14.7 to 18.6 s, which is a dozen flushes in a row. Two were of a folder that changes only when a snapshot arrives, and are now left out.
Writes now resume after 13.4 s with flushes of 0.9 s, after 14.6 and 16.9 s with 1.1 s, and after 26.9 s with 2 s.

**Left.** The promised 10 s are still missed on such disks. If two flushes take over 5 s, each new controller resigns before its first commit.

**Test.** `SlowDisksTest`. It uses real nodes, since the simulator has no Ratis.
