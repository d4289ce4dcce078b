# A restore is an accepted loss
<!-- index: Storage | each journal loads its own manifest, and the audit finds the routes -->

**Problem.** A cluster that has lost every disk must come back from the bucket. Journals' backups are of different moments, and the old cluster gave out offsets that none shows.

## Choices
- **No central plan.** One design read all manifests in one place, chose routes, and cut each partition at its first hole. The audit after lost metadata already finds routes from pieces,
  and records holes as gaps. So each leader loads its own manifest, and the audit does the rest. A gap also keeps the messages that a cut would have thrown away.
- **Everything comes back evicted.** Nothing is copied, so the time doesn't follow the size. A groups' shard is compacted at its first loading, which makes it local again.
- **Shards and compacted pieces are copied by the backup, not by the uploader.** The uploader skips what has been trimmed, and a shard trims its start on the strength of a later copy.
  A backup could then have had neither. The copy is of one position, and fails if a trim overtakes it.
- **Freed sources of a cleaning linger for twelve backups** if the cleaned copy lies in another journal, whose backup may be older.
- **Backups append nothing to the journal.** Their list comes from the bucket. A listing that leaves some out only holds back more deletions, and an idle journal stays idle.
- **Producer ids in hand are dropped.** The new cluster reserves its first block before the restore, and the old cluster's producers may still be running with those ids.
- **Deletion isn't held afterwards**, as it is after other losses. What was lost can only lie under the old prefix, where the new cluster never deletes.

## Not built
Copying out of the old prefix, so that it can be deleted early. [A later entry](restoring-from-backups-of-different-moments.md) replaces the lingering, and adds deletion under the old prefix.
