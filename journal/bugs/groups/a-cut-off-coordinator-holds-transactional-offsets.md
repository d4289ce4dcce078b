# A coordinator that was cut off held up transactions' offsets
<!-- index: Consumer groups and queues | it told producers to retry there, though the group had moved -->

**Found by** an independent test of the core.

**How it showed.** One zone was cut off from the other nodes, but not from clients. The group had a new coordinator in 2 s, yet `sendOffsetsToTransaction` still waited after 30 s.

**Cause.** TxnOffsetCommit asks the transaction's coordinator before it looks at the group. Silence became `COORDINATOR_LOAD_IN_PROGRESS`, which clients repeat at the same node.

**Fix.** Before that answer, the node has its followers confirm that it still leads the group's journal. If they don't, it says `NOT_COORDINATOR`.

**Test.** `TransactionalOffsetsTest.aNodeThatIsCutOff…`.
