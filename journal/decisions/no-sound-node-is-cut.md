# No sound node is cut, and a starved one is relieved at once
<!-- index: The controller | half a node's CPU costs 10 to 19 bad seconds of 60 instead of 54; what each of the balancer's loops gains -->

**Problem.** The balancer of 0.4.0 erred both ways. It cut sound nodes for [a longer path](../bugs/controller/a-longer-path-cuts-a-sound-node.md) or [one slow link](../bugs/controller/one-slow-link-cuts-a-sound-node.md), and its moves [used up partitions' pieces](../bugs/controller/cuts-use-up-a-partitions-pieces.md).
But when one node of six really had half its CPU, 51 to 54 seconds of 60 missed the limits. [Load control](../../docs/internals/load-control.md#lateness) has the rules that were chosen.

## What the bad seconds wait for

Six nodes of two cores, 190,000 messages a second, and half of node 6's cores taken in short bursts. Other work ran on the machine's other cores, and each figure is of one run.
All the bad seconds were the quiet p99's. Hot reads stayed under their limit of 1 s, at 635 ms in the worst second.

| node 6 | calm | half its CPU | and a share of 50% | 25% | 5% |
|---|--:|--:|--:|--:|--:|
| Cores used, of 2 and then of 1 | 1.29 | 0.90 | 0.90 | 0.85 | 0.63 |
| Its engine ran; waited for a core | 0.44; 0.12 | 0.28; 0.69 | 0.32; 0.62 | 0.31; 0.58 | 0.27; 0.43 |
| Its clients' threads did | 0.43; 0.10 | 0.28; 0.65 | 0.28; 0.60 | 0.27; 0.53 | 0.22; 0.40 |
| A quiet entry's mean delay there, ms | 6 | 17 to 38 | 6 to 15 | 5 to 18 | 5 to 10 |
| Its delay as a follower over its peers' | 1.0 | 1.5 to 3.5 | 1.0 to 1.9 | 1.0 to 2.1 | 1.0 to 1.1 |
| Bad seconds of 16, with the share held there | | 16 | 10 | 5 | 0 |

Writes wait for a core on that node, which holds half of all journals. It uses two thirds of its one core with no hot load at all, so halving its share does little.
0.4.0 cut it to 47% after 13 s, and to 30% after 26 s. Its mean delay was then under 1.75 times its peers', so it stayed there, with a p99 of 55 ms.

## Options for relieving it

| option | bad seconds of 60 | |
|---|--:|---|
| 0.4.0 | 54 | |
| Rests of 1 or 2 ms between the node's turns | | No gain at any share: 16, 15, 8 and 6 bad seconds of 16, against the table's. A starved thread's turns are long already |
| Cut to a quarter once the engine waits twice as long as its peers', and 10 points more | 35 | The machine was disturbed, so peers waited 40% of the time. The cut came after 8 s, and the share was given back while the node was still starved |
| **Once it waits 20 points more, and the node is 1.2 times as late as its peers** | **10, and 19 on a busier machine** | In the first, cut to 24% after 3 s, to 9% after 8 s, and to 5% after 15 s. It had 100% again 20 s after it healed |
| Leave it out of the quiet journals' in-sync sets | Not tried | Commits would wait for fewer copies |

The planner also moves a saturated node's partitions in the same second as the cut, which saves 2 s.

**The aim of 5 is missed.** Five of the ten, and six of the nineteen, came before the second cut had taken effect. The rest were scattered, and mostly of 50 to 80 ms, on a node that had little but its quiet journals left.
With one core to a node and 70,000 a second, relief came as soon, but 22 seconds of 25 were bad: half a core can't carry the quiet tenants, whose p99 was 38 ms when calm. Only handing over quiet journals would help there.

**Wrong guesses about the evidence.**
- The longest wait in a tick, which nodes already reported, overlaps too much: 15 to 75 ms when calm, and 45 to 130 when starved. The mean doesn't: 10 to 25% on an undisturbed machine, against 40 to 70.
- A wait alone would also cut the leader of a very hot partition, or a node whose compiler is busy. Those use more CPU than their peers, and a starved node doesn't. So nodes report both.
- Counting what other programs take of the node's cores would count programs that only use idle time. It wasn't built.
- Requiring *most* leaders to find a follower late spared one whose hot lanes were all slow, since half its leaders sent it only quiet entries. Two are enough.

## What each loop gains

**In the model,** with one rule off at a time. Two faults: 16 seeds, and the mean seconds in which some partition is 1 s behind. Overload: threefold for 30 s, on 6 seeds.
The last two are 900 s with one lastingly weak node, on 3 seeds: one has half the speed, and the other is quick with up to 0.7 of a share, and falls out of its sets with more.

| off | two faults: behind; moves | overload: moves | half the speed: moves | falls out: moves; seconds over its limit | |
|---|--:|--:|--:|--:|---|
| Nothing | 24; 100 | 2 | 0 | 51; 24 | |
| All cuts for lateness | 28; 86, and 12 runs didn't recover | 2 | 0 | 0; 900 | Stays |
| Every share but full and half | 26; 93 | 2 | 14 | 0; 900 | Half is too much for such nodes. Stays |
| The doubling pause | 24; 100 | 2 | 0 | 507; 276 | Stays |
| Rising more slowly near the aim | 22; 103 | 2 | 68 | 48; 24 | Stays |
| "All nodes are full" | 23; 102 | 8 | 0 | 51; 24 | Stays: without it, thirty nodes that take turns at being slow pass partitions round |
| Small steps after a relapse, and stepping back | 24; 101 | 2 | 0 | 50; 24 | Stay: without stepping back, five stragglers of thirty made 22 moves where 5 are allowed |
| `Demand` | 23; 99 | 2 | 0 | 50; 24 | **Deleted** |
| Slowing a rise that the load hasn't followed | 24; 100 | 2 | 0 | 51; 24 | **Deleted** |
| A quick return to the last failed trial's figure | 24; 100 | 2 | 0 | 51; 24 | Deleted, and then restored: see below |
| Remembering many relapses for longer | 24; 100 | 2 | 0 | 51; 24 | **Deleted** |
| *All four deleted* | 27; 103 | 2 | 0 | 55; 29 | |

So the deletions together cost about a tenth. After a change of controller, five stragglers of thirty made 3, 1, 11, 0, 28, 2, 4 and 0 moves in eight runs, where 0.4.0's rules made 6 at most in six. In the two high ones, a node was still climbing.
None of these runs gives a weak node a passing fault, which is what the quick return is for. Without it, half a minute of lateness left such a node at 5% for 35 minutes, where it had had 31%. So a review restored the rule, with its test.
Of the parts of "all nodes are full", the followers' queues and the excuse for faults in a surge each fail a test when off. The two seconds of filling fail none, but no model has a second's blip.

In a third of the weak node's runs, the model calls all nodes full and never relieves it. Its neighbours there count as busy with a backlog that only it holds up, which real ones don't. Requiring two witnesses didn't end that, and missed two of the model's overloads. That case hasn't been looked for on real nodes.

**In the simulator,** one follower of three has a fault for 60 s. A cell has the writes that took over 100 ms, the changes of the in-sync set, and the time with two copies.

| off | its lane is 0.4 s slow | it pauses for 1.4 s in every 5 | its link is capped below the load, half the time | |
|---|---|---|---|---|
| Nothing | 3%; 1; 96% | 12%; 11; 72% | 27%; 1; 59% | |
| Dropping a follower | 7%; 1; 92% | 26%; 0; 0% | 60%; 0; 0% | Stays |
| `JoinGate`'s hold | 3%; 1; 96% | 26%; 24; 11% | 27%; 1; 59% | Stays |
| Joining while outrun | The same as nothing | | | Stays: a follower on a full link never rejoins without it |
| `JoinGate`'s second of trial | The same as nothing | | | Stays, unproven: it is for cold code, which the simulator lacks |

**On real nodes,** six of one core each, with all the deletions and once each. No node was cut through a threefold surge, a kill, a freeze or 3,000 logins at once. The surge wasn't called full, and some 70 partitions moved in it, the added ones among them.
With the way into one node capped at 80 Mbit/s, 0.4.0's rules and these both cut it twice, after 8 and 14 s, and then demoted it. It had its share back 6 or 7 s after the cap was lifted, and no other node was cut.

**On thirty virtual machines,** at 750,000 a second with no fault, six nodes were cut in two and a half minutes. None counted as starved: time that the host takes isn't a wait for a core.
Three were those whose hosts took most, 0.46 to 1.45 of four cores, against a median of 0.19. Two of these stayed late with under a tenth of a share, and the worst kept the cluster DEGRADED.
**The other three may have been sound.** Their hosts took 0.19 to 0.31, and each had its share back within 30 s. Their delays weren't logged, so why they were late isn't known. Five of the six were in one rack.

Demotion wasn't switched off. It and `NodeCapacity` now double their waits through one class, `Relapses`. `Penalties` counts time that has passed rather than time done well, and stays apart.

**Named times** in membership and balance went from 48 to 45, far short of half. Eighteen of them judge faults rather than load.

**The quick return came back,** since [a review](../experiments/review-of-tests-changed-with-load-control.md) showed what its deletion cost. Returning to a relapse's first cut overloaded a far weaker node again, and failed `SlowNodeTest`. So it returns only to a share that it has been on time with.
