# What moving partitions bought, and what it still misses
<!-- index: Measurements | balance, delay at the target and a full link, with the runs that missed -->

All runs had 150,000 partitions, 1 KB messages and Zipf 0.3, on virtual machines whose hosts took up to 1.8 of four cores, and took
thirteen machines away altogether within 80 minutes. The builds were 6fcd7f43 ("early") and 27e10402 ("late"), against 858d45d ("old").

## Balance

`bin/placement`, with 30 nodes on four eight-core machines and the load on a fifth. One such group sustained 47,880 msgs/s. The searches on the
other two were cut short while holding 66,458 and 35,282. All were given 50,000, which is above 70% of any of those. One run each.

| scenario | build | busiest node ÷ mean: sent, written | other figures | quiet or group journals that changed leader |
|---|---|---|---|---|
| Ten journals | early | **1.66, 1.92** | All had left in 7.7 s | **107** |
| Ten journals | late | 1.07, 1.06 | 6.4 s. One leader a tenant, ten minutes later | **30** |
| The same with 22 GB retained | late | 1.07, 1.13 | 3.0 s. No bytes copied | 0 |
| New tenants every 30 s, for 30 minutes | early | 1.24, 1.16 | At most 4 pieces. Only the 3,600 hot tenants moved | 0 |
| The same 130 tenants | early | 1.16, 1.12 | At most 9 pieces. Only those 130 moved | 0 |
| From 3 nodes to 30 | early | 1.13, 1.06 | Led partitions 1.01 after three minutes. No bytes copied | not counted |

Every message was verified, and no tenant that was never hot moved, except in growth. Settled tenants had one leader each in every run that waited.

- In the first row, one machine's nodes acknowledged in 18 to 29 ms against the others' 6, and were relieved as slow nodes. That is uneven on
  purpose, but it shouldn't have cost quiet journals their leaders while hot traffic could explain it. See [whose-lateness-is-it](../decisions/whose-lateness-is-it.md).
- The 30 in the second row came eight minutes after the load had ended, when three nodes of one machine were silent together for over 1.5 s.
- An earlier run with history lost a machine, and so eight nodes at once. It ended with writes unacknowledged, and gave no figures.
- The time to leave is for the last of 300 partitions, from the start of a load generator. The aim of 2 s is missed: a partition must be hot for
  1.5 s before it counts. Only the run with warm nodes came near.
- The longest write in these runs waited 0.24 to 2.1 s, while hundreds of partitions moved at once on crowded machines. We didn't find out how much of that was the moves.

## Thirty four-core machines at 1,500,000 msgs/s

Twenty-four more made the load, with `--own-connections`. The new build had 60,000 connections and the old 300,000. Each run ramped up for
60 s, held the rate for 15, and was measured for 45. The figures are medians over the load machines. A lost load machine takes its part of the rate with it.

| pair | nodes; load machines | quiet ack p50, ms: new | old | ratio | p99: new | old |
|---|---|---|---|---|---|---|
| Early, without a ramp | 30; 24 | 41 | 68 (five load machines) | 0.61 | 214 | 371 |
| Loops never resting | 30; 24 | 40 | 79 | 0.50 | 266 | 505 |
| Late, 1 | 30; 23 | 46 | 71 | **0.65** | 247 | 457 |
| Late, 2 | 29; 23 | 28 | 71 | 0.40 | 127 | 346 |
| Late, 3 | 29; 22 or 23 | 23 | 58 | 0.39 | 135 | 278 |
| Late, 4 | 30; 21 to 23 | 31 | 51 | **0.62** | 164 | 293 |

In late pair 1 the new build's nodes started late, so its first journals were made for 28 of them. No message was lost, repeated or changed, but in that pair
201,239 of the old build's expired unread. The floor, a bare relay, gave 21.5 ms and 144 ms on these machines, read 98.5% of its rate, and had a hot p99 of 5.8 s. So these
machines are at their limit at this rate, and the aim of 0.3 is about the floor itself. In the first three pairs neither build kept up with its hot tenants.

**Without a ramp** both builds began with a backlog that lasted for the whole run, since cold processes took only about half of the rate. That is why `quire bench` has `--ramp`.

**Slow nodes.** At the limit, relieving a slow node overloads others. In one run nine nodes were relieved within 75 s, the rest led 60 MB/s each rather than 50, and the
cluster acknowledged 1,350,000 msgs/s. The nodes concerned were being robbed of 0.3 to 1.1 cores, so they were slow. Whether relief helps at all there is open.

**Controls on hot journals**, switched every ten seconds within one run, two rounds each. The differences are about as large as the noise, but none favours the controls.

| | quiet ack p50, ms | p99 | acknowledged, thousands a second |
|---|---|---|---|
| As built | 41, 40 | 246, 167 | 1,463, 1,401 |
| No pacing | 38, 37 | 201, 188 | 1,444, 1,424 |
| Hot window fixed at its largest | 38, 37 | 174, 195 | 1,478, 1,438 |
| Both | 35, 35 | 114, 144 | 1,496, 1,466 |

**Width**, one run each, with loops never resting. Four followers gave a p50 of 40 ms at 1,350,000 msgs/s. Any number gave 39 ms at 1,200,000, and two gave 33 ms at
1,210,000. Four stays, since it carried most; these runs can't rank them on delay. [the-pool-of-journals](../decisions/the-pool-of-journals.md) has the rebuild times, from a model.

## A full link

Six four-core machines, 10 ms round trips, one flooding partition, at 92e288ee. Four pairs of 30 s at each cap, as in [pacing-bulk-bytes](../decisions/pacing-bulk-bytes.md).

| cap, Mbit/s | calm p99, ms | beside the flood | ratio | share of the link |
|---|---|---|---|---|
| 200 | 22, 21, 22, 28 | 27, 30, 23, 25 | 1.25, 1.46, 1.02, 0.89 | 0.88 to 0.93 |
| 1,000 | 34, 24, 25, 24 | 29, 38, 38, 31 | 0.84, **1.61, 1.53**, 1.30 | 0.90 to 0.95 |

## Safety

- Schedules 1 to 100,000 passed at 45b18416, and again at 27e10402. Schedule 624 had failed before that: [sealing-and-continuing](../decisions/sealing-and-continuing.md).
- The differential test ran an unbroken hour at f895adf: 401,987 requests, 142,589 moves and no difference.
- Six separate machines at 27e10402 had eleven power cuts, which drop unflushed writes, during 400 s of `bin/faults record --thorough`. There were 636,026 acknowledged
  writes, 2,772 moves and 14,133 reads of old pieces, and one partition moved 903 times. Every promise was kept.

## Summary

These figures are for 30 nodes and 150,000 partitions. `bin/placement clump`, `churn` and `growth` repeat the first four rows.
[The journal](figures-for-moving-partitions.md) has every run, including those on machines that were slow.

| | busiest node ÷ the mean, in bytes sent | |
|---|---|---|
| All 300 hot partitions start in ten journals | 1.07, a minute later | They leave in 3 to 8 s, and nothing is copied. |
| New tenants are hot every 30 s | 1.24 | Each tenant is back on one leader within ten minutes of cooling. |
| The same 130 tenants take those turns | 1.16 | No partition has more than 9 pieces after half an hour. |
| Three nodes become thirty | 1.13 | Partitions are evenly led after three minutes. |

A quiet tenant now needs two connections rather than ten. On four-core virtual machines at their limit, with every tenant on its own connections,
that takes the median quiet acknowledgement from between 50 and 80 ms to between 23 and 46.
