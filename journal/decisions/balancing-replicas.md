# Replicas by load, and nodes that can't keep up
<!-- index: Replication and failover | swapping replicas by load, and relieving stragglers -->

**Problem.** Replicas were placed by count. On [thirty machines](../experiments/thirty-machines.md), some hosts took half of a node's CPU.
Such a node is seldom 1.2 s behind, so it stayed in sync and slowed all thirty of its journals.

## Swaps

A node that holds too much swaps a heavy journal's replica for another node's light one. A single move would do half the
copying, but the counts would then be evened by a move that nobody chose. A swap must have been needed for a second for each
50 MB that it copies, so a week of retention isn't moved for a busy minute.

In the model of `BalancingTest` (30 nodes, 300 journals, 300 hot partitions dealt at random, one layout each), as multiples
of the mean:

| Zipf | hottest journal | most led | most held | handovers and copies in 3 minutes | in the next 27 |
|---|---|---|---|---|---|
| 0.5 | 0.95 | 1.98 → 1.26 | 1.44 → 1.21 | 21, 13 | 0, 0 |
| 0.75 | 2.22 | 3.08 → 2.22 | 1.79 → 1.23 | 38, 41 | 2, 0 |
| 1 | 4.55 | 5.19 → 4.55 | 2.59 → 1.93 | 53, 61 | 0, 2 |

**A bug.** New nodes took journals in the order of their ids, which is also the order of the benchmark's heat. Two nodes that
joined thirty machines late both got journals 0 to 19. One held 301% of its share and fell out of 13 in-sync sets, and swaps
passed over those journals as unhealthy. Now a new node takes a fair sample with many partners (`ReplicaCountBalancer`), and what
a swamped node lags on goes first. Growing from 3 nodes to 30 then needed no swaps, where it had needed seven.

## Strain

We didn't use the engine's busy share: on those machines the network ran out first. A leader instead times its two
followers over the same entry, less the best that each has ever done, which is only distance. Whatever slows both, such as a
saturated machine under all the nodes, cancels out. Thirty nodes on eight cores, with a load average above 100, were never relieved.

A node that is 1.75 times as late as its rivals for 15 s is relieved by one step, and by another for each 15 s that this lasts. A
node that was stopped for two thirds of the time (`STRAGGLER` in `bin/faults`) took 175 ms against 55. It began shedding
leadership after 31 s and replicas after 51 s. With five stragglers in the model, the busiest node went from 171% of its
capacity to 90% in a minute, and 72% in three.

What we got wrong first:

- **A journal too hot for any node** made each of its leaders late in turn, and was passed round: 227 handovers in 50 minutes
  of the model at Zipf 1. Now it moves once, and its next leader is only cleared of its other journals.
- **A journal that is held back reports what it gets, not what it wants.** On real machines the hottest needed 44 MB/s and got
  24, on a node that led nine others and committed in 72 ms against 20 to 40. So late commits earn the first step too, at which a
  node keeps its heaviest journal and sheds the rest. Weighting late journals up instead would lapse as soon as it had worked.
- **That blamed healthy leaders**, for a late follower or for standing in for a dead node. Both are now excused.
- **Replicas went only at the third step**, and on real machines the hottest journal kept a late follower for minutes.

**What is left.** A relieved node always looks well, so the only way to learn that it has recovered is to load it again. That is
tried after 10 minutes, and four times later after each relapse. With five lasting stragglers it cost the model 29 to 45
handovers and 10 to 30 copies in the first hour. A node can be left with two heavy journals, at 1.45 times the mean, when
either would overload the only nodes that could lead it; nothing is done unless it is late. After growing at Zipf 0.5, one node of
the model led only 0.41. Links from leader to follower are spread by count, not by load.

## The rules in 0.4.0

- A node is gone for good, or is being decommissioned. Group journals go first, then quiet ones, then hot ones.
- A node holds at most half as many replicas as another in its rack, as after nodes have joined one at a time. It takes followers' replicas until they are even,
  so no leader changes. Nodes without a `rack` aren't evened out.
- Group journals are unevenly spread, as they are after growth. They are small.
- A node has been short of space for 20 seconds (`DiskSpace`). It gives away one replica at a time, the largest first, until it has
  room. The receiver must end up holding less than four fifths of what the giver did.
- Full disks leave a journal with one replica that takes messages. It gets another within seconds, and takes writes once that has been copied.
- A node has been full for a minute, however little it holds. It gives away four replicas at a time until it takes messages again,
  but none whose move would leave all three copies on one host or in one rack.
- A journal has two copies on one host or in one rack, and a node elsewhere has had room for ten minutes. Only followers move for this. Hosts are told apart by `--host`.
- A node joins a cluster that was once larger, or takes the place of one that has gone. There are journals enough already, so it
  copies its share of them.

Replacing a follower refuses no write: the leader carries its unanswered ones into the new epoch. A replica goes to a node with room if there is one, and never to a full one (`MoveTargets`). A move is called off if its newcomer
fills up, copies nothing for two minutes, or for five copies less than the journal gains without being held back by `catch.up.mb.per.second`, and that node is then passed over for ten minutes or more. Only a rebuild that has
nowhere else to go waits for it.
