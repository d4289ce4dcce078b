# Restoring from backups of different moments
<!-- index: Storage | backups wait for the copies that they name, each states how complete it is, and an operator takes over the old prefix -->

**Problem.** Restores had been tested only with a few stories, which repeated the command's steps by hand, and in which the new cluster had the old one's id.
Now half of the simulator's schedules with a bucket keep it as it is at a random moment, run the real command on that, and hold the result to the time that it states.

## What was wrong
| found by | fault |
|---|---|
| Reading, then a story | A compacted partition that was cleaned and then moved between two backups **came back empty**. Its new journal's backup listed a copy that the old journal's lacked, and the audit recorded a gap |
| Reading, then a story | A queue counted unfinished messages beyond its restored partition's end |
| 3 of 180 schedules, then 7 of 600 | The stated time was too late. It subtracted a journal's time from the wall clock, though the first stands still without a leader. It also took a catalog whose floor hadn't passed a backup as proof that the journal was idle. A floor is only a lower bound, and an idle journal may have uploads waiting |
| 1 of 600 | A backup inherited its predecessor's stated time though it had shrunk. That went once a rebuilt map ended the inheritance |
| 2 of 2,600 | Once maps could be rebuilt from the old prefix, one took a later object there, and served messages beyond the partition's end |
| 1 of 7,800 more | A compacted partition had moved to a journal that was younger than the catalog's backup, and came back empty. A restore now looks for such journals |
| 1 of those | A compacted piece that started within a batch was copied afresh for ever |
| 1 of those | A replica whose index lacked a piece's first batches answered a search by time with "none". Presumably it was catching up, and its source had evicted them. Searches now check their first batch |
| 1 of those | A read that began on a sealed piece, after its successor had freed it, came back empty. It now fails |
| Fuzzing | A manifest with an empty copy threw an unchecked exception |

## Compacted partitions that move
| option | verdict |
|---|---|
| Keep freed sources in manifests for an hour (the first design) | Covers only a source's journal that is ahead, and not one that is behind. Removed |
| Swap a copy in, or move, only once it is saved | A bucket that is down would stop compaction and moves |
| Have the audit fall back to an earlier piece | After other losses that would discard acknowledged messages, so the audit would need two modes |
| Decide at loading, by the backups' wall times | Rests on clocks |
| **Leave the piece out until its copies are saved, and free sources only after that** | Chosen. It costs one question for each moved compacted piece. A copy is saved within five minutes and the piece at once after that, so the ten minutes hold |

## Idle journals
Asking every journal for a proof at each catalog backup would have needed another message and another format. Instead a journal writes a manifest whenever the metadata has changed,
which it does in any cluster with traffic. That is at most one PUT for each journal in five minutes, 1.7 a second for 500 journals. An idle cluster still writes nothing.

## The old prefix
Taking it over at the restore, or by itself after twelve hours, was rejected. An idle cluster writes nothing, so nothing can show that the old one is gone, and a trial restore would then destroy a live cluster's history.
So an operator says so, and `quire status` warns until then. Copying everything out would have cost a petabyte's transfer at the target. The passes that exist do the rest: they list the old folders too, and take whatever the map lacks for an orphan.

## Stories for the last four faults
The young journal, the search by time and the read of a freed piece each have a test that fails without its fix.
`aCompactedPartitionThatStartsWithinABatchIsNotCopiedAgainAndAgain` passes without its fix too, so it doesn't yet reproduce that fault. The reason isn't known.

## The rules in 0.4.0

Each journal's leader saves a deflated **manifest** of its pieces and map, and copies what isn't tiered of groups' shards and compacted topics. The manifests are of different moments, and a restore goes by
each partition's latest piece. Two rules keep that from losing a compacted partition that has moved:

- A piece is left out until the cleaned copies that it lists are in their own journal's backup (`ForeignCopies`).
- What a cleaning has replaced in another journal is freed only once a backup has the copy. So while the bucket is down, that space isn't freed.

The leader lists 1,024 pieces at a time, and again those that change meanwhile (`PieceListing`). So a state machine whose rows are backed up must implement `reportChangedPieces`.

A backup copies the smallest partitions first, for half a minute. One that isn't done by then, or that a cleaning overtakes, stays as the previous manifest has it (`PartialManifest`), and the stated time stays too.
The next backup begins at once and copies on. No new cleaning of that partition begins while the copying gains on its writers.
After a restore or a change of policy, the previous manifest has a table's messages from the map. Passes then wait for the table's first copy, for up to three hours, so that the map still lists those.

Each manifest states the time before which it is complete, and a restore reports the earliest. In a busy cluster even an idle journal writes manifests, since nothing else shows that it lacks nothing.
A name carries the later of the node's and the bucket's clocks, and the stated time goes by the earlier. The leader of journal 0 saves the catalog, or the first running node while there is no journal.

`RestorePlanner` chooses the backups and checks them, and only reads. It looks for every object that they need. `RemovalSearch` compares where each partition would start with the manifests back to the
stated time, and asks their maps whether what has gone had expired. A manifest also says when each topic last lost messages. That clears deletions from just before the stated time, and
shows those of a topic that no manifest ever had. Where the manifests don't go back that far, as after a restart, the catalog's numbers show whether such a topic can have existed. The stated time is then that of the catalog's backup before it.
