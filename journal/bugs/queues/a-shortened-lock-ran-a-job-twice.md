# Shortening a group's lock ran an `--exec` job twice at once
<!-- index: Consumer groups and queues | the worker went on believing in the lock's first length -->

**Found by** an independent test of queues. 0.4.0 doesn't have it.

**How it showed.** The lock went from 30 s to 3 s while a job of 60 s ran. A second worker got the job while the first still ran it.

**Cause.** The worker kept the length with which the job had begun, and renewed every 10 s. The node renews by the present setting.

**Fix.** A renewal counts only once its message has come back, when the client knows the length that the node gave. The worker takes the shorter of that and the old one.

**Test.** `JobRunnerTest.aCommandEndsWithALockThatHasBeenShortened`.

**Cost.** None.
