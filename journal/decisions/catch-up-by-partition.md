# A replica that is far behind copies partitions, not the journal
<!-- index: Replication and failover | a replica that is far behind copies partitions, not the journal -->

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

## Outrunning a hot journal

**Problem.** On thirty separate machines a journal that was down to two replicas stalled for 10 s at a kill, because its third
had never caught up. Later we watched one such replica copy at 25 MB/s, just what its journal grew by, for as long as the run
lasted. Writes are pipelined, but copying waited out a round trip for each 1 MiB, and round trips to a busy leader took 15 to 50 ms.

| option | |
|---|---|
| Larger replies | Storing 8 MiB at once holds up the engine, and every flush behind it. Not built |
| Several requests at once, each for part of a range | A hot partition is one range, and only the source knows where its batches end. Not built |
| **One request, up to eight replies** | The source goes on from each reply without being asked, and both ends work out alike what is still due. It still keeps nothing between requests |

We first tied the reply's size to `window.bytes`. A simulated story at once showed that a small window then makes rebuilding slow,
so it is a constant.

That was not enough: the replica above was already asking for eight. Its source was the leader, whose link to it was full. A
leader sends each byte three times and a follower never does, so **an in-sync follower is now asked first**. The leader is still
asked for the state, and for whatever the follower can't give.

**The last few hundred milliseconds.** A journal with a backlog is written as fast as its in-sync follower's link allows. The third
replica's link is no faster, so once it streams it stays the same distance behind, and it joined only when level. One stayed out
for minutes, which also holds up a rolling restart. Now, after 5 s within half a second of the commits and with its link full, commits
wait for it: one pause of up to half a second, in a journal whose writers are queueing anyway. We didn't shrink the journal's window
instead, because a follower that can never keep up would then throttle it for good; joining reuses the back-off for those that relapse.

## Rejoining over a full link

A follower can't gain while producers offer more than its leader's link carries. After 3 s of that, the journals that it is missing from append only half of what it flushes, until it has joined (`RejoinPace`).
Small writes still pass. If the follower then gets under a quarter of what those journals carried, its own link is the narrow one, and they try again for only 3 s a minute.
