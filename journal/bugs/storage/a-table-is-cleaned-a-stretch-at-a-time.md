# A table is cleaned a stretch at a time
<!-- index: Storage | a pass needed room for all that was left of the last copy; now a swap can keep copies -->

Found by an independent test under load, and by reading [the first fix](a-table-on-scarce-disks-was-never-cleaned.md).

**How it showed.** A pass copied all survivors before its end, and couldn't end within the last copy. So a table that had been cleaned once needed room for all that was left of that copy, however much surplus lay behind it.
Each hopeless pass also wrote until half of the room was gone.

**Fix.** A large table's survivors go into up to 32 copies, and a swap [can keep](../../../docs/internals/compaction.md#a-pass) those before and after its own. A pass for which nothing fits writes nothing.
On three nodes with disks of 200 MB, a table of 7,500 keys and 30 MB was cleaned, and a third of its keys were rewritten until that was refused, at 34,900 messages. In one run it was back to 7,500 after 17 s.

| Option | Verdict |
|---|---|
| End a pass within the last copy, and trim that | A trim of a copy is a trim of the partition's start, so its confirmation would empty the new copy before it |
| Only allow an earlier end, keeping no copy | Each pass copies the last one's survivors again, so the room runs out unless most messages go |
| Let a copy use the margin of a full disk | Every tenant is refused meanwhile |
| **Divide copies by size, and rewrite whole ones** | Chosen. Several copies already followed a jump of the offsets |

**What went wrong on the way.**

- Steps through messages that are all live took three quarters of the room each. A store gets freed bytes back late, so in the simulator they made a scarce disk full. They now take half of that, and wait while there is no room for a whole copy.
- That wait first applied to every step through uncleaned messages. On real nodes, whose disks were full, the table then stayed at 32,400 messages. A step that frees an eighth or more no longer waits.
- That wait compared with the 1 MiB that any copy may take of a full disk's margin, so it never held for a table under 32 MiB. An independent test of compaction filled the disks beside 16 such tables:
  362 passes freed nothing, took 316 MiB, and stopped groups' commits. It now compares with the room that is really spare.
- The last copy had stood for all of them: for noticing a swap, for freeing what it replaced, and for waiting until another journal has backed it up. Each now looks at all copies.

**Cost.** A table of over 1 MiB has up to 32 pieces where it had one. A pass that keeps copies reads them all twice. `SwapInCopies` has two more fields, from cluster version 3.

**Left.** See the [known issue](../../../docs/reference/known-issues.md#a-compacted-topic-can-stay-uncleaned-on-nearly-full-disks). A surplus in another journal counts as live, [since that journal may lose the successors](an-early-pass-relied-on-another-journal.md).
In the simulator, steps through such a surplus stopped for want of room after a quarter of it.

**Tests.** `ScarceTablesTest`, `RandomScarceTablesTest`, and `CompactionTest.aTableOnScarceDisksIsCleanedThough…`.
