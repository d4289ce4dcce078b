# Lost metadata emptied a table
<!-- index: Recovery from a loss | a cleaning had taken all its keys into a journal that the controllers forgot -->

Found by an independent test of the operator's tools.

**How it showed.** A compacted partition got 1,000 keys. The controllers' folders were copied, a node was added, and the partition moved to one of that node's new journals and was cleaned.
The copies were put back and the loss accepted, with every store whole. None of the keys was left.

**Cause.** Journals that the controllers didn't know were given up. That was meant to cost only what had been written there. But a cleaning copies all of a table's keys into its present journal, and frees the earlier pieces.

**Fix.** Such journals get rows again (`ForgottenJournals`). They are unverified like all others, so their logs elect a leader, and the audit finds their pieces.
What was written there is now kept too.

The first fix did that only in the commit that begins the era, for journals with two or three heard holders, up to the first gap, and never after a fork. Each of those limits still lost keys that lay on a running node's disk. They are gone:

| Case | Now |
|---|---|
| A holder is heard after the era has begun | Rows are given back for as long as any journal is unverified. Nothing is served until then, and the audit has repaired nothing. A node drops no log before it is registered, and that commit has the row. |
| Only one log, or a known node is down | The row waits for further logs as long as the known journals wait, which costs nothing. Then the longest log will do. A short log is a prefix of the true one, and the audit treats it like any accepted loss. |
| Nobody holds an earlier journal | That one gets a row too, and goes on empty. |
| Some journal has forked | They come back all the same. Only a partition whose route is in a forked journal stays there: the fork has its older keys, and what was acknowledged since. |

**A forgotten journal yields to an open piece.** An independent test of that change found two ways in which it lost more than it saved:

1. All nodes were restarted before the loss was accepted. The era names a fork only by its members' incarnations, so it named none, and ten messages in a forgotten journal displaced two hundred. The first fix had that fault too.
2. The same copy of the controllers was used for a second loss. Journals that the first had given up came back, and their higher piece displaced all that had been written since.

We first mended the detection of forks, and the second find showed that to be the wrong approach: each tried to tell which history a log is of, and nothing says so reliably. Now the pieces decide (`RepairPlan.onlyAddsTo`).
A forgotten journal's piece takes the route only if it lists each piece of the partition that is still open in a known journal. Otherwise it is set aside, as if its journal had stayed forgotten.
Reports leave open first pieces out, so the audit asks for those that matter. A piece that is merely old is still continued, unless a cleaning or a trim has taken it off the list: it then can't be told from a fork, and is kept.

Our first rule was stricter: the piece had to list sealed pieces too, and yielded where the audit couldn't ask. A second independent test showed both to lose messages with every store whole. A piece that is sealed in the middle of a move reports no list,
and a first piece that was dropped looks like one that wasn't asked for. So it now takes evidence of a conflict to yield.

A row that was given back is known by a loss that is recorded for it, without the epoch that an operator's acceptance leaves. So that needs no new field.

| Other options | Why not |
|---|---|
| Keep the earlier pieces after a cleaning | Nobody knows how old a copy of the metadata may be, so they could never go. |
| Have each log record its journal's kind | It needs a new cluster version, and helps no existing log. The journals come back as hot ones, in which no topic is born. |
| Treat the rows just like known ones | Our very first version. The election then waited for a known node that was gone and held nothing, and nothing was served where the cluster used to go on. |
| Delay the era until every known node is heard | One may never be, and the nodes that matter most aren't known. |
| Take any log, however old | A node that was away through an earlier loss has pieces that would displace all that was written since. So the era now records the one before it. |

**Since replaced.** A forgotten journal now [waits for two logs](a-journal-that-nobody-held-went-unasked.md), and the operator [chooses between histories](the-audit-chose-between-histories.md).

**Left.** A journal stays forgotten if all its nodes are down until every known journal has a leader. To those who run, that looks just like a cluster that never had it, which must go on. The nodes set its messages aside when they return.
Bringing it back then would displace what the partition has acknowledged since.

Until a cluster from 0.2.0 is finalised, the audit can't ask for first pieces. A forgotten journal can then still displace a fork that the era doesn't name, if the partition had never moved. And at any version it can displace a fork, or what was written since an earlier loss,
if that has no open piece in a known journal, as in the middle of a move. What is displaced is set aside.

**Tests.** `ForgottenJournalsTest`, and the cases of `LostRoutesTest` that name forgotten journals.

**Cost.** The cluster keeps more hot journals than its layout asks for, and makes the quiet ones anew. `Lineage.Era`, `PieceRepairs` and `PieceReport` each have one more field, from cluster version 2.
