# Bug: a forgotten producer's retry was stored twice once its messages were deleted
<!-- index: Clients, groups and tenants | a retry was still stored twice if its producer's messages were deleted, or too many to search -->

**How it showed.** Four ways, which reviews of [the](../bugs/producers/a-live-producer-forgotten.md) [earlier](../bugs/producers/a-very-late-retry.md) fixes found, and which had stayed open:
a retry was stored twice if all its producer's messages had been deleted, if kafkajs sent it over 15 minutes late, or if it was late and timestamps were far out of order; and a
deleted batch could time out instead of being confirmed.

**Cause.** All that was left of a forgotten producer was its messages, which retention deletes, and which take too long to read.

**Fix.** A journal writes a producer's row to disk before it forgets it (`Archives`).

- Each piece has an **archive**, a hidden partition in the same journal. Its id is the piece's with the top bit set. Replication, catch-up, repair, scrubbing and erasure need know nothing of it.
- A `ForgottenStretch` now names rows of an archive, and a search reads those (`ArchiveSearch`). It finds the whole row, so the producer is judged just like one that is remembered. The searches of
  the messages for a producer, and by timestamp, are gone, and so is the guessing at runs.
- A producer that writes again gets its row back first (`RestoreProducer`). So does one whose batch follows the uncommitted entry that forgets it.
- A move copies no rows. Stretches go on naming the old journal, and any replica of it answers that has applied the entry which wrote them. A sealed piece with more producers than a handoff carries archives the rest first.
- Rows are kept for a day after their producers last wrote, and for as long as any of those producers' messages is retained. An archive outlasts its piece by up to a day, and an empty piece stays listed while its archive speaks of retained messages.
  A search that meets missing rows ends there, since an older row might be out of date.
- An archive has at most eight stretches, short for recent rows and long for old ones. They expire whole, so it may hold up to about three days of rows.

**Choices.**

| | why not |
|---|---|
| One archive for the whole journal | A small tenant's search would read its neighbours' churn, and nobody's deletion would free it. |
| A fixed life for rows | A later retry would be a duplicate though its original is retained, which it wasn't before. |
| Ignore an archive whose journal is down | That is a guess. |
| Count every archived byte toward `stored-bytes` | A tenant whose messages are within its quota would be refused for bytes that it can't see. Counting none would let one that starts a producer for each batch store a day of that. |

**Tests.** The four in `EvictedProducerTest` that were expected to fail, and `ProducerArchiveTest`. The simulator no longer excuses any duplicate or timeout of a forgotten producer.

**Cost.**
- 64 to 160 bytes on disk for each forgotten producer, and 120 for each partition that an entry takes some from. An archive takes as much memory as a written partition.
- A partition whose open piece's archive is beyond [its allowance](../bugs/producers/refused-for-an-archive.md) takes on producers slowly. Earlier pieces' archives count only when disks are scarce.
- While no replica of an earlier journal can be read, the producers that may be in its archive wait. That used to end when the messages there were deleted, and now ends up to a day later.
- kafkajs, and a producer with old timestamps, wait for all the stretches that may hold them to be read, with no limit but their size.
- A move of a partition with over 8,192 producers takes a tick and a commit more. A full journal keeps its silent producers until it has room (`ProducerArchiveTest.aSilentProducersRow…`).
- The data and peer formats changed.

**What is left.**
- A retry over a day late, when all its producer's messages have been deleted too, is a duplicate. [The proof](../bugs/producers/a-live-producer-forgotten.md) holds for a disk as for memory: rows that never expire would grow without bound for a tenant that retains nothing.
- Old stretches are read only for a batch that is as old as they are, or for kafkajs. So another client that stamps its retries afresh isn't recognised after a day, or after 15 minutes if its stretch has over 4,096 rows. No such client is known. Reading them for everybody would have each
  producer that returns to a partition wait for all its archive.
- An accepted loss may take rows with it.

## The rules in 0.4.0

A journal forgets a producer's place in a partition after a day without a write, or sooner if it has more producers than
its share of its replicas' smallest heap allows, which is about 12,000 for each GiB, up to 750,000. A tenant that fills the table pushes out only its own
producers. Those of a tenant that holds less than a quarter of it go only if no tenant holds more, and then the ones that
have been silent for 15 minutes go first. If even that is not enough, the tenants that hold most give up their oldest, so
that every tenant keeps at least an equal share.

Being forgotten costs a producer time. If its row has expired too, it may go on from any sequence, as may one that is older than a topic which reuses a deleted topic's
name, but its first batch is refused once, retriably, so that none overtakes an earlier one. (kafkajs is [spared that](../bugs/producers/delivered-but-never-stored.md) in a request for several partitions.) A journal
[archives a producer's row on disk](forgotten-producers-are-archived.md) before it forgets it, and keeps that for a day after its last write, and for as long as any of its messages in the partition is retained. The leader
looks the row up, so the producer's retries are still recognised, and it can't skip a batch. If the partition has moved since, and no replica of the earlier journal can be read, the producer waits. If its row is damaged on every replica, it waits [for an operator](../../docs/runbooks/journal-waits.md).

After an accepted loss, a producer may likewise [leave one gap](../bugs/recovery/a-loss-ends-librdkafkas-producer.md) in each partition that may have lost its batches, once it has been refused and has gone back.
Such a partition can't tell a new producer from one whose batches were all lost, so from then on it lets either start at any sequence in that way.

A backup has only the rows of batches that it saves with them, and an operator can give up a damaged archive. A producer whose row may be gone in either way is [refused for good](../../docs/use/clients.md#producers-after-a-restore), unless
its client keeps timestamps and its batch begins above all that the missing rows covered (`Sequencer.mayBeStored`). A restored piece keeps that timestamp, and hands it on, until its restored messages are gone and a day has passed.

Short of an accepted loss, a retry that keeps its epoch and sequence numbers is a duplicate only if its producer has been forgotten, the retry is over a day late, and all that producer's messages in the partition have been deleted. [No bounded store closes this](../bugs/producers/a-live-producer-forgotten.md).
After an error, [kafkajs](../../docs/reference/known-issues.md#idempotent-kafkajs-can-store-messages-twice) and [librdkafka](../../docs/reference/known-issues.md#idempotent-librdkafka-can-store-messages-twice) can send stored messages under new ones, which no node can tell from new messages.

[The journal](producers-that-start-anywhere.md) tells who counts as forgotten.
