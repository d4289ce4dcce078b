# "No such topic" was said while a leader still served it
<!-- index: Fetches and metadata | a repeated deletion didn't wait for the leaders -->

**Found by** an independent test of the core.

**How it showed.** A topic's replicas were split from the controllers. DeleteTopics timed out, and its repeat got `UNKNOWN_TOPIC_OR_PARTITION`. The old leader then served the topic, and acknowledged a write.

**Cause.** Only a deletion that succeeded waited in `TopicDeletions`. A repeat was refused from the catalog.

**Fix.** A deletion that finds nothing waits in the same way, until every journal's leader has the current catalog.

**Cost.** Nobody remembers where a deleted topic was. So while any journal has no leader, deleting a topic that doesn't exist times out.

The first form of the fix answered "deleted" for a topic that had never existed: the real controller says OK where the tests' broker says "not found". `AuditTrailTest` now shows that.

**Test.** `AdminTest.aDeletionSaysNoSuchTopicOnlyOnce…`.
