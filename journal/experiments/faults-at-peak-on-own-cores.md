# Faults at peak, on nodes with cores of their own
<!-- index: Measurements | restarts, sick nodes, a lost zone, a surge and a long return at 65% of the sustained rate, and what binds each -->

**Question.** [Load control](../../docs/internals/load-control.md) had been timed only on a starved machine. What do faults cost when each node has its cores?

**Method.** `bin/failover peak` on 18 cores of a 32-core AMD EPYC virtual machine, whose other cores were busy. Six nodes had two cores each, so they ran without the optimising compiler. The generator had four, and added loads had two.
There were 2,000 tenants with TLS and their own connections, unless a row says otherwise. A second is bad if the quiet p99 is over 50 ms, or the hot one over 1 s. Every message of every run below was verified.

The cluster held 290,000 messages a second for 10 s, with a quiet p99 of 41 ms. That stands in for a search, and 65% of it is 190,000. There the calm p99 was about 20 ms, and 1 of 87 calm seconds was bad.
The first two runs were at 130,000, which is only 45%. Builds are c453586f or a little later, some with logging patched in and no class archive. Stops marked † were [in turns](../decisions/a-stop-in-turns.md). **Each figure is one trial.**

| step | rate | bad seconds | longest wait, s | quiet p99, ms: median second; worst | bad seconds afterwards |
|---|--:|---|--:|---|---|
| `roll` | 130,000 | 17 of 140 | 1.3 | 29; 811 | 0 |
| `roll`, shared connections † | 190,000 | 12 of 139 | 0.34 | 24; 139 | 0 |
| Four single restarts, two of them † | 190,000 | 1 or 2 at each stop | 0.23 to 1.3 | | 2, 6, 3, 2 |
| `kill:6:10` | 130,000 | 1 of 10 | 0.92 | 19; 602 | 1 of 27 |
| The same on shared connections, 5 s after a surge | 190,000 | 2 of 10 | 0.49 | 16; 291 | 6 of 27 |
| `empty:3` | 130,000 | 1 of 6 | 0.89 | 22; 643 | 3 of 28 |
| `freeze:5:10` | 130,000 | 5 of 10 | 3.5 | 38; 3,129 | 0 of 19 |
| `zone:c:10` | 130,000 | 8 of 10 | 6.6 | 750; 6,193 | 1 of 25 |
| `zone:c:9` | 190,000 | 9 of 9 | 6.7 | 1,450; 6,095 | 3 of 24 |
| `storm:6000`, all in after 17.5 s | 130,000 | 3 of 18 | 0.22 | 28; 111 | 0 |
| `surge:400000:20`; 507,000 were carried | 130,000 | 18 of 24 | 0.27 | 57; 104 | 0 |
| `surge:580000:20`, shared connections; 597,000 were carried | 190,000 | 22 of 22 | 2.0 | 256; 803 | 2 of 6 |
| Flushes of 100 ms for 10 s | 130,000 | 11 of 11 | 4.0 | 426; 668 | 1 of 18 |
| The same, twice, before the fix below | 190,000 | 8 and 6 of 10 | 4.1, 3.7 | 420; 942 | 0 and 2 |
| `half-cpu:2:25` | 130,000 | 15 of 25 | 0.93 | 57; 157 | 0 |
| `half-cpu:2:15` | 190,000 | 15 of 15 | 3.1 | 133; 1,073 | 3 of 10 |
| Half the CPU for 84 s, after those two slow disks, with niceness half of the time | 190,000 | 66 of 84 | 2.9 | 66; 594 | 1 of 5 |

## What binds

- **A return.** Most bad seconds come while the node copies, and some as quiet journals go home.
- **A lost zone.** Its journals had new leaders within 1.9 s. The waits fit a client that times out on its leader, and then again as it asks the zone's other node. A front door would answer for both; that wasn't run.
- **A slow disk.** Every commit that it shares waits until it is demoted. That took four to seven seconds, and [now takes four](../bugs/controller/a-full-link-excused-a-slow-disk.md).
- **A storm.** Logins took a tenth of a core on each node. So the 17.5 s are probably those of the clients, which shared two cores.
- **A surge.** Neither cut a share. In the larger, nodes used 1.7 to 1.9 of their two cores. The cluster was never judged full, and 26 partitions were moved to relieve nodes.

## Half the CPU

The first cut came after 8 and 10 s, and at 130,000 not at all. The node then stayed at 50% for 78 s, since its delay was about 1.7 times its peers', which counts as neither late nor on time.
It had its full share again within 10 s of the fault's end.

| tried | result |
|---|---|
| A node counts as late from 1.3 times, instead of 1.75 | Five cuts, down to 12%, and 54 of 55 seconds were bad. The node was the active controller too, and still used 0.75 to 0.97 of its one core. Its zone's other node used 1.4 to 1.6 of two |
| [Nicer threads](../decisions/what-the-slowest-writes-wait-for.md#a-core-for-the-engine) on two cores, switched on and off in one run | The median second's quiet p99 was 58 ms against 90, over 28 s each. When calm, it was 18 against 21 |

**A wrong guess** was that the cut was too shallow. What remains on such a node is quiet tenants' work, and shedding hot partitions doesn't touch that. It would have to give up its quiet journals too.

Niceness isn't in the product. A node can't tell two cores of its own from a share of two in a local cluster, where it would only make way for other programs.

## A long return

Three nodes of four cores, each sent 150 MB/s, with one on a real disk that other programs used too. It was away for 90 s, and so missed 13.5 GB. That is half of [the planned test](../decisions/a-gentle-return.md#not-measured), which needed more memory and time than there was.

```
bin/failover peak --nodes 3 --node-cores 4 --tenants 3000 --hot-tenants 6 --rate 150000 --retention 100s --warmup 30 --patience 125 --on-disk DIR --steps calm:5,kill:3:90
```

| | bad seconds | longest wait, s | quiet p99, ms: median second; worst |
|---|---|--:|---|
| Calm | 0 of 5 | 0.02 | 4; 6 |
| While it was away | 12 of 90 | 1.2 | 8; 1,004 |
| Until it was in sync after 74 s, and led its journals after 86 | 19 of 86 | 0.86 | 35; 188 |

Copying outran the producers, and the node led nothing meanwhile. Its share was cut twice as it copied. Two of the bad seconds in its absence were the kill's, and we didn't trace the other ten.

**The other two nodes ran a marking cycle nearly every second while they were copied from,** and hardly any before. `Frames.expectedBytes` didn't count a `SomeBatches`.
So each reply of 1 MiB was encoded in an array that doubled up to 2 MiB, which G1 treats as old at once.

It now does. On starved cores, at a fifth of the rate, the sources then allocated no such array in 12 s instead of 298, and 0.1 GB in large pieces instead of 2.1.
What that does to delays hasn't been timed. The node was home after 26 s without it and not after 30 s with it, but those runs' cores were too few to tell.
