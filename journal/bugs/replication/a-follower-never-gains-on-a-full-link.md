# A follower never gained on a full link
<!-- index: Replication and health | its journals now append half of what it flushes, until it has joined -->

**Found by** an independent test of health, with three nodes and producers that filled the leader's link of 40 Mbit/s.

**How it showed.** After a clean restart or a pause of 3 s, the follower stayed unready for all of 90 s, in 3 runs of 3. It recovered when the producers stopped.
Release 0.2.0 did the same after a restart, but not after a pause, in one run each.

**Cause.** `JoinGate` makes commits wait only for a follower within 500 ms of the committed end. One that was further behind got at best as much of the link as the other follower, and on real nodes a quarter of it.
One whose entries had all been sent, but still stood in the link, didn't count as close either.

**Fix.** `RejoinPace` decides for each follower's node when to make room, and each journal keeps its own `RejoinBudget`. Entries in a full link count as unsent.

These were tried on three real nodes, with eight librdkafka producers of 600 KB batches and a quiet one, in one run each:

| design | result |
|---|---|
| Each journal decides alone, watching for 2 s and pacing for 5 | Passed in the simulator. Real journals saw too few batches to decide alike, and the unpaced ones took the room. Still out after 60 s |
| The same turns, decided for the node | The follower lost in each watch what it had gained. Still out |
| Pacing goes on while it helps; a hold lasts 2 s at most | One batch in 2 s from each journal still filled the link. Still out |
| A hold lasts 5 s at most; one poor turn ends pacing for 30 s | Back after 47 s. Its last turn looked poor, so it was still out 60 s after the next fault |
| **The first poor turn is forgiven** | Back 48 s after a restart, and 25 s after a pause |

In six more runs, with 3 to 20 producers and links of 40 and 200 Mbit/s, it was back after 9 to 42 s.

Making commits wait for the follower at once wasn't built. They would stop for as long as its backlog takes, and after 2.3 s the leader refuses writes in doubt.

**Cost.** Producers got 2.0 to 2.2 MB/s meanwhile, against 2.35 with three replicas in sync and 3.9 with two. Their slowest write took 5 to 9 s instead of 3. The quiet tenant's took under 1 s in most runs, but 4.2 and 7.2 s in two, for a cause that wasn't traced.
A follower with a narrow link of its own slows journals that are saturated anyway: for 3 s a minute, or until it joins if it gets over a quarter of their rate.

At first it also slowed producers that the leader kept up with. Pacing now begins only if writes wait for their turn, or the link to the other follower is full too.

**Test.** `RejoinOnAFullLinkTest`.
