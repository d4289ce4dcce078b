# A forked journal's fourth log was set aside uncompared
<!-- index: Recovery from a loss | After restored controllers had restarted, one history of a journal went without any preview naming it -->

**How it showed.** Three nodes were backed up, and a replica then moved to an added node. The three were restored, ran alone and took writes, and were restarted together with the rest.
`controller accept-loss` named no loss, and the cluster became healthy without five acknowledged messages in each of six topics. Found by an independent test of recovery. 0.3.0 does the same.

**Cause.** The preview knows a fork only while the runs that went on are still running (`HistoryGuard.hasGoneOn`). Otherwise the leader's comparison is the only guard, and the election
kept just the three best logs as replicas. If those were all of one history, the other was set aside before any leader saw it.

**Options.**

- *Know the fork by disks instead of runs.* Not tried. Restored disks match their row whether or not they have gone on, so a plain restore would count as a fork, and give up the complete logs.
- *Compare at the controller.* Not tried. A report has only the log's last epoch and end, and those of an old log look like those of another history.
- *Keep every log until the leader has compared it.* Chosen. It stores and sends nothing new.

**Fix.** The election keeps every node that reported a log as a replica. One that has diverged halts the journal, as any of the three did before. `MoveFinisher.dropSurplus` drops a replica that is too many
only once it is in sync, or is down and would be replaced anyway. A journal that is halted so no longer offers `quire node trust-copies`, which can't help it.

**Tests.** `LogsAfterLostMetadataTest.aJournalWithTwoHistoriesOnSixNodes…` fails without it, whichever history has the higher epoch. `logsThatAreMerelyOld…` shows that old logs ask nothing of the operator.
The simulator's invariant now allows more than three replicas after lost metadata, and a cluster counts as settled only with three.

**Cost.** An old replica catches up before one is dropped, so after lost metadata a journal may be copied to a node that doesn't keep it.

**Limits.** After a restart the first preview still names no fork: the second does. A controller that still runs 0.3.0 drops no surplus replica.
