# Stalls with two replicas, or with little CPU
<!-- index: Reviews and checks | two old reports of long stalls, made again on one machine -->

## A journal that is down to two replicas loses one

One of three nodes missed a partition's writes, and came back just as another was killed. All shared two cores, and there was one run of each.

| it had missed | until a write was acknowledged |
|---|--:|
| 500 MB | 6.1 s |
| 3,000 MB | 11.5 s |

A write needs two copies, and a replica counts only once it has the journal's local messages. Such a copy already ignores the limit on catching up, so the wait is that of the copying.
To let the replica count before it has them would make it electable without acknowledged messages, and we didn't build that. Moving the partitions away needs a commit in the stopped journal.

What could be done was to make two replicas rarer. Neither [a full link at the leader](../bugs/replication/a-full-link-dropped-followers.md) nor [a stall of most nodes](../bugs/controller/stragglers-after-a-stall-are-fenced.md) leads there any more.

## A frozen node on a starved machine

In [a run of thirty nodes](operations-on-thirty-nodes.md#a-failed-run-of-frozen-and-sick-nodes), clients hadn't caught up 120 s after a freeze. We ran twelve cold nodes on three cores, at 10,000 messages a second (`bin/failover --event pause`).

| freeze | until its journals committed | longest wait |
|---|--:|--:|
| The first | 5.6 s | 70.8 s |
| The second | 3.0 s | 4.5 s |
| The third | 2.7 s | 3.9 s |

The long wait began before the freeze. By then 120,000 messages were waiting from the warm-up, and the oldest had waited at least 12 s. That figure rose by a second each second, the same before the freeze as after it.
So the load was more than the cold nodes could carry, as the old run's was suspected to be. Nothing was lost, repeated or reordered, but 19,648 messages expired before they were read, so the run failed its verification.

Default librdkafka's 11.5 to 14.3 s behind a front door, at a load average of over 100, wasn't made again.
