# Only known clients' partitions change node
<!-- index: Moving partitions | a list of those that cope replaces the list of those that don't; a look-up pins too -->

**How it showed.** An independent test ran `@platformatic/kafka` 2.12.1 with no fault. Balancing reordered its idempotent producer, stalled another for 62 s and then 120 s, and made its consumer throw.
Kafka harmed none of them, since it changes no leader unasked.

**Cause.** [Pinning](fragile-writers-keep-their-node.md) listed the clients that were known to be harmed: first kafkajs, then Sarama. Any other idempotent producer was presumed to cope, and consumers weren't considered.

**Decision.** The list is of those that cope: Java's client, librdkafka under its own or a binding's name, and `quire bench`. Each has a case in `MovingPartitionsTest`. Any other pins the topic, with the mark that 0.3.0 already has, so no format changes.

| when an unknown client pins | verdict |
|---|---|
| At its first write or read | Not enough. It has its leaders by then, and a move in between refuses its first request, which is all that the stall takes |
| **Also when it asks for a topic by name, and the answer waits for the catalog** | Built. A route and a pin are both commits of the controller, so a leader that is read after the pin is final. It costs one commit in a topic's life, and the first such request waits for it |
| Also when it lists all topics | Every monitoring tool would pin the whole cluster |
| For a while, in the controller's memory | A new controller would forget it, and no timer says when a silent client's metadata has gone |

So "recent" means "ever". Expiry would need each pinned topic's row to be written again and again, and would end in a guess. `leader.moves.enable=true` is the way back.

**Every way in which a partition changes node with no fault.**

| route | what stops it |
|---|---|
| It turns hot, relieves a node, goes home, or is rehomed after growth | The controller's check at the commit, and the leader's veto |
| Its journal is handed over, from a late node or to even out counts | The journal isn't chosen. But the handover waits for its turn, so one that is pinned meanwhile is now called off (`ElectiveHandovers`) |
| Its leader's replica goes to a new node | The same. The copy can take minutes |
| A node has replaced one that was lost or decommissioned, or is back from a long absence | Nothing. It would otherwise lead nothing for good, and leaders have changed already for that cause |

**What it costs.** From `ModelCluster`, the controller's real policy over modelled nodes: 30 nodes and 3,000 tenants of 5 partitions, of which 60 drawn at random are hot. Each figure is the busiest node's led
bytes ÷ the mean after 90 s, as the mean of five seeds and their range. At Zipf 0.75 the hottest partition alone is 2.27.

| a topic is born on | Zipf | all clients known | half | none |
|---|---|---|---|---|
| **one node, as built** | 0.3 | 1.07 (1.06–1.09) | 1.96 (1.44–3.00) | 3.03 (2.29–4.90) |
| | 0.75 | 2.27 | 3.19 (2.27–5.57) | 3.83 (2.69–7.00) |
| two nodes | 0.3 | 1.07 (1.06–1.08) | 1.44 (1.20–1.71) | 2.18 (1.96–2.41) |
| | 0.75 | 2.27 | 2.62 (2.27–2.99) | 2.97 (2.62–3.29) |
| five nodes | 0.3 | 1.07 (1.06–1.08) | 1.14 (1.07–1.34) | 1.61 (1.41–1.86) |
| | 0.75 | 2.27 | 2.53 (2.36–2.88) | 3.47 (2.68–4.10) |

Spreading small topics would halve the worst case. But it multiplies the connections of the 98% of tenants that stay quiet, and having few [about halved their wait](../experiments/figures-for-moving-partitions.md#summary).
It also makes each `send` span nodes, which is where kafkajs and Platformatic go wrong at a restart. So small topics stay together, and placement changed where it costs them nothing:

- A topic of over 8 partitions goes to more leaders, and to each equally. By arithmetic, the busiest of three nodes had 1.5 shares of a topic of 12 or of 32 partitions, and now has 1.0 and 1.03.
- New partitions avoid a node that leads more than a share in pinned ones. That includes those that are added to the hot topic itself.
- A journal whose partitions were away in hot journals counted as empty, and so drew new topics to the hot node. It now counts them.

`quire status` names such a node and its topics. It is a warning and not a problem of health, or one busy kafkajs would hold up every script that waits for a healthy cluster.

**Wrong guess.** The first `ElectiveHandovers` compared the topology before and after planning, and found no change: a pending commit's topology is a live view. Its tests showed that.

**Left.**

- A client that only ever lists all topics, as Sarama does by default, pins at its first write or read. A move before that refuses its first request.
- A handover that a leader has already been asked for, or that an earlier controller chose, isn't called off.
- franz-go and kafka-python kept their order across moves in that test, but aren't on the list, since no test here runs them.

**Tests.** `FragileClientsTest`, `PinnedTopicsTest`, `FragileWriterTest.aPin…`, `FragileTenantsTest`, `BornTogetherTest`.

## How a client is recognised

Quire works round some clients' defects, so it must know which one it has. It goes by the name in a connection's ApiVersions request, and by the wire where that doesn't tell.

| client | known by |
|---|---|
| Java, Sarama | Its name. An older Sarama has none, and is known by its default client id or its producer epoch |
| librdkafka | Its name, or its binding's. With another `client.software.name`, as in ClickHouse, by its versions and its batches. It then has the same care for its order, but reads only from leaders, and [pins its topics](../../docs/use/clients.md#when-a-partition-moves) |
| kafkajs | Its versions and its batches. In transactions, one with its own `clientId` and `timeout: 10000` looks just like Sarama, and its retries are treated as on Kafka |

## The rules in 0.4.0

A topic is **pinned** for good once a fragile client has written to it, read it, or asked for its metadata by name. So is one whose writers are unknown: one from an older release
until its next write, or one whose leader failed before it could report. The controller records that in the topic's row (`TopicWriters`), which costs at most two changes of the catalog in a topic's life.

| a fragile client | who reports it |
|---|---|
| writes | The leader, and followers if it hasn't (`WriterReports`) |
| reads | The node that it reads from (`PinRequests`) |
| names the topic in a Metadata request | The node that it asks. The answer waits for the catalog, two seconds at most, so the leaders that it names stay |

Listing all topics pins none. Nor does a look-up by Java's client or librdkafka, which may yet write without idempotence. So a fragile producer may first write to a node that has passed the
partition on. That node [forwards](../../docs/internals/producers.md#forwarding) its writes.

| for a pinned topic | what happens |
|---|---|
| A partition turns hot, or is on a busy node | It goes to one of its own leader's hot journals, the one whose followers carry least. Other topics' partitions make room. |
| It has cooled | It goes home. If its home has another leader by then, it gets a new home on its present node. |
| The cluster has grown | Its tenant stays, and others move instead. |
| Its leader is late | It stays, and other topics' partitions leave. [Demotion](../../docs/operate/health.md) still applies. |
| Nodes lead unequal numbers of journals | Journals without pinned topics are handed over first. The others follow only if that isn't enough, after a long absence or a decommission, and never with a fixed number of `journals`. |

The source's leader vetoes a move that the controller chose before it had heard of the writer (`MoveRequests`), and a handover is called off if its journal is pinned while it waits (`ElectiveHandovers`). Three things override the pin: an operator's move,
a leader that is short of disk space, and the topic setting `leader.moves.enable=true`. A node that restarts still gets its journals back, which is a
second change of leader, as in Kafka. A node that joins after a decommission takes over some pinned journals, so add it before you retire the node that it replaces.

The price is that pinned load isn't spread over nodes. In a model of 30 nodes with 60 similar hot tenants, the busiest node leads 1.07 times the mean if none is pinned, 2.0 times with half, and 3.0 times with all.
[The journal](only-known-clients-are-moved.md) has the figures. `quire status` warns of a node whose pinned partitions alone give it 1.25 times its share of writes, and names their topics.
