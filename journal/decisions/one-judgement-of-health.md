# One judgement of a node's health
<!-- index: The controller | nodes measure, one table compares them, and the verdict is in the node's row -->

**Problem.** Nine triggers in five classes ended a leadership. Each was added for one bug, and all that they could tell the controller was one boolean.
Eight known waits were missing or conflicting verdicts: a lossy leader looked busy, the lead went back to a node that had just resigned, and nothing
looked at reads, certificates, event loops or the front door.

**Chosen.** [Health](../../docs/operate/health.md) has the rules. The condition is a field of the node's row, so the paths that already served maintenance do the
acting: leaders step aside, and in-sync sets leave the node out.

| old trigger | now |
|---|---|
| Followers silent; followers that miss entries; followers lost in turn | Reported as stalled links. The controller sees both ends, and blames the node that has more |
| A handoff that only a follower could get; old pieces lost on the way | Deleted, with their two messages. Large probes show the same |
| A search too slow | Deleted. The trial read shows it |
| The last two steps of `SlowNodeDetector`, and the emptying of a slow node's journals | Deleted. A node outside the in-sync sets holds nobody up, so no quiet tenant need move |
| The leader's own lag | Kept at first, and [deleted when overload set it off](../bugs/producers/overload-moves-a-leader.md) |
| The leader's own full disk; an entry that can't be applied | Kept. They concern one journal, and must work when a third are demoted already |

## Options, and wrong guesses

- **Judging against the median** demoted one of three equally slow disks among six nodes, since the three idle ones read nothing. It is now the value
  that two thirds are within. Writes are compared in pairs, over the same entry.
- **Letting a sick leader drain** took 10.3 s in `LossyLinksTest`, where each hop to it takes 0.6 s. Having it resign as soon as it heard took 10.3 s too.
  The controller now deposes it in the commit that demotes it, and its successor settles the writes in flight.
- **Load.** In `SlowNodeTest`'s model, a partition too heavy for any node got its nodes demoted. So slowness is excused if it came with more load than the
  node had borne. Counting only logged bytes failed, since a follower that becomes leader logs no more. A threshold of 1.5 failed at a rise of 1.4, so it is 1.25.
  The model raises load by a factor on all nodes' business, and we made its logged bytes rise with that. Without it, nodes of half speed were demoted, and
  their neighbours overloaded for a while.
- **Probes on the replication lane** would see what commits see, but on a path that loses large packets they would block the small writes that still work.
  They have a connection of their own. At 10% loss the probes alone showed a fault in two of five seconds, and the timed writes in all five.
- **Neighbours' handshakes** at the advertised address were not built. A node knows its own certificate, and whether the door checks it.
- **Ticks or time.** A controller that runs in slices gets few ticks, so the table reviews by elapsed time. Stalls are still counted in the witness's ticks,
  so that its own pause accuses nobody.
- **Two faults found by seed 90417**, which passed all the same. Leaders' rates are per tick, so a straggler's load seemed to rise and excused it: its demotion took 75 s. Nodes now
  report bytes. And a node that had restarted three seconds before, and was still dialling, was twice called `broken_links`. It now has six seconds, unless it leads.
- **Fragile writers.** Demotion took their hot journals from a node that they alone may have filled, which `FragileTenantsTest` forbids. The load rule didn't prevent it even when their
  load doubled. So `slow_writes` leaves those journals where they are.

## Measured

Five nodes on six shared cores, 5,000 partitions, 15,000 messages a second, data in memory: `bin/failover --event sick-disk --event sick-links`, before the load rule took its final form.

| fault | until demoted | last second with a quiet p99 over 50 ms |
|---|---|---|
| Each flush takes 100 ms | 4.0 and 3.9 s | 4 and 5 s |
| 10% of peers' packets lost | 3.2 and 2.8 s | 4 and 6 s |

**It is more code, not less.** About 500 lines of the product went and 1,250 came.

Ten minutes of 400,000 messages a second offered to the same five nodes, of which they took 150,000, demoted nobody and moved no leader (`--event calm --watch 600`). In-sync sets changed 32 times.

## Folding in the second detector

`SlowNodeDetector` took hot load off nodes that were only somewhat late. It is now `Lateness`, which shares the table's readings and its memory of the load that a node has borne.
That memory also replaced the list of heavy partitions that had been tried elsewhere, since on the next node the lateness comes with the load. The fold deleted 180 lines more than it added.
**Health still has about 640 lines more than at 27be2b82.** The probes, vitals and conditions, which look at things that nothing looked at before, are over half of that.

- Without any excuse for a node that carries over 1.25 shares, the neighbours of demoted nodes were relieved too. Excusing it while the load was new excused a narrow link for ever. It now gets four times as long.
- Demotion used to bring the second step, which gave the node's hot journals new preferred leaders. Evening them out on its return left a neighbour leading only journals that a straggler followed, and so no load at all.
- When five stragglers are demoted under steady load, the model's balancer makes 8 more moves in the next 500 s, against 1 if they are only relieved. We didn't find out why. The test of that case doesn't limit moves.

## Counting the code

Six commits built the judgement and removed the old rules: 3bf1e8c7, 7ec9f8e5, 93a6c8b7, 81a18033, 30d51dbe and 0c65f774. By `git show --numstat`, over `src/main/java` of the core, Kafka, node and command-line modules,
they add 1,682 lines and delete 1,039, comments and imports included. That is 643 more, so the goal of less health code was missed.

## Fencing in 0.4.0

If most nodes fall silent together, each may be silent three times as long, until 0.6 s after most have answered.

A node that answers, but has gone 4 s without metadata that the controller has, is fenced too, until that reaches it. One that
only follows is given 10 s.

The fault may be in the controller's own links, since the quorum has another port. So when it misses two nodes, or one for 3 s, it asks the other voters
whom they reach (`RollCall`), and hands over to one that reaches more. If it can't even ask, it lets the next voter try (`ReachCheck`):
after 0.8 s if it has just lost every other node, of three or more, and otherwise after 3 s.

## The rules in 0.4.0

Nodes only measure. Each sends a frame of 2 KB, and now and then 10 KB, to the next two running nodes and back, twice a second
(`NeighbourProbes`). Leaders time all three replicas over the same entries. The results go with each answer to the controller's
ping (`Vitals`), and `HealthTable` compares them once a second.

- **Far worse** means four times what the others take, plus a margin and the cluster's longest unloaded round trip. The margin is 15 ms for
  probes and writes, 50 ms for reads, and 200 ms for the age of a flush. It is five times that in a process's first 30 s.
- **It must last.** A verdict takes four seconds of clear signs, or more of weak ones. `broken_links` takes only the stall itself:
  2 s without a probe's answer, or 1.2 s without a follower's. So does a flush that hangs.
- **Shared trouble demotes nobody.** General overload changes no leader, and nor do certificates that expire together.
- **Nor does a tenant's load.** A node that turns slow under a quarter more load than it carried while well is only
  saturated. What it sends to consumers counts as load.
- **A full link is no fault.** A connection is full while bytes wait in it and at least 128 KiB a second get through, by the kernel's count (`SendBacklog`).
  No silence on it counts, and its leader refuses no write for that. Both its nodes are excused for being slow, unless they carry clearly less than most nodes do, or under a quarter of what they did.
  A link is also full if the node sends clients a mebibyte a second or more, and both that and its probes meet a queue in the network (`ReplyQueueWatch`).
  Such traffic can crowd other connections out, so a stall must then last 3.5 s longer, and its leaders wait 8 s before they refuse writes.
- **Nor is a shortage of CPU.** Each node reports how long its engine has lately waited for a core, and twice that much delay is excused.
  After a wait of half a second, it may be silent for twice as long in the next 30 s. That doesn't hold in a process's first 30 s.
- **A frozen process is.** When its ticks are late, a node measures the time for which it could neither run nor wait for a core, as on a host that swaps or stalls (`FreezeMeter`).
  If that stays above 20%, it is demoted within seconds, whatever its load.
- **A third of the nodes at most** are demoted, the worst first. A disk that hangs is demoted even beyond that.
- **A node returns** after 5 s without signs. That doubles with each relapse within a minute, up to 320 s. A restart clears the condition.

The condition is in the node's row, so the next controller knows it.

### What leaders decide themselves

A leader doesn't wait for a verdict to drop a member that alone has held up commits for 1.2 s, or has a full disk. That changes no leader.
Time in which its links to all its followers are full doesn't count.
It never resigns for being slow, since overload makes each replica the slowest in turn. It resigns if its own disk alone is full, and once from a journal whose entries it can't apply.
