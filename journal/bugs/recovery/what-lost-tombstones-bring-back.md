# Accepted damage revived a deleted group, and dropped an open transaction's offsets
<!-- index: Recovery from a loss | loading drops only what the intact records show to have ended -->

**Found by** following the leads of an independent test of [placeholders in shards](a-lost-tombstone-revived-a-pending-offset.md). Neither bug was in a release.

Only groups' records and pending offsets lie in a shard's batches. Logins and ACLs are in the catalog, and transactions' rows and queues' progress are in journals' states, so no lost tombstone brings those back.
`LostGroupRecordsTest` loses each batch of several groups' histories in turn. The library took members that had left, and changes between the two consumer protocols, without harm.

| How it showed | Cause | Fix |
|---|---|---|
| A group was deferred until it was deleted, though its records were intact | Its name had belonged to a deleted share group, or the reverse. That deletion was lost, and the library refuses a group of both kinds | After a placeholder, a record of the other kind ends all the group's earlier ones |
| A transaction committed its messages without its offsets, so its group read them again | Loading dropped all that was pending at a placeholder | It drops one only if a write of that offset follows it, or its producer has a later transaction in the log |

Any other pending offset is safe to leave to its transaction, even one that has ended. If that aborted, the coordinator says so again. If it committed, the offset's own write must have been lost, or it would follow.

| Other option | Verdict |
|---|---|
| Drop the members of any group that fails to load after a loss | A second way of loading, and it wouldn't tell which kind the group is |
| Tell compaction's copies from new commits, by their times | Those are from different nodes' clocks |

**Cost.** A producer whose aborted offset has come back waits about 5 s to send its next, until the shard has asked the coordinator.

**What remains.** A copy that compaction made while a transaction was open passes for a later commit. If the damage follows too, that offset is dropped, and its group reads those messages again. The damage can take any offset in the same way.

**Tests.** `LostGroupRecordsTest` and `TransactionalOffsetsTest.aTransactionThatIsOpenAcross…` failed before. The earlier fix's tests appended a placeholder to an open transaction. They now end the transaction, and lose its real tombstone.
