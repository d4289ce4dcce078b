# A restore succeeds with whole journals empty
<!-- index: Storage | no manifest was taken for an empty journal -->

**Found by** independent tests of the bucket and of S3's documents. With an `--as-of` near the oldest backups, 6 of 12 partitions came back empty. So did a journal whose listing was answered with no body.

**Cause.** Each leader listed its own folder, and took no manifest for an empty journal, as a young one rightly is.

**Fix.** The plan tells the two apart by the catalog's two previous backups. If one lacks the journal, the stated time falls back to that backup. Otherwise the journal is named, and nothing changes without
`--accept-missing`. Each leader is told which manifest to load, and is asked again if its listing lacks it.

**Test.** `RestorePlanTest.aRestoreThatWouldLeaveAJournalEmptyIsRefusedUnlessThatIsAccepted`.
