# Fragile writers keep their node
<!-- index: Moving partitions -->

**How it showed.** With no fault and default settings, kafkajs lost and duplicated messages that it had reported as sent: 31 of 38 tenants were harmed, against none of 12 on Kafka.
Its retry [goes wrong when a leader changes](../bugs/producers/kafkajs-drops-a-partition-from-its-retry.md), and producers without idempotence [reorder](../bugs/producers/moves-reorder-plain-producers.md).
Both had been put down as unfixable, since no answer prevents them. But Kafka changes leaders only when a node stops, and Quire did so whenever a partition turned hot.

**Decision.** A move within one node refuses no write. So a topic with such a writer still leaves its quiet journal, but only for one of the same leader's.
[The rules](../../docs/internals/placement.md#pinned-topics) are in the manual.

| option | verdict |
|---|---|
| Keep every partition's leader | Tried first: it harmed none of 62 tenants in 252 moves. But it costs everybody the last column below |
| Refuse a whole request when one partition has moved | It turns some of kafkajs's duplicates into losses |
| Move while the writer isn't connected | No safer: its stale metadata does the harm |
| Keep the mark in the journal's state, and hand it on with each move | A topic spans journals, and the controller chooses the targets. It would have to ask each journal, and idempotent kafkajs can't be told from its stored batches |
| **Keep the mark in the topic's row** | Built. It is there at once for the policy, and survives failovers and moves with no further code. It costs one or two catalog changes for each topic, ever |

A topic that nobody has written to is not taken for unknown. No producer has its leaders cached for a retry, and growth would otherwise leave every unused topic behind.
`RetryGate` stays, since librdkafka still meets operators' moves and those of topics that opt in.

**What it costs.** From the controller's real policy and meters over modelled nodes (`ModelCluster`): 30 nodes, 3,000 tenants of 5 partitions, and 60 of them hot, drawn at
random. Each figure is the busiest node's led bytes ÷ the mean after 90 s, as the mean of five seeds and their range.

| hot tenants that are fragile | none | a quarter | half | all |
|---|---|---|---|---|
| Zipf 0.3 | 1.07 (1.06–1.09) | 1.33 (1.12–1.64) | 2.05 (1.49–2.77) | **3.03** (2.29–4.90) |
| Zipf 0.75, where the hottest partition alone is 2.27 | 2.27 | 2.42 (2.27–2.67) | 2.74 (2.27–3.53) | **3.83** (2.69–7.00) |
| Zipf 1, where it is 4.78 | 4.78 | 4.89 | 4.89 | **6.00** (5.04–9.48) |
| Bytes held in replicas, at Zipf 0.3 | 1.06 | 1.10 | 1.14 | 1.40 |

So if every hot tenant is fragile, the busiest node leads 1.3 to 2.8 times what it otherwise would, and a cluster that is limited by that node carries as much less.
A small topic is born on one node, so 60 tenants fall on 30 nodes like 60 dice. Choosing followers keeps the disks far more even than the leaders.

After growth, the busiest node's led partitions ÷ the mean, with one seed:

| tenants that are fragile | none | a quarter | half | all |
|---|---|---|---|---|
| 20 nodes become 30 | 1.02 | 1.03 | 1.03 | 1.50 |
| 3 become 30 | 1.03 | 2.54 | 5.12 | 9.96 |

The remedies are an operator's move, the topic's opt-in, and idempotence. Spreading partitions at birth would help, but the writer is unknown then, and it would cost every quiet tenant
more connections, so it wasn't tried.

**Wrong guesses.**

- *Changing only followers is harmless.* Dropping the old replica begins a new epoch, and the leader refused all that it had appended, which then committed and was sent again.
  It now carries those writes into the new epoch. Without that, [mending zones](../bugs/replication/two-copies-in-one-zone.md) would have duplicated messages.
- *The other tenants make room by themselves.* Rehoming took nothing from a journal below the mean, so a node whose other journals were pinned stayed at 1.31 times the mean. It now does.
- *A slow node is a fault, so it may hand over.* A node that can't shed its pinned load is the likeliest to be called slow. It keeps those journals unless it is late without bulk traffic.

**Tests.** `bin/faults housekeeping` takes eight default producers through heating, overload, growth and cooling. On the release before, kafkajs lost 32 messages, duplicated 69 and
reordered 52, and librdkafka reordered 526 in the overload. Now there is none of either. `FragileWriterTest` and `FragileTenantsTest` have the single rules.
