# An acceptance failed, yet took effect
<!-- index: Consumer groups and queues | A repeat is confirmed, or is told that the outcome is unknown -->

A recorded check under faults saw acceptances answered with `INVALID_RECORD_STATE`, whose messages never came again.

**Cause.** By the code, since the record wasn't traced: a leader ends the lock at once, and may then answer with a retriable error while the entry is still on its way. The client's repeat finds no lock.

**Fix.** The leader remembers each worker's last unconfirmed acknowledgements, and confirms a repeat once they have committed. If an earlier leader may have finished the messages, the answer is `NOT_LEADER_OR_FOLLOWER`, which claims nothing.

A new leader could confirm only if the journal recorded who finished each message. That would need a new format, and the Java client drops its acknowledgements when the leader changes.

**Tests.** `QueueTest.acceptanceThatIsRepeatedAfterATimeoutIsConfirmed` and `acceptanceThatIsRepeatedToANewLeader…`.
