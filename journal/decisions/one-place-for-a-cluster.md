# What the metadata records of the bucket
<!-- index: Storage | one flag in the metadata, and a mark of each run in the bucket -->

**The problem.** Nodes agreed on a place only through marks in the bucket and a vote of the controllers. [New controllers claimed a second prefix](../bugs/bucket/new-controllers-claim-a-second-prefix.md),
[a node without settings knew of no bucket](../bugs/bucket/a-node-without-a-bucket-passed-for-healthy.md), and [marks outlived the settings that they vouched for](../bugs/bucket/moving-the-bucket-lost-messages.md).
The first plan was to record the place, the key and the period in the metadata, and to delete the vote. The options were weighed by counterexample; only the last was built.

| option | verdict |
|---|---|
| Record the endpoint, bucket and prefix | One store has several names, and a move changes all of them. A move would need a new command, and the documented steps would stop working |
| Record the key's fingerprint and the period | Both are changed by rolling restarts, so the record would have to follow the majority, which the marks show already |
| Record a token that the place also holds, let the first proposal win, and delete the vote | A cluster that has just been finalised, or has lost its metadata, has a place and no record. Nodes with a typo could win the race to make it. Version 3 needs a rule without the record anyway |
| No record, and always every node's mark | Safe at any version. But one typo or dead node would keep a new cluster from making backups, and a node without settings would know of the bucket only from its own replicas |
| **A flag that a prefix was claimed; every node's mark unless the flag's absence proves something; a mark for each run** | Chosen |

**The rules.** Most controllers suffice only at version 4, without the flag and without journals. With the flag and journals, no other prefix is claimed. In every other case it takes all nodes that aren't lost, which includes
any that uses another prefix. Whether a node shares the place is decided by the mark of the incarnation that the metadata names, which works at version 3 too. The prefixes of a restore were in the metadata already.

**Wrong guesses.**

- A node that saw no other's mark gave its claim up. `EvictionTest` has a bucket whose listings leave keys out, and a sound node stopped. Now a listing counts against others only if it shows the node's own mark.
- A node deleted its last run's mark as it started. Nodes that restarted together then each seemed alone until they had registered, so that mark now stays until the next start. This was blamed for a failure of `BackupAgeTest`, wrongly: [that was a pass which was always cut off](../bugs/bucket/an-overdue-pass-waited-for-the-next-period.md).
- Marks of runs were expected to expose any copy. A copy that is made while the cluster runs holds the present runs' marks, so the first node that is restarted on it believes that all share it. The others warn, and evict nothing. The page says to stop the cluster first.

**Not done.** At version 3 a node could have reported an existing fault in order to be demoted, but the operator would have been told of a bad disk or door. Demotion wasn't exempted from the limit of a third of the nodes, since the rest must carry the load.
