# A restore took what it couldn't tell for expiry, and believed 0.2.0's clocks
<!-- index: Storage | a restore names a topic unless its backups prove that it was at its size limit, and checks names against the times at which the bucket stored them -->

**Found by** a reading of what [the search for deletions](a-restore-vouches-for-deleted-messages.md) had left open. Writing its tests showed the second and the fourth case.

| A restore vouched for missing messages after | Because |
|---|---|
| A small DeleteRecords near a size limit, in backups of cluster version 1 | They don't say how much a topic held beyond its uploads, and the search guessed in favour of the limit |
| A DeleteRecords in an idle partition, beside a busy one of the same topic and journal, at any version | A manifest gave one figure of unsaved bytes for the topic, and the idle partition was credited with the busy one's |
| 0.2.0's clock was ahead, and the restore came later than that | A name was corrected only as far as it still lay in the future |
| 0.2.0's clock was behind | The stated time was early, but by that clock a later deletion came before it, so the search didn't look there |

**Fix.** A size limit excuses a removal only if the partition is known to have reached it. Manifests now give each piece's unsaved bytes. Where the size is in doubt, the restore says that it can't tell, and changes nothing.
`BackupClocks` compares each name with the time at which the bucket stored it, which every listing gives.

| Other option | Verdict |
|---|---|
| A better guess at the unsaved bytes | Any guess passes some deletion. The two histories leave the same bytes in the bucket |
| Go on, and print the doubt | The operator would learn of it once the cluster is no longer empty |
| Always take 15 minutes off 0.2.0's times, the most that S3 allows | Every deletion in those minutes would stop a restore, though clocks are nearly always right |
| Choose `--as-of` by the stored times too | A copied bucket would then have no backup from before any time |

**Cost.** `--accept-missing` is needed for backups of version 1 with a busy topic at its size limit, and for later ones if such a partition moved between its journals' backups. A manifest has 20 more bytes for each busy piece with a size limit.

**Limits of the evidence.** A clock of 0.2.0 that was ahead by less than a second, plus the time that its backup took to write, isn't noticed. A copy of the bucket has new times, which show nothing.

**Tests.** In `RestorePlanTest`: `aSmallDeletionJustShortOfTheSizeLimitIsNamedInBackupsOfTheFirstVersion`, `aDeletionInAnIdlePartition…`, `theStatedTimeIsTrueLongAfter…` and `aDeletionIsNamedThoughAClockThatWasBehind…`. All four failed before.
