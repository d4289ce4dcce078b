# A pattern was matched with another member's rights
<!-- index: Consumer groups and queues | whoever sent the next heartbeat matched all of the group's patterns -->

**Found by** an independent test of clients.

**How it showed.** Two logins with different ACLs shared a `consumer` group. After an unrelated topic was created, the owner's member lost its topic, with no error.

**Cause.** Kafka's library matches all of a group's patterns again at any member's heartbeat, and Quire offered it the topics that this member may describe.

**Fix.** `PatternTasks` remembers who last sent a heartbeat with each pattern, and matches each with those rights. Two logins that use the very same pattern [shared one result at first](../security/an-operator-widened-a-tenants-pattern.md).

**Test.** `PatternRightsTest`.
