# Trimming across pieces
<!-- index: Moving partitions | retention and the stored-bytes quota for a partition that lies in several journals -->

**Problem.** A partition that has moved lies in several journals, each with its own leader, clock and failures. It must still
have one start that never goes back, one size limit, and one entry in its tenant's quota. The design gave the start to the
open piece. What remained was how the journals talk, when any message may be lost, late or repeated. The options below were
weighed by reasoning and checked in the simulator; none was measured against another.

**Remembering what an old journal has yet to hear.**

- *In the leader's memory.* A failover forgets it, and the bytes stay until the next trim, which may never come.
- *A new leader tells everything again.* That is work at failover for each partition that has moved, and after a cluster has
  grown, most have.
- *In the list of pieces* (chosen). Each row says from where its journal has confirmed that it holds batches. That costs eight
  bytes and a second, batched commit for each trim. It survives restarts and travels in handoffs by itself.

**Matching answers to questions.** A table of open questions needs a timeout. A short one would throw away every answer from
a slow disk, and a long one would make each lost message expensive. So an answer repeats its question, and is judged against
the topic's limits when it arrives. The schedule, which looks at a due partition every second anyway, does the retrying.

**Not needing the old journal.** The first plan was to ask about every trim. But no batch is younger than the beginning of the
next piece, and the list has every size. So whole pieces go without a question, and a dead journal holds up only a trim that
ends inside its own piece.

**Empty pieces.** At first only the oldest pieces could leave the list. A partition that moved while idle, behind one old
message, would then reach the cap of 64 on empty pieces. Letting them leave from the middle broke something else: the cap was
what kept an id, which comes round after 127 moves, from being used twice at once. So a leader now also refuses a move whose
id is still listed.

**Counting stored bytes.** Each node used to answer for the journals that it was asked about, by its own catalog. During a move
two catalogs differ, so a partition could be counted twice, and its tenant refused. Summing each journal's own pieces avoids
that, but only the open piece knows which journals to ask, and bytes that are trimmed and not yet freed would count. So the
asker now names one piece for each partition, and falls back to the previous piece only when told that the new one isn't there
yet. A question now grows with the tenant's partitions, by about 20 bytes for each with its answer. In exchange, the nodes that
answer no longer walk through all of the tenant's topics.

**Producers.** Dropping a sealed piece's producers at the seal would lose them if the handoff had to be given again. They stay,
and are only the first to be evicted once the partition has moved a second time.

A scenario in which handoffs overfill a table found a mistake. Eviction names a position for each partition, and all the rows of
a handoff have the same one. So making room for 103 rows removed all 190, the newest too, just when their producers were most
likely to retry. Such rows now carry their place in the handoff, and a cutoff can end among them.

**Checked on real nodes.** Five nodes took 291,000 messages in 50 s on 600 partitions, each of which moved ten or eleven times,
and one node was killed halfway. A third of the partitions kept messages for 15 s, a third kept 100,000 bytes, and a third had
4,000 DeleteRecords between them. No start went back, no message left before 15.0 s, and every start was where DeleteRecords
had put it. At the end, the expired partitions had one piece each, and the limited ones 100,320 bytes each in four pieces.

## The rules in 0.4.0

1. The open piece's leader works out from the list which pieces go whole (`HistoryTrimBatch`). That needs no other journal.
2. If the new start lies inside a piece, it asks that piece's leader for the exact batch (`SealedPieceTrimmer`). The question
   gives an age and a size, because one journal's times mean nothing in another. Tenants take turns at these searches (`TrimSearches`).
3. It commits the new start in its own journal (`HistoryTrimmer`), once a controller has confirmed that the topic's limits haven't been raised (`LimitCheck`). From
   here on, clients no longer see the messages.
4. It tells the old journal, which commits a trim of its own to free the bytes, or drops the piece if nothing is left of it.
5. It commits that journal's confirmation, which takes a dropped piece off the list.

Until the last step, the list shows that there is something to tell. So it is told again every second, by whichever node then
leads the open piece, even after further moves. Partitions that are due together share their messages and entries.

If the two leaders are cut off from each other, their messages go by way of a third node from the second try on (`TrimRelay`).
While an old piece's journal is down, the start can't move to the middle of
that piece. Messages then stay a little longer, and DeleteRecords to such an offset fails with a retriable error. The start
can still move past the whole piece, and no other partition is held up. DeleteRecords within the history takes about a fifth
of a second, since it waits for the node's tick twice.

A piece that was never written to is dropped too, even from the middle of the list, so the numbers in `quire topic describe`
may have gaps. One whose archive of forgotten producers speaks of retained messages stays until those go. The piece just before the open one stays for as long as any history is retained. Pieces' ids come round after
127 moves, so a partition also stays where it is while it retains a piece whose id one of the next nine would need.
