# A group without a topic showed that nothing waited
<!-- index: Consumer groups and queues | after its topic was made again, a queue listed 0 waiting while six jobs waited -->

**Found by** an independent test of the commands. A queue's topic was deleted and made again, and got six jobs. `quire queue list` said that 0 waited. The next worker got all six.

**Cause.** A group's queues go with their topic, as on Kafka. Nothing then ties the group to the name, and the sum over no queues is 0.

**Fix.** The list shows `-` for such a group. `describe` and the console's page say why, and that `quire queue create` or a worker starts it again.
Remembering the name would take new stored state, and would tie a group to a topic that may have another purpose.

**Later,** a review of the known issues found that JSON, the console's list and the metrics still said 0. JSON now has `counted`, the console says "Not counted", and the metrics leave the series out, so that an autoscaler sees no figure instead of a false one.

**Also seen.** With two of three nodes back on 0.3.0, the list showed 3 of 12 jobs. The other nine were in added partitions, for which 0.3.0 [gives no count](jobs-in-an-added-partition-were-not-counted.md). The changelog says so.

**Test.** `QueueCommandsTest.aGroupWhoseTopicWasMadeAgain…`.
