# A topic that had grown made a sound restore refused
<!-- index: Storage | partitions that were never compared counted as unexplained -->

**Found by** an independent test of the operator's tools. It came with [the restore's proof](../../decisions/a-restore-proves-what-it-vouches-for.md).

**How it showed.** A topic was given a second partition, whose few messages expired while the first stayed busy. Every restore then said that messages might have been removed, whatever its `--as-of`.

**Cause.** Added partitions have a topic number of their own. Only numbers with recent removals were compared, but one such number had all of the topic's partitions asked whether they had been.

**Fix.** Both go by each partition's own number.

**Test.** `SoundRestoresTest.anAddedPartition…`.

**Cost.** None.
