# A move failed the test of a stuck message
<!-- index: Consumer groups and queues | On a slow machine its writes turned the partition hot; two other leads were ruled out -->

`QueuesTest.stuckMessage…` failed once on a loaded machine. That run's logs are gone. It was first put down to Java's client fetching one job more, and the test got a spare job for that.

**Cause.** There is a second way, which was reproduced by spreading the test's 10,000 writes over two seconds. The partition then turns hot and moves. A move waits 2 s for locks and then frees them, as the manual says, so the stuck job reaches the other workers too.

**Fix.** The test writes them as one batch, which never counts as hot. Its assertion is the same.

**That was wrong.** The test had found [a bug](balancing-voided-locks.md). It has its first workload again.

## Two leads that were no bugs

| lead | finding |
|---|---|
| After a restore, one job stayed WAITING though workers asked | It repeated. The backup held two dead members, and the new workers ran only while those were still in the group. Once they had timed out, the next workers got the job. That fits a partition which only those two were given, though the assignment wasn't read |
| `commitSync` gave `UnknownServerException` while nodes were killed | By reading only. No share request's code names that error. Java's client turns a failed request into a code with `Errors.forException`, which has none for a disconnect |

The manual now mentions both.
