# A first commit is refused if a write follows it
<!-- index: Consumer groups and queues | open: a shard that loaded during a connection's silence doubts its commit -->

**Found by** an independent test, by hand.

**How it showed.** In a new cluster, a group's first commit after 1.5 s of silence got `COORDINATOR_NOT_AVAILABLE` when a write of 5 KB followed it on the connection, 4 times of 4.
Later commits succeeded. Kafka refused none.

**Cause.** A commit that ends a silence may have been held up, and its client may have hung up and committed again elsewhere. `GroupTurn.clientOf` rules that out from
the shard's recent writers, but only if the shard was loaded before the silence began. Otherwise it waits for a hang-up to show, and `Connection.mayHideHangUp` says that one could be
stuck behind 4 KiB of unread writes.

**Open.** No fix has been tried. The doubt is needed after a failover, when another node may have taken commits. It isn't needed for a shard that nobody has written to.

**Test.** `QuietConnectionTest.aGroupsFirstCommitIsMade…` is expected to fail. It passes if the shard loads before the silence.
