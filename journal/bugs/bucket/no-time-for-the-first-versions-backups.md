# A restore stated too late a time for backups of 0.2.0
<!-- index: Storage | a restore of cluster version 1's backups states no time, and needs --accept-missing -->

**Found by** reading, as the limit of [an earlier fix](a-restore-took-doubt-for-expiry.md), and a known issue of 0.3.0.

**Cause.** Those backups have times from one node's clock. The fix compared them with the times at which the bucket stored them. That misses a second plus the time of the write, and everything once the backups have been copied.

**Fix.** No evidence can settle it, so the restore says so. If any chosen manifest is of version 1, it states no time, lists "any topic" as missing, and changes nothing without `--accept-missing`. The comparison with stored times is deleted.

A manifest of version 1 is known by its lack of removals. A catalog isn't: a later one also has no doubt and no skips if its clocks agreed and its controller never changed.
But the catalog's time matters to messages only if it lacks a topic. So such a catalog counts as version 1 only if a manifest has a younger topic.

| Other option | Verdict |
|---|---|
| Take 15 minutes off, the most that S3 allows | Other stores allow more |
| Doubt every catalog that may be of version 1 | Ordinary restores from a young 0.3.0 cluster could need the flag |
| Keep the stored times, to name topics better | The line "any topic" already covers what they would add |

**Cost.** Scripts that restore such backups need the flag. Every journal makes a new backup after an upgrade, so that ends within minutes of the finalisation, but for `--as-of`.

**Tests.** `RestorePlanTest.backupsOfTheFirstVersionAreRestoredOnlyWithoutAStatedTime` and `aCatalogOfTheFirstVersionDoesNotVouch…`, which both fail without it, and `ReleasedBackupsTest` on the real backups of 0.2.0 and 0.3.0.
