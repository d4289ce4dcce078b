# Resetting one partition of a new group replayed the others
<!-- index: Consumer groups and queues | They were taken for added partitions -->

An independent test gave a new `latest` group an offset in one partition. Its workers got every old job of the others. Kafka does the same.

**Cause.** Any partition of a topic that the group knew counted as added later.

**Fix.** That now holds only if the group has had workers, and has started all the partitions with which the topic was created. The first condition came from a test of the fix, on a topic that had grown before the reset.
It [lost jobs](partition-added-after-a-reset-lost-jobs.md), and has been replaced.

**Tests.** `ShareRequestsTest.partitionsThatAResetOfANewGroupLeftOut…`.
