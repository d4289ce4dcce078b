# One capacity for each node
<!-- index: The controller | a late node's share is halved and given back by trial, in place of steps that lasted twenty minutes -->

**Problem.** In 0.3.0, at 65% of the sustained rate on six nodes, a node that had half its CPU for 30 s lost all hot load for twenty minutes, while the status said HEALTHY.
Its zone's other node carried double. When that slowed too, hot partitions fell 44 and 52 s behind; with no earlier relief the same fault cost 0.7 s.
`Lateness` took a step in 15 s and gave one back in 600. Its second step emptied the node without asking who had room. Nodes that were long well kept the third of places that
could be relieved. And a starved node accepted less, so it looked idle.

**Chosen.** [Load control](../../docs/internals/load-control.md) has the rules. Deleted: `Lateness`, its steps, timers and cap; the step's journey through pings; handing over a late node's hot journals,
with the two sets that kept such a node from taking pinned ones back; the question whether lateness was the node's own fault; and `HandoverThrottle`'s own measure of lateness.

## Options, and wrong guesses

- **The verdict in the row, or in pings.** Pings need no commit. But the row already reaches every node, the status and the next controller, and a recovery is ten small commits at most. The row won.
- **Capacity in bytes, or in shares.** A node that has never been late has no known limit in bytes, and bytes say little of requests and logins. Shares need no such figure.
- **Halving the capacity itself** at each cut would take a node whose load can't move to the floor. Half of what it *carried* is a measurement, and repeats harmlessly.
- **That alone passed a very hot partition round,** 43 times in ten minutes of the model. Its followers carry only a share or so, and were cut in turn. The old excuse for such a partition came back.
- **A fixed threshold for the trial** let noise walk five stragglers up until they were late again: 201 moves in 500 s. With a pace that falls as the node nears lateness it was 15. Relief that never ended made under 5, so this is the price of trials.
- **Remembered demand** at first outlived a general drop in traffic, and made 11 moves for partitions that had fallen silent. It now ebbs with the other partitions.
- **All nodes are full** at queues of 25 ms, at first. On crowded cores a cluster that kept up had 15 to 30 ms, and a node with half its CPU then got no relief. In overload they were 60 to 300 ms, so it is 50.
  Commit delays can't show it, since one slow follower raises those of four leaders in six.
- **Freezing everything in a full cluster** was wrong too. One seed had a healed node idle at 5% for 40 s, while the others were full *because* it was idle.
- **Quiet journals by total weight.** One hot journal outweighs all of a dead node's quiet ones, so those all went to the followers that had got fewer hot ones. Each kind is now shared out by itself.

`NodeHealthHistory` keeps its evidence and its excuses unchanged, so that no sick node is demoted later. One exception is new: for the first minute in which all nodes are full, that load isn't learnt as one that a node has borne.
Otherwise the weakest node was demoted while it worked off its backlog.

## In the model

`PeakFaultsTest`, 32 seeds, on 6 to 15 nodes of unequal speed. "Behind" counts the seconds in which some hot partition lags by over 1 s. Each row but the first two leaves one change out.
They were measured before a far weaker node was relieved in a full cluster. With every change, 120 seeds of each schedule passed.

| | two faults: not as before in a minute | behind, mean and worst | moves | threefold overload: not as before | moves |
|---|--:|--:|--:|--:|--:|
| The policy of 0.3.0 | 27 | 36; 116 | 176 | 5 | 15 |
| All changes | 0 | 19; 83 | 141 | 0 | 5 |
| Accepted load, not demand | 0 | 21; 102 | 149 | 0 | 5 |
| No check of a move's receivers | 0 | 22; 111 | 174 | 0 | 14 |
| Never counting the cluster as full | 0 | 20; 89 | 144 | 3 | 27 |
| Journals shared out by total weight | 0 | 21; 81 | 144 | 0 | 5 |

So the trial does most, and each of the others takes about a tenth off the lag or the moves. On 30 nodes, a dead node's ten quiet journals went 5 and 5 by total weight, and go 3, 3, 2 and 2 by kind.

## On real nodes

Six nodes in three zones on four cores, with TLS, 2,000 tenants on their own connections and 55,000 messages a second. Five such clusters ran side by side on 32 cores, first on 0.3.0 and then on this source.
**That was about all they could carry, and not 65% of it:** nearly every second missed the latency limits on both builds. The host also held 0.3.0's cores back for 67 core-seconds, against 4.
The new build has the data path's other changes too, so the shares are this decision's, and the lags only partly.

| | 0.3.0 | now |
|---|---|---|
| Node 2 has half its CPU for 50 s, and restarts. It then holds, of a share | 3%, 4%; a third run didn't finish | 96%, 92%, 93% |
| Hot partitions' worst lag meanwhile | 42, 29, 42 s | 12, 10, 21 s |
| Then its zone's other node slows. Their lag a minute later | 52, 27 s | 0.3, 0.4, 0.3 s |
| Half the CPU for 60 s. What it holds about 20 s later (one run) | 3% | 82% |
| Two slow disks, then half of a third node's CPU. Quiet p99 in the median second, and the worst lag (one run) | 547 ms; 16 s | 207 ms; 14 s |
| 200,000 a second more for 30 s (one run) | No further cut, with one node idle already | **One node was cut to 38%** |

**What is missed.**
- In the surge the followers' queues passed 50 ms only at first, so the cluster counted as full for just 11 s, and its latest node was then cut. Whether that node was really weaker isn't known.
- A node that slows in a nearly full cluster was first cut after about 20 s, and its partitions fell up to 25 s behind.
- An earlier build cut nobody in a full cluster. A node with half its CPU then acknowledged five to eight times later than its peers for 40 s, with no relief. Hence the exception for a node that is far later and gets less done.

## When leaders hold tenants back

Followers' queues no longer show that a cluster is full: in a real surge they were 8 to 38 ms. In the model, with such leaders, no threefold overload of 16 was seen as one.
So each node reports that it is [holding tenants back](holding-hot-tenants-back.md). One slow node makes five leaders do that, so it takes six, and most of those that have no late follower.

- **A real surge was seen as one within 2 s.** But a first version needed the same evidence to stay full, and lapsed in mid-surge. A node was then cut, though its delays were its peers', probably for having left an in-sync set. Seven more cuts followed. Now most of those leaders are enough to stay full.
- **A weak node was given more,** since it carried little and its queue was short. One that holds tenants back is no longer taken to have room.
- **It is also less late than before,** so in a full cluster 1.75 times its peers' delay is enough, if it gets less done.
- On thirty virtual machines, [eleven nodes were called saturated](../experiments/where-the-time-goes-on-separate-machines.md) in an overload. A model of thirty whose speeds wander between 0.5 and 1.1 makes 258 and 321 moves without the report, and none with it. But it cuts no node either way, so it doesn't show that those verdicts would now differ. The rules for demotion are unchanged.

## Trials that move less

A step of ten points is 60% more for a node at 17%, so it always failed. The node was then halved, and climbed again. A new controller began that afresh.
These are the moves in the 300 s after a change of controller, with five stragglers among thirty nodes, for seeds 1 to 6:

| | moves |
|---|---|
| Before | 39, 0, 77, 50, 76, 16 |
| A node that has failed a trial gains a tenth of what it has | 20, 1, 0, 0, 1, 0 |
| And if it is only just late, it goes back two such steps instead of being halved | 3, 1, 1, 3, 1, 6 |

A demotion at first counted as such a failure, and one healed node then took over a minute to get its share back. A last step of under half the usual is now left out too.

## Half the CPU, on real nodes

The rig's busy loops each had a session of their own, and Linux shares cores by session. So the node was left perhaps a tenth: its ticks came a second apart, it wasn't demoted, and some quiet writes waited over 20 s.
The rig now takes half, in short bursts. At 110,000 a second on six nodes of two cores, in one run of 40 s, hot partitions then lagged by 1 s at most, and the median second's quiet p99 was 83 ms.
The node was cut after 16 s, and held 92% of a share 30 s after it had healed. Nearly every second missed the limit of 50 ms, since it still leads and follows quiet journals.

## Late demotions for broken links

A node that nobody could dial was once demoted 4.3 s after a new controller took over, against under 0.5 s in most strikes. That fits the 3.5 s for which a link that clients fill is excused.
A logged run on starved cores, with no limit on the network, showed one node report a queue three times. Its client's round trips were 10 to 13 ms long, but no byte was undelivered in any sample: the client had only been late to acknowledge.
A connection now shows a queue only while it holds bytes. The four strikes of that run never met the delay itself, so the link between the two is inferred.

A link that is really full is still seen. One of three nodes was limited to 100 Mbit/s with `tc`, and sixty `kcat` consumers joined over 30 s. Its samples then held up to 1 MB each, and it saw the queue 99 times in 55 s.
No leader changed in either of two runs, and every message was verified. The median second's quiet p99 was 148 and 258 ms, since replies aren't paced.

With the change, five strikes on cores for which threads waited 47 to 79% of the time stalled writes for 1.8 to 6.6 s. In one, the undiallable controller fenced a sound node in the same commit that demoted itself. That wasn't traced.

## The rules in 0.4.0

[A later decision](no-sound-node-is-cut.md) changed them.

A sound node has 100%, and every other figure is a measurement (`NodeCapacity`).

| the node | its capacity |
|---|---|
| has been late for 4 to 15 s, the later the sooner | Half of the share that it carried meanwhile, and at least 5% |
| is as quick as its peers | After a pause, a tenth more every 2 s, and more slowly while the load lags behind |
| is between the two | Stays. A weaker machine settles here |
| turns late again during a trial | Is cut as before, and the pause at that figure doubles, from 3 s to an hour at most. It is then known to be weak, and moves by small steps unless it is far quicker or later than its peers |
| is demoted as slow | Half at most |
| has restarted | Half at least, with the shortest pause |
| turned late under a partition that would fill any node | Stays, so that the partition isn't passed round |

Rows hold verdicts on load and capacities from cluster version 3. Before that the controller acts on them all the same, but its successor measures afresh.

- **Nothing is evened out while all nodes are full,** and for 10 s afterwards. That is when most leaders hold tenants back and no late follower explains it, or three quarters of the nodes acknowledge entries 50 ms later than at their best. Only a node that is later than the rest, and gets less done, is cut then. Only a quick one with little load is given more.
