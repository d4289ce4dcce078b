# An overdue pass waited for the next period
<!-- index: Storage | a new leader begins it at once -->

**Found by** `BackupAgeTest`, when an unrelated change shifted its timing. The nodes restarted three times in each pause between passes. The pause always ended just before a restart, so 16 passes in a row were cut off, and a deleted topic stayed in the bucket.

**Cause.** A new leader waited for the end of the present pause, even if the six-hourly pass was overdue.

**Fix.** It then begins that pass at once. **Cost:** none but the earlier start.

**Test.** `BackupAgeTest.messagesAreEvictedAndErasedThoughNoLeaderLastsForAPeriod`.
