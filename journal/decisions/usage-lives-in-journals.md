# Usage lives in the journals
<!-- index: Clients, groups and tenants -->

**Problem.** Each node counted its own traffic, kept it in files, and copied those to two others. That was a second replication protocol, of 1,100 lines,
and a dozen entries here are its bugs. It still lost a crash's last moments, billed a retry twice, counted nothing until some tenant existed, and kept one total for each name.

**Bytes in.** Every replica sees each committed batch, but a state machine may not look at the catalog, so it must be told whose the batch is.

| option | cost | verdict |
|---|---|---|
| Put the tenant in each batch's entry | Bytes on the wire and the disk for every batch, and a new layout for the hottest record | No |
| Add up the pieces' `bytesEver` when asked, and record the owner at deletion | Nothing for each batch, but a bill visits every partition, and the catalog has forgotten the owner by the time that a piece is deleted | No |
| One entry before a piece's first batch names its payer | A row for each written piece, and a look-up for each batch | **Chosen** |

The leader decides from the committed state alone, so it remembers nothing, and may repeat the entry within one commit. A payer is a name and an id, since all names begin with id 0.
Archives and groups' shards never get one. Handed-off history is no entry. Entries from before the upgrade never reach the machine.

**Reads and requests.** The plan was cumulative totals for each incarnation. Those need a row for each run and tenant, and incarnations are random, so nothing says when an old one may be
folded: its late report would count again. Instead a report has differences, and names the report that it follows. A journal keeps one id for each node, and counts a report only if that matches.
No id ever returns, so no copy counts twice. The price is two empty entries when a run first uses a journal. If the answer shows another id, as after an accepted loss, the sender
can't tell whether its report counted, and drops it.

A journal for usage alone would have made a bill one question. But it would be one more thing that every bill and every node depends on, and bytes in are spread over all journals anyway.

**Hours.** Reports are differences, and totals are structures that can grow. So totals by the hour need only an entry by which the leader starts a new hour. [That came later](hours-of-bills-go-to-a-topic.md).

**Old totals.** Any node may hold the newest copy of any share, and may come back late. So each sends all that it has to journal 0, which keeps the largest of each, as the command used to.
It must remember them for good: one row for each old node and tenant, which never grows afterwards. At 30 nodes and 30,000 tenants that could reach 900,000 rows on three nodes. That wasn't measured,
and sealing them once every node has reported wasn't built.

**Left as it is.** A crash loses up to 3 s of reads and requests, where the notes file lost 20 ms if only the process died. Closing that would take a commit for each fetch.

**Cost.** In a loop over 15,000 pieces of as many tenants in random order, on a crowded machine, a batch cost each replica about 30 ns, and its leader about 250 ns more, which is probably cache
misses in the tenant's look-up. That is for each batch, whatever its number of messages. It wasn't measured in a running cluster.
