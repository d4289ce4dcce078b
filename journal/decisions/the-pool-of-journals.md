# The pool of journals, and how wide a node replicates
<!-- index: Moving partitions | when journals are made, and how many nodes follow each leader -->

**Problem.** Journals were made one for each new partition, so a topic was scattered over as many leaders as it had partitions, and a
cluster that had grown kept its old journals and copied them to the new nodes. Each node led journals with about 25 different followers.

All figures but the idle cost come from `PoolModel`, which runs the real placement code with journals of one size. A node takes in one
journal in 10 s, and a source is never the limit. Delay is not modelled.

## Width

Thirty nodes and 480 journals. One node dies, and its 48 replicas are rebuilt. Where two figures are given, the second is with three racks.

| width | sets of three | three lost disks lose data | nodes that take its 16 leaderships | most journals then led | rebuild, s | sources | copies from the busiest |
|---|---|---|---|---|---|---|---|
| 2 | 30 | 0.7% | 2 | 24 | 50, 80 | 4 | 16 |
| **4** | 30 | 0.7% | 4 | 21 | 50, 60 | 4 | 14 |
| 8 | 108, 90 | 2.7%, 2.2% | 8 | 18, 19 | 40, 70 | 9, 8 | 7, 8 |
| any | 452, 399 | 11%, 9.8% | 16, 14 | 17, 18 | 30, 70 | 29, 21 | 3, 4 |

The chance is the number of sets out of 4,060. With racks, only the nine other nodes of the dead one's rack can receive, so width
hardly matters to the time. The last column is the warning: at width 4 one source sends 14 journals, so if it can send no faster than a
node receives, the rebuild takes 140 s, and not 50.

**Chosen: four**, as two pairs on a ring. It has no more sets than width 2, since the pair behind a node makes the same set as the pair
ahead of another, and it halves what each survivor takes on at a failover. Repair keeps to a leader's followers only while they hold
fewer than three more replicas of the kind than the emptiest node. After one loss the widest node had 6 followers, or 7 with racks.

We thought of dividing the nodes into threes, twice over, which would give twenty sets. We didn't build it, since it is uneven unless
the number of nodes divides by three: of four nodes, one would be in every set. The ring is exactly even for any number, if racks allow.

## When journals are made

A node that gets its journals alone leads 15 and follows none, and others follow it on top of their share. So it matters how nodes are
batched. Three nodes grew to thirty, without racks:

| the 27 joined | replicas of tenants' journals on a node | followers | tenants' journals copied |
|---|---|---|---|
| at once | 45 | 2 to 4 | 0 |
| 1 s apart, waiting for 3 s of calm, or 20 s at most | 15 to 53 | 2 to 4 | 0 |
| 1 s apart, waiting for 5 s of calm, or 30 s at most (**chosen**) | 45 | 2 to 4 | 0 |
| 10 s apart | 15 to 60, and to 75 with three racks | 2 or 3 | 0 |

The last row stays uneven, and we accept that rather than copy history. A new cluster makes no journal until its first topic, so its
start is always one batch unless a client is quicker.

Shards never move, so group journals can't follow the cluster's size. There are thirty, which lets thirty nodes share the coordinators.
After growth they are spread by replica moves, which prefer a leader's replica while the receiver leads less than the mean. As a mere
tie-break, that left some nodes leading two and others none. Put ahead of the counts, it gave each exactly one without racks, but not with three.

## Idle cost

Real nodes, 2,000 partitions and one group, from 60 to 120 s after the start, side by side with the build before the pool on a busy machine.

| nodes | journals before, after | cores a node before | after |
|---|---|---|---|
| 3 | 30, 75 | 0.027, 0.025 | 0.031, 0.028 |
| 8 | 80, 150 | 0.022, 0.021 | 0.025, 0.025 |

That is about a seventh more, so we kept ten quiet and five hot journals a node.

## Shrinking

A journal that holds history can't be retired by moving partitions, and journals' ids are dense. So the pool never shrinks. To keep it
from growing with every replaced machine, a node that joins while there are journals to spare copies its share instead.

## The rules in 0.4.0

The quiet and hot ones are made with the cluster's first topic, and the group journals with its first group, so it doesn't matter
in what order or how slowly the first nodes start. If fewer than three nodes run at that first group, absent ones get their copies when they return. A node that joins later gets its fifteen once no other has joined for five
seconds, or after thirty at most. It gets them at once if a topic is created meanwhile.

A shard never changes journal, so growth adds no group journals, and only spreads those that there are.

- A topic of up to 8 partitions starts in one quiet journal. That is the present home of its tenant's newest such topic, unless the
  tenant would then have more than 64 partitions there. Otherwise it is the emptiest journal.
- A larger topic starts in equal groups of 3 to 8, in the emptiest journals. It has as many leaders as that allows, and gives them equal shares.
- Partitions that are added to a topic join its last group if that stays within 8, and otherwise form new groups.
- A node that leads more than its share of the load in [pinned](../../docs/internals/placement.md#pinned-topics) partitions is passed over, until the others have an eighth more partitions.
- A journal that has no leader, or only one running copy, gets no new partitions while any other works.
- Topics whose names have no dot, and so belong to `default`, are taken to be unrelated, and each goes to the emptiest journal.

Each node replicates with four others (`FollowerRing`). The nodes that get their journals together stand in a ring in which
racks alternate, as do hosts. Half of a node's journals are followed by the two nodes after it, and half by the two before. Few links then carry
larger batches, and thirty nodes form only thirty sets of three, so three disks lost at random hold all the copies of some journal
in 0.7% of cases. The price is that a dead node's journals fail over to four nodes, and are rebuilt from those four.
`replication.width` changes the four, and [the journal](the-pool-of-journals.md) compares widths. Different hosts, and then racks, always come
first. A node that joins alone takes its followers from the nodes that follow least, and may have only two. Repair and moves of
group journals prefer a leader's own followers, but add others rather than overload them.
