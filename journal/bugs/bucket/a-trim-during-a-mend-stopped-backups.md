# A trim during a mend stopped a journal's backups
<!-- index: Storage | trimmed batches passed for lost ones, so an upload stayed unproven for hours -->

**Found by** a test of real nodes, whose bucket dropped one PUT. It came with the proofs of uploads, so no release has it.

**How it showed.** A partition was trimmed while a pass was mending the dropped object. The object was called unreadable, though all its retained batches were on three disks.
No backup was written from then on, and a restore 18 upload periods later had 1 of a neighbour's 80 messages.

**Cause.** `ExtentCopier` looked at the piece's start once, before its GETs, and then asked the disk for a trimmed offset. Passes leave an unreadable object alone until a thorough one has ended, and backups wait for its proof.

**Fix.** If a batch can't be had and the start has passed it, the copier begins the extent again from there. If it has copied some of it already, the pass begins again.
And an unreadable object that awaits its proof is tried again whenever that proof fails, since a disk's error would have had the same effect.

**Tests.** `MendingTest`. It has no case of a trim after half an extent.
