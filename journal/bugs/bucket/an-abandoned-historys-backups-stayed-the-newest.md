# An abandoned history's backups stayed the newest
<!-- index: Storage | after going back to copied folders, new backups sorted below the old ones, or used their copies -->

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster went back to copies of its folders that had been made after a clean stop, and ran on as healthy. A later restore had none of the messages since, and served the abandoned history's at their offsets.
If the cluster had overtaken that history, its own backups were restored, but with the other's copies of a compacted topic. Keeping the side that stays apart did the same as going back.

**Cause.** Names sort by epoch and position, which a cluster that goes back uses again. A new leader also went on from the newest manifest's copies unless a loss had been accepted since.

**Fix.** Before each backup its saver lists the newest name, and then shows that it still leads. If that name is ahead of it all the same, it is of another history, and the saver raises a number that sorts before the epoch (`BackupOrder`).
A leader goes on from a manifest only if its log has that position, and the random ids of its copies' epochs.

| other option | verdict |
|---|---|
| Move the other history's backups aside | After starting old folders by mistake, `--as-of` would no longer find the good backups |
| Order names by the wall clock | Safety would rest on clocks |
| Look only when a leader starts | Two sides that have gone apart can both be saving |

**Tests.** `AbandonedHistoryTest`.

**Cost.** One listing for each backup. The number takes the upper half of the epoch's field in a name, and is raised only from cluster version 4. Before that the backup fails, and the warning says to finalise. Nothing is erased for twelve hours afterwards.

**What stays.** Going back without `--restored` uses offsets again, which [a new map must allow for](a-new-map-took-an-abandoned-historys-messages.md). The other history's objects stay in the bucket until a loss is accepted.
