# Groups took the room that checkpoints needed again
<!-- index: Storage | on nearly full disks, commits filled what a renewal had freed, and then no deletion could be recorded -->

**How it showed.** `FillingDiskTest.groupsWriteWhenNoTenantMay…` failed from 74ed8654 on, which spread checkpoints over flushes. A journal wasn't served 20 s after the topic that filled the disks was deleted.

**Cause.** Listing the files at each step showed both checkpoint files shrinking from 4,631 bytes to 1,657 at a renewal. Groups were allowed all that was free, so they took that room.
As the files grew back they used the reserve, and one node was left with only the pieces that are kept for checkpoints.

**Fix.** Groups leave four times the state's size unused, but at most half the margin, so that they still outlast tenants. The test then passed with seeds 1 to 60.
The same 60 runs didn't end within ten minutes without the fix, either before or after that commit. So the defect is probably older.
