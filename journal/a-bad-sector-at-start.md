# One unreadable sector kept a node from ever starting

**How it showed.** A bad sector in one copy of the checkpoint, or past the log's end, failed every start.

**Cause.** Recovery let any read error out, and read a megabyte ahead.

**Fix.** A sound twin replaces an unreadable checkpoint. After an error the scanner reads no more than each record, and errors past the
END are ignored. A sector that replay needs still fails the start, until an operator creates the file that the message names. Then it is a loss: the node takes a
new disk id, and the segment is set aside.

Reading zeros for it, as a running store does, would be wrong here: an unreadable end would pass for a torn write, and
[errors that pass](read-errors-that-pass.md) would empty the store. So a device that gives neither checkpoint, or nothing of a segment, still fails the start.

**An attempt that failed.** At first the store took that loss by itself. When one sector failed for ten seconds on all three replicas as they started, each cut
its log there, and the journal never had a leader again. Refusing to start had lost nothing. A number of tries, or a time, would only move that case. The
store would have to hear from a controller that others have the messages, and it opens before the node can talk. That remains a known issue.
The same attempt took an unreadable END for a loss, though nothing could follow it.

**Tests.** `BadSectorAtStartTest`, and `PassingReadErrorTest.nothingIsLostWhenASectorThatReplayNeeds…`.

**Cost.** An operator's step for a sector that stays bad. Setting a segment aside copies up to 64 MiB during the start.
