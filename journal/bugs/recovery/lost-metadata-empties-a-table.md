# Lost metadata emptied a table
<!-- index: Recovery from a loss | a cleaning had taken all its keys into a journal that the controllers forgot -->

Found by an independent test of the operator's tools.

**How it showed.** A compacted partition got 1,000 keys. The controllers' folders were copied, a node was added, and the partition moved to one of that node's new journals and was cleaned.
The copies were put back and the loss accepted, with every store whole. None of the keys was left.

**Cause.** Journals that the controllers didn't know were given up. That was meant to cost only what had been written there. But a cleaning copies all of a table's keys into its present journal, and frees the earlier pieces.

**Fix.** The commit that begins the era gives such journals rows again (`ForgottenJournals`). They are unverified like all others, so their logs elect a leader, and the audit finds their pieces.
What was written there is now kept too. No format changes.

| Other options | Why not |
|---|---|
| Keep the earlier pieces after a cleaning | Nobody knows how old a copy of the metadata may be, so they could never go. |
| Have each log record its journal's kind | It needs a new cluster version, and helps no existing log. The journals come back as hot ones, in which no topic is born. |
| Bring back a journal that one node holds | Its log may be short, and nothing is served while it waits for the others. |
| Let two logs do, whoever is down | Our first version. The election then waited for a known node that was gone, and nothing was served where the cluster used to go on. It now takes three logs if a known node is unheard. |
| Bring journals back after a fork too | A returning piece would displace what was acknowledged since, which the preview says is kept. |

**Left.** A journal stays forgotten if fewer than two of its nodes are heard when the loss is accepted, and so do all later ones. The preview can't tell whom the controllers will have heard, so it shows that worst case, and says so.

**Tests.** `ForgottenJournalsTest`, `LostRoutesTest.aJournalThatOnlyLostMetadataKnewComesBack…`.

**Cost.** The cluster keeps more hot journals than its layout asks for, and makes the quiet ones anew.
