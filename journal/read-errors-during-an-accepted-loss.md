# Read errors during an accepted loss

**How it showed.** While a replica was being set aside, its disk failed reads for a while. The file got none of the partition's messages, and counted as done.
The chosen replica, with a minute of read errors just after the loss was accepted, trimmed 90 of 100 intact messages. A forgotten topic in a healthy journal lost messages in the same way.

**Cause.** The copy skipped whatever had been unreadable for 5 s. That included all that a damaged index hadn't been told again yet. `DamageTrimmer` didn't wait at all.

**Fix.**

- Nothing is skipped while the index is being rebuilt. Wrong bytes are still skipped after 5 s, but if the device has refused a read in the last minute, only after ten minutes.
- `DamageTrimmer` trims at once only past damage that was known before the operator accepted the loss. Other damage goes through the same copy first, and so gets the same wait.
  Each copy begins where the last trim ended, so several holes don't copy the partition several times.
- A forgotten topic's copy skips nothing.
- A file with gaps has a name of its own, so that it can't pass for a whole one later.

**Cost.** With a sector that is bad for good, that node stays out of the journal for ten minutes more for each unreadable stretch, and the journal's writes may wait for it.
At first the node's other replicas waited too, since they take turns. Now another joins in every 10 s while the disk has twice the room that all of those need (`GivenUpReplicas`).
With less room they still take turns, or none might finish.

**Still open.** Errors that last longer than that, and then pass. Waiting for ever would let one dead sector stop a journal with no way out, and the unread file can't be kept instead, since it is shared with topics that must be erasable.

**Tests.** `SettingAsideTest`, `ReadErrorsDuringALossTest`.
