# A replica that is far behind copies partitions, not the journal

**Problem.** With retention as short as 10 s, old segments are split or dropped within seconds, and the journal's order goes
with them. A node that restarts is then often behind what any leader holds in order.

**Options.**

1. *Keep the journal in order for longer.* At 150 MB/s a node, ten minutes is 90 GB, most of it expired. It also needs a
   second on-disk index, by position.
2. *Ship a checkpoint and the files it names.* A node's files mix all its thirty journals, and each node splits them on its
   own schedule, so the receiver can reuse nothing. A 15 s restart would copy a week of data.
3. *Jump to the leader's state at once and fill the holes afterwards.* It always converges, but a replica's position then no
   longer says what it holds, and elections compare positions.
4. *Copy the missing offsets, then jump.* A committed batch is the same everywhere, and is named by (partition, offset). So
   the difference between two states is a list of offset ranges, one at most for each of the journal's 500 partitions.

**Chosen:** 4. It copies only what is both missing and unexpired. The source keeps no state, so any replica can serve it,
and a change of leader costs one round at most. Mending a damaged range is the same request. Journal order is needed only
for what the log's cache holds, so there is no index by position on disk.

**The price** is that it goes in rounds, each covering what the journal gained during the last, until the leader's tail
reaches. So only the first round is throttled, and a node copies three journals at a time instead of all thirty slowly.

**A trap.** A late "too far behind" can reach a follower that has since caught up. Installing the copied state would drop
entries that it has acknowledged. It therefore installs only if its log doesn't already hold that position and epoch.
