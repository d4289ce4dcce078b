# A tenant ended nodes through the console
<!-- index: Hostile tenants and strangers | a group's page handed a member's assignment to an admin client inside the node -->

Found by an independent test of tenants.

**How it showed.** A classic group's assignment of 430 KB listed 100,000 partitions under a name of 30,000 characters. Opening its page ended each node with `OutOfMemoryError` in 13 s.

**Cause.** The console used Kafka's admin client, which makes an object for each assigned partition, and then an exception that quotes the name for each that doesn't exist.
It also takes in replies of any size, and 32 requests could each hold one of 16 MiB. Messages were safe only because large batches weren't shown at all.

**Fix.** `GroupCalls` asks the coordinator directly. Assignments are visited, and only partitions that exist are kept. A reply over 128 KiB is taken in only during one of three turns
(`LargeReads`), one for each tenant, which is asked for once the reply's size is known. `ShownMessage` streams records, so every batch that Produce admits can be shown and searched.

**Rejected.** Refusing long names in SyncGroup: stored groups would stay lethal, and 250,000 missing partitions of a real topic were harmful too. Giving every group's page a turn: three searches would then hold up all of them.

**Tests.** `ConsoleLimitsTest`, on nodes with 512 MiB.

**Cost.** `quire queue list` makes four round trips for each group, where it made one. Members' ids are cut to 400 characters, and a page lists 500 members.
