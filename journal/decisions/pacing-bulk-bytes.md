# Pacing bulk bytes
<!-- index: Threads and CPU | keeping hot journals out of the queue on a full link -->

**Problem.** On six machines 10 ms apart with capped links, one flooding tenant raised the quiet p99 from about 20 ms to 135 ms at 200 Mbit/s, and to
240 ms at 100. The aim was at most 1.5 times the calm figure, and better 1.1, with the flood getting 0.8 of the link, and better 0.95.

**How it was measured.** Six four-core virtual machines and an eight-core one for the load, joined by tunnels that use their own cores, with
60,000-byte packets. The cap is on all that a node sends to other nodes. The commands are in [benchmarking](../../docs/performance/benchmarking.md#a-full-link-between-nodes),
with runs of 15 or 20 s. A share of the link is the flood's payload, twice, over the cap, so quiet writes and headers count against it.
The machines were noisy: with no flood at all the p99 ran from 17 to 38 ms, and once 246. Ratios are therefore rough. The early designs were measured before
partitions could move, with the flood's topic put in a hot journal by hand.

## Designs

| design | Mbit/s | flood | quiet p99, ms | calm, ms | flood's MB/s |
|---|---|---|---|---|---|
| Before: one connection | 200 | 1 partition | 135 | 19 | 10.7 |
| | 200 | 30 | 287 | 19 | 33.7 |
| | 100 | 1 | 240 | | 4.9 |
| A connection of its own, and nothing more (a cold process) | 100 | 1 | 170 | 28 | 5.6 |
| 1. A rate for each connection (cold, and the old balancer was copying replicas) | 200 | 1; 18 | 150; 211 | 26 | 12.6; 22.2 |
| 2. One rate for the node, and one for each path | 200 | 1 | 46 (cold), 27 | 24 | 10.9, 11.1 |
| | 200 | 18 | 193, 178 | 24 | 46.2, 48.1 |
| 3. And a cut by how fast the queue rises | 200 | 1; 18; 5 | 30; 61; 166 | 27 | 10.7; 54.2; 48.2 |
| 4. A cut to the rate at which bytes came out | 200 | 18; 5 | 44; 42 | 31 | 42.7; 43.9 |
| | 1000 | 1; 5 | 36; 77 | 25 | 54.7; 165 |
| | 1000 | 1 | 36, 32 | 38 | 55.9, 55.8 |
| | 100 | 1 | 27 | 22 | 5.5 |

A second connection does little, since both share the link's queue. A window that follows the bandwidth-delay product was not built: it lets a sender that has been idle put a
whole round trip's bytes in the queue at once, and the budget was half a round trip.

1. **Two connections through one network card never agreed.** One took 17 MB/s and the other 7, though their journal could go no faster than the slower. So a queue that probes
   to all nodes meet, an idle one among them, now governs one rate for the node.
2. **Our first test for noise was wrong.** It grew more patient whenever a queue appeared at a lower rate than before. But a sender that is coming down from too high a rate sees just that,
   so under bursty load it ignored real queues of 30 to 50 ms. Noise is now measured by how often a probe is much quicker than the one before.
3. **Cuts of 8% took too long**, and were then taken for fruitless. While a queue stands the link is busy, so the bytes between two probes, over the time between their arrivals, are its rate.
4. **One noisy machine** wore its rate down to half the link with false queues of 2 to 4 ms, for 4.4 MB/s and a p99 of 49 ms. So a short queue is ignored at a rate that the link has been carrying with ease.

## With partitions that move by themselves

Each line is one cluster, with its runs in order. A first run on cold processes is in brackets.

| build | Mbit/s | calm p99, ms | beside the flood | ratio | share of the link |
|---|---|---|---|---|---|
| Before | 1000 | | (35) | | (0.80) |
| Design 4 | 100 | 23 | (49), 27 | 1.2 | (0.71), 0.91 |
| | 1000 | 24, 17 | 27, 186 | 1.1, 11 | 0.93, 0.89 |
| Short queues ignored | 1000 | 17, 17 | (32), 25, 26 | 1.46, 1.56 | (0.89), 0.93, 0.92 |
| | 100 | 22 | 31, 25 | 1.42, 1.15 | 0.88, 0.89 |
| And CUBIC on the whole machine | 1000 | 246 | (44), 49, 35 | | (0.82), 0.96, 0.94 |
| And CUBIC between nodes | 1000 | 34, 24 | (45), 33, 43 | 0.98, 1.76 | (0.96), 0.96, 0.90 |

The 186 ms and the 246 ms were each one stall of a second. We found no cause: the first showed in no node's flushes or collections, and the second came with no flood. In the run
that gave 43 ms the partition moved, because its leader's commits were slow. The first run at 100 Mbit/s with short queues ignored came just after the cap fell from 1000. Two machines were lost
before the old code had a warm run at 1000.

**BBR.** These machines use it, and at 1000 Mbit/s a queue of 20 to 60 ms came every 10.4 s, which is how often BBR holds a connection back to measure the path. With CUBIC on every connection we saw
that no more, and the flood's own p99 fell from 160 to 175 ms to 100 to 116. But the quiet p99 was no better, and the calm figure was worse, which may have been the machines. So only hot journals' connections ask for CUBIC. **That
combination has not been measured on separate machines**, and CUBIC is slower than BBR on a path that loses packets.

With each node capped at 200 Mbit/s both ways, clients included, and clients 10 ms away too (design 4), the calm p99 was 39 ms. Beside the flood it was 48, at 0.88 of the link. Beside a
tenant that offered more than the link carries, and had a consumer, it was 40, at 0.87.

On one crowded machine, with no cap, pacing made no difference that we could see. At 30,000 msgs/s six nodes used 3.8 and 3.2 cores with it, and 3.4 and 3.2 without, and the quiet p99 was 29 and 29 ms
against 34 and 49. A flood wrote 314 and 309 MB/s with it, and 218 and 295 without.

## Why the aims are missed

The link's queue is mostly under 3 ms, but that alone is a sixth of a calm p99 of 17 ms. The rest is the flood's work in the same engine, the same log and the same tunnels. A lower threshold would be within
these machines' noise: with 1.5 ms, rates fell where no link was full. At 1000 Mbit/s the ratio is at the limit of 1.5, and some runs were over it. The share of the link is no less than TCP alone got, 0.79 to 0.89.

**Not solved.** A flood that fills every node's link at once gave 1.3 to 1.4 times the calm p99 at 200 Mbit/s, but 3 times at 1000, where the nodes were far busier. When a link first fills, or narrows, the queue can
reach 200 ms once before the rate is found. Clients' traffic, and a busy partition that is still in a quiet journal, are not paced.

## The window stayed

We had expected to delete `AdaptiveTenantLimit`. But all journals share one log and one flush, which pacing doesn't see, and a busy partition is in a quiet journal until it moves. So hot journals have
a second window, whose limit follows the delays of *quiet* commits. Their own are mostly a wait for the link, and would close it for no gain. Its total is a quarter of a second's commits for the whole node. A bound for each journal was
written first, and dropped by argument: on a first-in, first-out link each journal's share follows its window, and its window its share, so a latecomer would never catch up.
The limit's target also used to fade while the window was fully open, which closed it every few seconds for nothing. It no longer does.

## The rules in 0.4.0

**Links.** Hot journals' entries go to each follower on a connection of their own, and so do copies for a replica that is catching up,
reads of old pieces and large transfers of metadata. That is not enough, because a full link is one queue for all connections, and TCP
keeps it full. So a node paces those connections to just under what the network carries (`peer.shaping`), and their
bytes wait in the node instead. Quiet journals' entries, all acknowledgements and the controller's messages are never paced.
If quiet journals' entries fill their connection, acknowledgements take the controller's instead.

Nobody tells a node how fast its links are. While it sends in bulk, it also sends small probes by the way that quiet writes go, and watches how much
longer they take than the quickest. It goes faster until a queue of 2 ms stands, lets that drain, and goes on a little slower. A queue on the way
to every node is at its own network card, and sets one rate that its connections share equally. A queue on the way to one node slows only what goes there.

Hot journals' connections ask Linux for CUBIC, its default, because BBR holds a connection back every 10 s and then sends a burst. Where that isn't allowed, they use what the machine has.

Pacing gives way where it can't help. If the probes are too noisy, as on a machine that is short of CPU, or if slowing down doesn't shorten the queue, TCP
alone sets the rate. A connection also always sends fast enough to clear its backlog in about a second.

## Paths that stall, or keep changing their rate

**Problem.** Six virtual machines fell up to 38 s behind at 300,000 messages a second, with two cores of each idle. Their traffic went through a tunnel's thread, and their hosts took 0.1 to 1.4 cores.
Counters patched into the nodes showed up to 18 MB waiting in one node's pacer, whose shared rate had been cut to 65 MB/s. Its peers were sending 160.

Hosts change too fast for whole runs to be compared. So a patched build switched designs by the clock, within one run. A phase inherits the last one's backlog, so read the rates as who falls behind and who catches up.

| offered 320,000; four turns of 15 s each | carried | quiet p99 of the median second, ms, on the median generator |
|---|--:|--:|
| As it was | 293,000 | 228 |
| No pacing | 327,000 | 154 |
| The hot journals' window never closes | 287,000 | 119 |
| Both | 347,000 | 171 |

So the pacer bound, and not the window. Its cuts were mostly for queues of 2 to 4 ms, where a commit took 20, and at rates from 58 to 266 MB/s within seconds.

**Options.** The model is `SendBudgetTest`'s, with a link of 250 MB/s. It stalls for a tenth of the time, in spells of 10 ms on average; or its rate changes every 50 ms, between 30 and 100%.

| | stalls, MB/s | changes, MB/s | otherwise |
|---|--:|--:|---|
| As it was | 97 | 95 | |
| No pacing | 222 | 160 | Queues of 250 ms and more on any full link |
| Believe a lower rate only when it is seen twice | 114 to 122 | 96 to 127 | Never follows a link that narrows |
| Ignore a queue that is draining by itself | 167 | 94 | |
| The same, with a pause but no cut | 174 | 94 | On the machines, no gain could be seen |
| And regrow fast up to a recent rate | 190 | 96 | Fails a narrow link if the memory is 2 s |
| Tolerate a third of the longest recent stall | 145 | 95 | Takes its own queue for a stall. On the machines, no gain could be seen |
| Tolerate 20 ms always | | | On the machines, 9 to 24 KB waited, against up to 2,400. It would cost 18 ms on every full link |
| Double the tolerance, up to 20 ms, when a queue shows at another rate than the last; halve it otherwise | 103 | 102 | |
| **That, and ignore a draining queue** | **173** | **102** | A steady link keeps its 2.5 ms |

**The choice on the machines,** at 330,000 offered, in four turns of 30 s each:

| | before | now |
|---|--:|--:|
| Carried | 322,000 | 337,000 |
| Waiting in all six pacers, MB | 25 | 3.4 |
| Cuts | 450 | 58 |
| Quiet p99 of the median second, ms, on the median generator | 116 | 131 |

**The price.** In the model, beside unpaced bursts that fill 30% of a narrow link, the queue's p99 rises from 5 to 8 ms to about 25. Hot journals then get 0.55 to 0.58 of the link, up from 0.44 to 0.52.
A link whose rate keeps changing is still used to only two thirds, since the rate regrows slowly after each cut.
