# A restore lacked a table's messages, and vouched for them
<!-- index: Storage | a late table was cut where a rebuilt map ended -->

**Found by** random schedule 10005400. It was in no release.

**How it showed.** A restore stated a time of 24.9 s, and lacked all that a partition had written from 18.7 s on.

**Cause.** A topic became compacted after its messages had been uploaded. The journal's map was then made anew, which leaves out whatever is still on the disks. The next backup had to copy those messages, and was late with them.
So it cut the piece where the new map ended, but kept the previous backup's time.

**Fix.** A late piece whose end would fall is carried over as it was, like one whose start would rise. The map no longer covers it, so the backup waits until the copy is whole, and the previous one stays the latest.

**Test.** `BackupCopiesTest.aTableWhoseTieredMessagesARebuiltMapLacks…` restored none of 600 keys without the fix.
