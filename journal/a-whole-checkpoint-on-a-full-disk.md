# A full disk never got its space back once a whole checkpoint did not fit

**How it showed.** Everything had expired, and the disks stayed full, each with an unfinished pair of checkpoint files.

**Cause.** No file is deleted without a checkpoint, and one in 256 is whole. If that didn't fit, it took the entire reserve, and was
repeated for ever. Even one that fitted turned the reserve into free space, which whatever filled the disk could then take.

**Fix.** A whole checkpoint is drafted together with its changes alone. If it doesn't fit, what was written is deleted, and the changes are
appended to the old pair. It may use the reserve only if it halves the pair, or if the pair is damaged and can't go on. For that
case the reserve has three times the last whole checkpoint more, which the log and rewriting may not use. If a start finds
no room even so, it deletes every checkpoint file but the one that it read.

**Test.** `LargeStateOnAFullDiskTest`.

**Cost.** That much more reserve: 60 MB for 150,000 partitions on one node. While whole checkpoints are put off, a restart reads more.

If a damaged pair can't be replaced for want of room, its one sound file goes on alone, until the space that it frees allows a new pair. Meanwhile
the checkpoint has no second copy.

**What is left.** With no sound file, or after a loss at the start, only a whole checkpoint will do. That waits for space if the disk filled before the
reserve had grown. It is a known issue, with a test in the same class.
