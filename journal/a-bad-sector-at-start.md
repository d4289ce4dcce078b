# One unreadable sector kept a node from ever starting

**How it showed.** A bad sector in one copy of the checkpoint, or past the log's end, failed every start.

**Cause.** Recovery let any read error out, and read a megabyte ahead.

**Fix.** A sound twin replaces an unreadable checkpoint. After an error the scanner reads no more than each record, and errors past the
END are ignored. A sector that replay needs is a loss: the node takes a new disk id, and the segment is set aside, so nothing unreadable is destroyed.

Reading zeros for it, as a running store does, would be wrong here: an unreadable end would pass for a torn write, and
[errors that pass](read-errors-that-pass.md) would empty the store. So a device that gives neither checkpoint, or nothing of a segment, still fails the start.

**Test.** `BadSectorAtStartTest`.

**Cost.** Setting a segment aside copies up to 64 MiB during the start.
