# A deleted group left queues that made its successor skip jobs
<!-- index: Consumer groups and queues | A start that half failed was recorded nowhere -->

An independent test cut one link while a group first joined, and then deleted the group. A new `earliest` group of that name got 2 of 6 jobs.

**Cause.** If one partition's start failed, the topic was recorded as not started, so the deletion dropped none of the other partitions' queues.

**Fix.** A failed start records its topic without partitions, and a deletion drops all of a recorded topic's. Having a first start replace whatever it finds was rejected: after a loss of the coordinator's journal, that would skip jobs.

**Tests.** `ShareRequestsTest.deletionDropsTheQueuesOfAStart…`.
