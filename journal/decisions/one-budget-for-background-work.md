# One budget for background work
<!-- index: Replication and health | catching up, backlogs and uploads give way to one fixed aim, and each has a floor -->

**Problem.** At 65% of the sustained rate, each return of a node kept quiet tenants over their limits for 12 to 23 s. Copying ran at 100 MB/s in its first round
and without limit in later ones, whatever that did to commits. Meanwhile backlogs, uploads, the feeding of a follower and copying each had a rule of their own,
which watched the slowest acknowledgement, waits for a core, the follower's answers and unflushed bytes.

**Chosen.** `BackgroundBudget`, which [load control](../../docs/internals/load-control.md#background-work) describes. It replaces `BacklogPace`, `UploadPace`,
the starvation test behind that, `FollowerFeed`'s backlog window and `CatchUpBudget`'s giving way.

| considered, by argument only | why not |
|---|---|
| 25 ms for the whole commit | Where a flush or a round trip takes longer, all work would stay at its floor for good. So twice the fastest commit is set aside. Unlike `BacklogPace`'s calm ticks, a minimum doesn't rise with load |
| Pacing copies at the node that copies | It leads nothing, so it has no quiet writes to watch. A message from its leaders would have had to wait for a new cluster version |
| Keeping that node out of all in-sync sets until it has finished | Commits would wait for fewer copies than they do today |
| One share for all kinds | A kind that costs little would raise it, and the next crowd would start at that height |
| One floor for all of a node's backlogs | [Tried before](pacing-backlog-reads.md): a crowd takes it from the consumer that needs it |

**What stays.** `CatchUpReadCredits` and `LightReaders` are fixed shares, and are now the floor of backlogs. `RejoinPace` slows producers on a full link, which no
pacing of background work can do, and [its simpler forms all failed](../bugs/replication/a-follower-never-gains-on-a-full-link.md) on real nodes.
