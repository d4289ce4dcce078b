# A forgotten journal that nobody held was given up unasked
<!-- index: Recovery from a loss | logs now count the journals, and each waits for two logs or for the operator -->

Found by reading the known issues against the rule that a loss is never larger than what the operator was shown.

**How it showed.** A table moved to a journal on added nodes, and was cleaned there. The controllers went back to before those nodes, which were down. The preview named no loss, and the table was empty afterwards.
With one of those nodes up, the journal went on from that one log, however short.

**Cause.** Nothing that ran knew of the journal. And a forgotten one [waited only as long as the known ones did](lost-metadata-empties-a-table.md), so the order of restarts decided what was lost.

**Fix.** A partition reaches an added journal only through a seal in an older one, and `MetadataSeen` precedes each seal. That entry now has the count of journals, which `JournalCount` keeps and each hello reports.

- Every journal below the count gets a row. Its members' disks are unknown, so the ordinary election needs two logs. `overdue` and `electFromAnyLog` are gone.
- `quire controller accept-loss` refuses until every known node has answered or is named with `--lost-nodes`, and every such journal has two logs or is named with `--lost-journals`.
- A node that is declared lost no longer holds up an unverified journal that has two logs. With one log the journal still waits, since only its own preview shows what that lacks.
- A leader whose journal had a move before cluster version 3 writes the count once, at the finalisation.

| Option | Verdict |
|---|---|
| Wait for every node | Old metadata doesn't know the added ones |
| Check only in the command | While the voters wait no controller runs, and nodes can stop between the preview and the era. The rows hold whatever the command saw |
| Have `--lost-journals` accept those journals' loss too | Nodes that ran on the lost metadata restart just then. The only log might be away, and an empty one be elected |
| Keep the count in the journal's core state | That is positional, so it would take a new version of the store |
| Keep it in the node's small file | That may lag or be lost |

**Cost.** A recovery can take one more command. That includes one in which whole machines were restored, and an added journal had two of its replicas on them. Four bytes in each `MetadataSeen`, checkpoint and reported log.

**Left.** Until a cluster from 0.3.0 is finalised there is no count, so a journal is known only by its logs. A known journal whose replicas have all been replaced by added nodes can still go on from two stale logs, if those nodes are down and no running node has heard of them.

**Tests.** `ForgottenJournalsTest`, `AcceptLossTest.itRefusesUntil…`, and `ForgottenNodesTest` on real processes.
