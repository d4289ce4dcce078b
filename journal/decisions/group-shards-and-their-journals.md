# Group shards and their journals
<!-- index: Clients, groups and tenants | 1,021 shards that cost nothing until used, and a group journal for each node that the cluster has at its first group -->

Groups lay in 61 shards over 30 journals, so only 30 nodes could coordinate them.

## How many journals

| Option | Verdict |
|---|---|
| Move shards to new journals as nodes join | Not built. Offsets' ages are in their journal's own time, and transactions' state lies in the journal too. 1,021 shards leave room to do it later. |
| 255 journals from the start | Not built. Three nodes would have four times their journals. |
| Two for each node at the first group | Built first. In `JournalPoolTest`, a leader among 30 nodes had 7 followers after a rebuild, where 6 are allowed. It is the `1` in `PoolLayout.of`. |
| **One for each node, and at least `group.journals.min`** | Chosen. Clusters of up to 30 nodes are as before. One that starts small and grows past 30 must say so beforehand. |

## What seventeen times the shards would have cost

| Cost | Cure |
|---|---|
| Loading every empty shard at each election | The first request opens it, within its own turn, so nothing is refused. |
| A visit to every shard for each request, to look for a deleted tenant | Only a refusal looks. |
| A task and a confirmation for each shard in a listing | Listings go by journal, and skip shards without the tenant. |
| The library's buffer of 32 KiB for each shard, which it lets grow to 1 MiB | 8 KiB, and no growth is kept. |
| Each loaded shard looks up each changed topic, ahead of requests | 64 topics a turn. The total work is still higher. |

## Failover

`bin/failover --event kill --groups 100000`. Shards were read at the pace of backlogs, which is lowest just after a failover. On three nodes and six busy cores,
loading took 2.8 to 3.8 s with that pace, and 0.8 to 2.0 s without it.

On a 32-core virtual machine, with 30,000 tenants, 20,000 commits and as many look-ups a second, and two kills:

| | loading after a kill | longest wait of a commit |
|---|---|---|
| Three nodes, 27be2b82 | not logged | 25.6 s |
| Three nodes | 0.5 to 0.7 s | 21.0 s |
| Thirty nodes | 1.7 s | The run didn't end in time. |

Those waits settle nothing. The generator reported itself as the bottleneck, its waits include its own backlog, and the machine's cores waited for
their host from 0.4 to 0.9 times as long as they ran. A storm of retries was suspected, but [the generator's shared connections](../experiments/queues-transactions-and-groups-timed.md#groups) explain the waits better.
