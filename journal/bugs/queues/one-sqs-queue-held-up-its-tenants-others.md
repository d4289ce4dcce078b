# One SQS queue held up its tenant's others
<!-- index: Consumer groups and queues | receives that waited for a silent bucket filled the tenant's window -->

**Found by** an independent test of clients. One queue's backlog was in a bucket that had stopped answering, and had 100 workers. Receives of another queue's fresh messages took up to 9 s, against 0.1 s.

**Cause.** All of a tenant's receives for one leader shared a window, first come first served.

**Fix.** Queues take turns in it, and one with less than an equal share may overdraw it, up to twice its size. Having the leader refuse at once would have wasted every read that is only slow.

**Test.** `SqsLostCallsTest.aQueueWhoseReceivesAreStuckHoldsUpNoOtherOfItsTenant`.

**Cost.** A tenant with several busy queues may have 8 MiB on its way to or from one leader, instead of 4.
