# When partitions move
<!-- index: Moving partitions | measuring heat, choosing journals, slow nodes, and new homes after growth -->

**Problem.** The balancers moved whole journals, so one tenant's traffic moved hundreds of bystanders and their groups. With
[seals](sealing-and-continuing.md) the unit can be one partition. But each move costs a piece, of which a partition has 64, and
no partition may cost anything while it is idle.

## What is hot

The threshold is absolute: 128 KiB a second, with 1 KiB added for each request. We considered a share of the node's load. That
would call a probe of ten messages a second hot in an idle cluster, and would move bystanders when a neighbour fell silent. An
absolute one bounds the number of hot partitions by the cluster's throughput. It misses many lukewarm partitions in one journal,
so those count together.

Four windows of 400 ms must all be over it. That lets a partition leave within 2 s, and ignores any burst shorter than a second.
A second rule, the sum over 13 s less its three largest windows, catches producers that send a large batch every few seconds.

The leader decides what has cooled, and not the controller, because only the leader has the list of pieces. The number of
returns is read from that list, so it survives any failover, and is forgotten as the pieces expire.

## Choosing journals

`BalancingTest` runs the real meters and policy over 30 arithmetical nodes, with 300 hot partitions and 30% noise in each
tenth of a second. Figures are the busiest node's led load over the mean.

| | |
|---|---|
| Starting in ten journals, a minute later, Zipf 0.3 and 0.5 | 1.08 and 1.07, in 301 moves |
| The same at Zipf 0.75 and 1 | The hottest partition alone on its node: 2.27 and 4.78 |
| New tenants every 30 s for 30 minutes, averaged | 1.10, with at most 4 pieces |
| The same 130 tenants take the turns | 1.13, with at most 7 pieces |
| Grown from 3 nodes to 30 with 150,000 partitions | 1.05, and 1.01 for led partitions, in 282 commits |

What we got wrong first:

- **Rates over the last two seconds** were too noisy. Four equal partitions on three nodes made 14 needless moves in 20 minutes.
  The estimate now smooths over 13 s, and starts again when the rate changes by 30%.
- **Waiting until a node had been overloaded for a while** is no wait at all beside a partition that overloads its nodes for
  ever. So it is the move that must have been worth making for a while.
- **Moving partitions that were falling silent.** The model's leaders all measured in step, and real ones don't. At a change of
  turns on ten real nodes, up to 33 partitions were moved in a second, and later turns began with one node at up to 3.4 times the
  mean. That run averaged 1.22. A partition whose rate is falling now stays put, and a second run averaged 1.12. The two are not
  strictly comparable: the second used a linger of 40 ms in place of 5, and less quiet traffic. Each had 100 hot partitions from
  43 tenants, at 25 MB/s for three minutes, and verified every message. Since then, a partition whose rate is rising waits too.

## Slow nodes

The measure is still [a follower against its rival](balancing-replicas.md), with the step remembered by the node. What follows
from it has changed, since replicas are no longer swapped.

We first took everything from a node as soon as it was very late. With five stragglers in the model, four of them merely at half
speed, all five were emptied. Each node replicates with only four others, so that also closed many of their neighbours' journals, and
five nodes came to hold twice the mean. Taking hot load away first leaves those four at 0.55 of a share with all their quiet
journals, and the most held is 1.42.

A partition that fills a node made that node a little late in the model, was moved for it, and 40 others had to make way. We first
blamed noise in the rates, and changed three rules before we looked. Mild lateness now doesn't count against an overloaded node.
That was [not enough](whose-lateness-is-it.md) to spare bystanders.

## New homes

Fullness is counted by home, and as the mean over a node's journals. Counting by present journal, or by present leader, would let
a hot neighbour or a failover start a round. Only growth, or a gross imbalance, does so, because small clusters are always lumpy.

Three real nodes with 150,000 partitions were grown to nine under light load. Moving 98,505 partitions took 105 s, every quiet
tenant kept one leader, and every message was verified.

A tenant with a partition in a hot journal at first kept its old home. If every tenant had one, growth from three nodes to six never
evened out in the model, even after they cooled. Now the rest move, and the absent one follows them when it cools. A topic that is wholly away waits for a later round.

**What is left.** Reads are not counted as load. A partition that goes home in the very moment when its topic is rehomed can be left behind. New
topics can be born in a journal that is being emptied of a slow node, and then move again. A node that hovers at the limit
now and then gives up one partition.

## The rules in 0.4.0

| a partition | when | goes to |
|---|---|---|
| turns hot | It costs 128 KiB a second for about 1.5 s, or as much in repeated bursts over 13 s. Partitions from 40 KiB a second count too, if together they cost their journal 1 MiB a second. A single burst shorter than a second never counts. | The hot journal whose nodes carry least, counting the moves just decided |
| is on a busy node | The node leads or holds over 1.08 times the mean, and the move has clearly been worth making for 2 to 8 s. The more pieces a partition has, the more reason it needs, and from 28 it stays unless a node is saturated. | The same |
| has cooled | It has averaged under 32 KiB a second for a minute. The wait doubles for each earlier return home that its pieces still show, up to eleven days. With more than 56 pieces it stays until some expire. | Its home, or the journal that the rest of its small topic is in by then |
| is hot, and a replica is gone for good | The node has been away for longer than the grace period. A restart moves nothing. | Another hot journal |
| is quiet, and the cluster has grown | See below. | A new home |

A partition that an operator has moved to a hot journal is not sent home for ten minutes, unless the controller changes. Load
can still move it, and a hot partition that is put in a quiet journal leaves again.

A tenant that retains nothing has no pieces to show its returns. So the controller also keeps two minutes between a partition's returns
home, and doubles that each time, up to 17 hours (`HomeReturns`). It forgets a partition an hour after that time is up.

The policy stores nothing. A new controller learns everything from the next reports, and a hot journal's new leader starts its
partitions' waits afresh. While a failure keeps any journal from its preferred leader, and for 20 s afterwards, loads mislead,
so partitions move only for a change in some node's capacity.

**Quiet journals and group journals never change leader because of traffic.** Their preferred leaders are evened out by count
alone (`PreferredLeaderBalancer`).

### After growth

Once no journal has been added for 20 s, `TenantRehomer` goes through the catalog a little at a time, and moves
tenants from full nodes to empty ones until none has more than about 1.03 times the mean. A tenant's partitions that share a
home move together, unless they are very many. There is one batch at a time in the whole cluster, and at
most two a second. A batch has a 400th of all partitions, or 100 for each node if that is less, but from 500 to 4,000. A partition that is away in a hot journal follows the rest of its topic when it cools. If the whole topic is away, or
it has more than 8 partitions, its tenant waits for another round, which begins once half of such tenants are back. Without growth, a round begins only if a node
has 100 partitions more than 1.25 times the mean, or 100 fewer than 0.6 times it, as after mass deletions. A failover changes none of these counts.
