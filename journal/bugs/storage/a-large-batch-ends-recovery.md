# A batch of over 4 MiB ended recovery
<!-- index: Storage | the log's scanner took a sound batch for damage, at a restart, in the scrub and in a rebuild of the index -->

**Found by** an independent test of the core.

**How it showed.** One message of 5 MiB, and a stop of all nodes before the next checkpoint, left all 45 journals waiting for `accept-loss`. After a crash it passed for a torn
write instead, and the next message got its offset. The scrub called its file damaged, rewrote it, and did the same to the copy. That also explains the
[healthy disks that were called damaged](../../experiments/recorded-check-of-everything-together.md), where a tenant sent messages of 6 MB.

**Cause.** `LogRecordScanner` didn't even checksum a record that claimed over 4 MiB, so that stepping over damage stays quick. The limit on batches rose to 8 MiB later.

**Fix.** A record at the place where one is expected is always checked, whatever its length. Only the search past a gap has a limit, which now derives from `BatchBytes.MAX_BYTES`.

**Stores that 0.2.0 has already cut short.** It left the bytes behind the segment's new end, and renamed later segments to `set-aside-…`. `AbandonedLog` finds a sound batch of
over 4 MiB at such an end, and replays the stretch into each replica whose log still ends just before it. Other replicas' records there are marked as truncated.

| option | verdict |
|---|---|
| Take the old disk id back too, so that the journals go on by themselves | Not built. The checkpoint that held it is gone, and the id may have changed for a second reason, such as `--restored`. So the operator still runs `accept-loss`, which now keeps every message |
| Put the messages back after the loss was accepted | Not possible: their offsets are a gap that consumers have passed |
| Bring back a batch that passed for a torn write | Not possible: its offset and its addresses have been used again |

0.2.0 cuts off a stretch of over 8 MiB about 8 s after its start, as it does the unwritten end of a reused file. Those bytes are gone.

**Cost.** A start reads one window from each segment that is followed by over 4 MiB of unused file and addresses.

**Tests.** `LargestBatchTest`, and `ReleasedStoresTest.theMessagesThatAReleaseGaveUp…` on a store that the real 0.2.0 cut short.
