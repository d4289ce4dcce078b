# A new map took an abandoned history's messages
<!-- index: Storage | after going back to copied folders, a merged object stood in for offsets that were written again -->

**Found by** an independent test of backups and accepted losses. Release 0.4.0 has it too.

**How it showed.** A cluster went back to copies from a clean stop, after a pass had merged that time's objects with later ones and deleted them. All 250 messages that it then took were evicted, and consumers got the abandoned history's at their offsets.

**Cause.** The old map's runs were gone, so `MapRebuild` made a new one. It assumed that no offset is used twice, took a merged extent that went past the local start, and counted the offsets up to its end as uploaded.

**Fix.** An object is another history's if the log lacks its epoch's random id and no loss has been accepted since. It may give only what lies before all that this history's objects have.
If its extent goes further, the batches before that point are copied into a new object (`AbandonedExtents`). No format changes.

| other option | verdict |
|---|---|
| Refuse such an extent | The shared messages, which only it has, could never be read |
| List it with a shorter span | Its blocks and table would contradict the map |
| Evict nothing until a loss is accepted | The same wait, and the disks fill |

**Test.** `AbandonedExtentsTest`.

**Cost.** One download and one small object for each partition concerned, once.

**What stays.** Nothing records where the histories parted. If the bucket also loses an object of the new history, and the map, the other's messages can stand in for it. A test that is expected to fail shows that.
By the code, a loss that is accepted later also hides the difference, since all earlier epochs then count alike. The pages now ask for `--restored`, after which no offset is used again.
