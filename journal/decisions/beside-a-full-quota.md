# A quiet tenant beside a full quota, and a churn of producers
<!-- index: Hostile tenants and strangers | a light reader was charged for others' stalls; two new cases of bin/neighbours -->

This entry's latest changes and runs are of [a build that wasn't released](../experiments/speed-work-after-0.2.0.md).

**Problem.** A quiet tenant's p99 had been 180 ms for old reads beside a tenant that wrote at its full quota, and 436 ms for writes
beside one that kept starting idempotent producers. The limit is 100. `bin/neighbours` now has both, as `full-quota-writes` and `producer-churn`.

**Old reads** stayed slow for a second or more after writes had recovered. The writer's slow acknowledgements cut the readers' pace to its least,
which leaves a quiet tenant only the lane for light readers. That charged it by the clock, so one small read that met a stall made it a heavy reader.

| p99 of old reads beside `full-quota-writes`, on an idle machine | three runs, ms |
|---|---|
| Charged by the clock, on 16 cores | 100, 59, 153 |
| Charged at most 20 ns for each byte asked for, beside those runs | 48, 89, 54 |
| **Charged at most what the batches that it got should take**, on 32 cores and a later build | 41, 56, 51 |

A stock consumer asks for 1 MiB however little there is, so the last rule is the tighter one.

**The churn's 436 ms wasn't reproduced on an idle machine**, and nothing was changed for it. With 10,000 to 13,000 new producers a second, each writing
once, the quiet writes' p99 was 26, 38 and 25 ms. On a machine with three times as much work as cores it was 319. The case lasts 10 s, so it says nothing of a
churn that goes on for minutes. Its first version didn't follow partitions that moved, and half of its writes were refused.

`largest-messages` still missed in two of those three runs: 67, 146 and 60 ms for writes, and 57, 133 and 372 for old reads.

**At b5e18646**, in two runs on 16 idle cores and one on 8, old reads beside `full-quota-writes` took 23, 17 and 79 ms, and writes beside `producer-churn` 18, 16 and 26, at 5,200 new producers a second.
With three cold nodes and both tenants on four cores of a saturated machine, those old reads took 5.6 s.
