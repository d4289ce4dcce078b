# Accepted damage near an abort took the whole piece
<!-- index: Recovery from a loss | aborts get their markers back, and groups' shards get placeholders too -->

**Found by** a reading of what [the placeholders](../bucket/accepted-damage-takes-tiered-messages.md) had left open.

**How it showed.** The only copy of a journal had lost a file, and an operator accepted that. A partition with any open or aborted transaction from there on lost all its earlier messages.
A groups' shard lost all its earlier rows, whatever the damage. An idle group then had no offset, and by default skipped to its topic's end.

**Cause.** A client that misses an abort's marker drops that producer's later commits in the same reply, and a placeholder couldn't stand for a marker. In a shard, a lost row may have superseded an earlier one.

**Fix.** The partition's row already says where most aborts end, and whose they are.

| The lost offsets | Get | A scan for unlisted aborts then |
|---|---|---|
| held a listed abort's marker | that marker | finds it as before |
| lie among unlisted aborts | `MAY_HIDE_AN_ABORT` | treats them as a gap. A `read_committed` reply ends there, as at a gap |
| lie in no aborted or open transaction | `AMONG_COMMITS` | takes all that is undecided as committed. Otherwise it would join a commit to its producer's next abort |
| are any others | `PLAIN` | goes on |

A shard gets plain placeholders, which its loader skips. An earlier offset repeats messages, where none skips them, and any lost end of a log has the same effect.
Both that and `MAY_HIDE_AN_ABORT` wait for cluster version 2, since 0.2.0 would misread them.

| Other option | Verdict |
|---|---|
| Note the hole in the row, as gaps are | The row that counts is the open piece's, which may lie in another journal |
| Write commits' markers too | Nothing says whose they were, or whether a transaction ended in the hole at all |
| List the doubtful producers in the placeholder | It would have no bound on its size |

**What remains.** In a partition with unlisted aborts, a committed transaction that was under way at the damage can be hidden. Only the lost marker told a commit there from an abort.
No fix is possible. Take two histories that differ only in that marker, with the abort unlisted in the first. The row has just the range of the unlisted aborts, and the coordinator has long forgotten the transaction.
So the same bytes survive in both, and whatever shows the commit shows the abort too. Listing every abort would [take memory without bound](../../decisions/aborts-without-an-annex.md), and only put the damage in another place.
Its messages are [named and set aside](a-hidden-commit-went-unnamed.md).

**Tests.** `DamagedMarkersTest`, `DamagedShardTest`, `UnreadableGroupTest.offsetsOnBothSides…` and `FetchTest.aCommittedConsumersReplyEnds…`.
