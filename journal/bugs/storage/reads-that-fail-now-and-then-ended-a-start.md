# Reads that fail now and then ended a start
<!-- index: Storage | a starting node exited with a bare "Input/output error" if only some of its store's reads failed -->

An independent test of the operator's tools left it as a lead.

**How it showed.** With 30 to 60% of the store's reads failing for its first five seconds, a node exited in 1 start of 8. The message named no file.

**Cause.** A store that can't read its log [opens in memory, and waits](a-bad-sector-at-start.md). That was built for sectors that fail every time. But opening reads some bytes twice: the log's end, to write it anew, and a checkpoint, to see which file is bad.
If the two reads disagreed, the error came out at the top. So it did if neither a checkpoint nor any data file could say whose the disk is.

**Fix.** A failed read names its file (`FailedReadException`). If one ends the opening of the store, the node says so, and starts itself again two seconds later, as it does when a withheld store can be read again.
Opening is safe to cut short at any step.

| Other options | Why not |
|---|---|
| Handle each of those reads | The next one that is added would end the node again. |
| Repeat each read a few times | A bad sector can take seconds for each try, and the last may still fail. |
| Open the store again in the same process | A failed opening leaves its cache and helpers' tasks behind. |

**Test.** `ReadErrorAtStartTest.aNodeWhoseStoreCannotOpen…`.

**Cost.** A node whose error never passes now keeps starting, with a warning each time, where it used to exit. Under a service manager it did that anyway.
