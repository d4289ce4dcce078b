# Topics that keep an hour or less aren't backed up
<!-- index: Storage | they are now uploaded, unless they keep less than a restore may lose -->

**Found by** a reading of the limits that the docs admitted. Such topics came back empty, and queues are often among them.

**Cause.** Uploads were meant for eviction, so a topic that kept no more than the disks do was skipped. Backups later came to rest on the same uploads.

**Fix.** Only a topic that keeps two upload periods or less is skipped, since a restore may lose that much of any topic.

**Cost.** The others' messages are uploaded, and stay for the backups' twelve hours. So a topic that keeps one hour takes about fourteen times its size in the bucket.

**A second fault** showed in the test for this. A piece that is always trimmed before its upload, as under a small `retention.bytes`, never moved its oldest unsaved time. Its journal's backups then vouched for ever less.
A trim now moves it.

**Tests.** `RestorePlanTest.aTopicThatKeepsLessThanTheDisksDoIsRestored` and `aTopicThatIsAlwaysTrimmedBeforeItsUploadDoesNotHoldTheStatedTimeBack`.
