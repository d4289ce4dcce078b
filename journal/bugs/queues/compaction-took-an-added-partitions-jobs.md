# Compaction took the jobs of a partition that was added while the workers were away
<!-- index: Consumer groups and queues | An added partition isn't cleaned while it lacks a queue that the first has -->

An independent test of the core lost 4 of 5 jobs that way, and none counted as expired.

**Cause.** An added partition gets its queue at a worker's heartbeat, and cleaning spared only the queues that it had.

**Fix.** Before it cleans an added partition, its leader asks the first partition's which groups are spared there, and waits if it lacks any. The question starts those queues' week, so an abandoned group holds nothing for good.

| option | why not |
|---|---|
| The coordinator starts queues when a topic grows | Idle groups aren't loaded, and it would still race with the cleaner |
| The leader starts the missing queue itself | That races with the group's deletion, and a later namesake would adopt the queue |

**Cost.** One question for each pass over an added partition, which isn't cleaned while the first has no leader. After the week, what goes isn't counted, since there is no queue to count it.
While it waits it asks ever more seldom, down to once in ten minutes. It needs cluster version 2.

**What stays.** A group that has had no worker, and whose reset left out the first partition, isn't seen. Asking every partition would cost each pass as many questions. `CompactedQueueTest.addedPartitionIsSparedFor…` is expected to fail.

**Test.** `CompactedQueueTest.partitionThatIsAdded…`.
