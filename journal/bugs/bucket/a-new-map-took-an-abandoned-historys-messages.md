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

## Where the histories parted

That fix still guessed that whatever this history's objects left open was shared. If the bucket had also lost an object of the new history, the other's messages stood in for it. And after a later accepted loss all earlier epochs counted alike,
so the other's objects could displace sound ones with nothing lost but a run.
An independent test then showed it with no fault at all: a cluster that went back twice got the first abandoned history's messages, since both histories' objects passed for shared.

Each object now begins with the numbers and random ids of its log's last 256 epochs (`Ancestry`). The last that both logs have is the last that they share, and a batch's stamp tells its epoch. A later batch is never used for a piece that this history has written since,
neither in a new map nor to mend a damaged object.

| other option | verdict |
|---|---|
| Compare the sizes before the gap's end | Messages of one size pass |
| Have each leader list the folder, and record when it first sees another history | A listing may leave objects out. It also costs a request at each change of leader, and an entry |
| Erase the other history's objects | Nobody asked for that, and `--as-of` still restores from them |

**Tests.** `AbandonedExtentsTest.theOtherHistoryDoesNotStandIn…` and `onlyItsSharedMessagesAreTaken…`.

**Cost.** Up to 3 KiB in each object, in a frame that 0.4.0 passes over, and one more request for each object of another history when a map is made anew.

**What stays.** Objects of 0.4.0 have no ancestry, and are judged as before. By the code, so are a predecessor's objects in a restored cluster, whose log has none of their epochs. The pages still ask for `--restored`, after which no offset is used again.
