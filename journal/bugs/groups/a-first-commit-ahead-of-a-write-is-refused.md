# A first commit is refused if a write follows it
<!-- index: Consumer groups and queues | a shard that loaded during a connection's silence doubted its commit -->

**Found by** an independent test, by hand.

**How it showed.** In a new cluster, a group's first commit after 1.5 s of silence got `COORDINATOR_NOT_AVAILABLE` when a write of 5 KB followed it on the connection, 4 times of 4.
Later commits succeeded. Kafka refused none.

**Cause.** A commit that ends a silence may have been held up, and its client may have hung up and committed again elsewhere. `GroupTurn.clientOf` rules that out from
the shard's recent writers, but only if the shard was loaded before the silence began. Otherwise it waits for a hang-up to show, and `Connection.mayHideHangUp` says that one could be
stuck behind 4 KiB of unread writes.

**Fix.** A shard that nobody had written to when it loaded has seen every commit. `RecentWriters` also counted its own start as a forgotten write, which in a new cluster comes after
the connection's. It no longer does.

**Left.** After a failover the doubt stays, with a retriable error. The stored offsets' times could show that nobody wrote during the silence, but not that nobody deleted an offset, or repeated one
to take a held-up commit back. Neither leaves a record, so that was not built.

**Tests.** `QuietConnectionTest.aGroupsFirstCommitIsMade…`, both.
