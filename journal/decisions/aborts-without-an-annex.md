# Aborts are listed in the state, and found again by their markers
<!-- index: Storage | a partition lists its newest and longest aborts, and scans for the rest; no annex, and no stored fence -->

## The problem

A `read_committed` fetch must name the aborted transactions among its batches. Their markers can lie gigabytes further on, in another piece or in the bucket. Kafka keeps a file of aborts beside each
segment. Quire has no file for each partition, and a journal's whole state must fit into one message. A tenant that aborts 1,000 times a second leaves 600 million aborts in a week, or 17 GB at 28 bytes each.

## The options

Only the last was built. The others were rejected on paper.

| Design | For | Against |
|---|---|---|
| An annex of aborts beside each piece, as first planned | A look-up costs one read, however many aborts there are | A marker may lie in a later piece than its batches, so a search crosses journals, and an empty piece must stay for its annex. Annexes aren't uploaded, so a restore would show aborted messages unless backups learnt to copy them. An accepted loss of a middle piece would take the aborts of earlier ones, and show those. Retention, damage, salvage and quotas each need a case |
| All aborts in the state | The simplest | Unbounded. A quota would have to refuse transactions for a week |
| A tree of pages inside the markers | It follows the log through every feature | A restore cuts off the newest pages, and the root may be among them. So it needs a scan as well |
| No list: always scan | No state | Every transactional backlog is read twice, and a first fetch waits for the whole length of a transaction: 600 MB for a minute at 10 MB/s |
| A bounded list, and a scan for what it has dropped | The row travels in handoffs and backups as any other. Storage, tiering, retention and backup needed no edit | A partition that retains over 1,024 aborts has the older part of its backlog read twice |

A full list drops the short aborts first, and remembers the longest that it has dropped. That bounds the look-ahead, even past a long committed transaction. In `AbortScanTest`, a read beside two transactions
of 2,000 offsets, among 2,000 short aborts, scans 4 batches. The bad case is a partition with over 256 long aborts: a seek into it scans one such length before its first reply.

## What else differs from the plan

- **No stored fence.** The plan kept each producer's last ended serial in its row, and wrote an entry for it in every partition. But the only thing to fence is an answer that is on its way to this leader, since any later
  question meets a coordinator that has decided. So the fence is a field of the question, and a commit appends only its markers.
- **No marker where nothing was written.** That is what makes a repeated decision harmless without a fence. Kafka writes one in each partition that was added.
- **Producers with open transactions may be evicted.** The transaction's row is separate, and the sequence comes back from the archive. Sparing them would have let a tenant pin the table.
- **Uploads don't wait for the stable offset.** A backup's row is at least as new as its batches, so it knows of every abort among them. Waiting would have let one transaction keep 15 minutes out of the backups.
- **No deadlines in partitions.** Every 5 s a leader asks about what was already open the round before. After a restore that ends a transaction in 10 s, where its deadline could take 15 minutes.

## What went wrong

- The first gate refused its held writes when the leadership ended. But an outgoing leader goes on queueing writes for 300 ms, and those were never answered. Two of the first 700 or so schedules with transactions showed it.
- The simulator's aged ids at first had no tenant's stamp, so the coordinator replaced them, and no epoch ever ran out. All schedules passed. Only the count of situations showed it.

## The rules in 0.4.0

| Entry | Effect |
|---|---|
| `BeginTransaction` | Opens the transaction. The lowest first offset of those that are open is the partition's **stable offset** |
| `AbortTransaction` | Says that the markers which follow are aborts, since a restart replays only their headers |
| `NoteGaps` | Comes before the first abort after a loss or a restore. Aborts that span its gap then stay listed |
| `NoteCommit` | Comes before the marker of a commit that began in an earlier piece. A hole between the two then can't hide it |
| A **marker**, which is Kafka's control batch of 78 bytes | Closes it, and lists it if it was aborted. It passes quotas, suspension and full disks, and has no timestamp |

A row lists up to 1,024 aborts (`AbortIndex`), or 32 once its journal lists 131,072. A full list keeps its newest quarter and its longest quarter. Of the rest it keeps only their range of offsets, and the greatest length.
For a read in that range, the node scans ahead for the markers, no further than that length (`AbortScan`). The scan is kept for the next read, so such a backlog is read twice, at its tenant's pace.
One that takes over a second fails that fetch, and goes on at the next. Compaction waits for its scans. [The journal](aborts-without-an-annex.md) compares the other designs.

| After | Rule |
|---|---|
| Restore, accepted loss | A row is never older than its messages, so no aborted one shows. What it has open is aborted, unless the coordinator remembers a commit. A transaction that is open across the gap takes no batch until its coordinator vouches for it. A scan takes one that is undecided at the gap for aborted only if aborts there were unlisted before the gap was noted |
| Accepted damage | A listed abort gets its marker back (`LostMarkers`). A `Placeholder` tells a scan whether the transactions that reach it have all committed, or may have been aborted there. A `read_committed` reply ends at the second kind. Unless all have committed, those that are under way there are set aside first (`UndecidedBatches`) |
