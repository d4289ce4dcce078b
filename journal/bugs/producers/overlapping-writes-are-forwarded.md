# A change of leader reordered Java and kafkajs without idempotence
<!-- index: Producers | the old leader now forwards overlapping writes, wherever it is still running -->

**Found by** measurements of [clients during a move](../../decisions/clients-during-a-move.md). [An earlier fix](moves-reorder-plain-producers.md) covered only librdkafka.

**Cause.** These clients retry each refused batch by itself, and send newer ones meanwhile. No refusal makes them go back, so the batches must be stored in the order in which they reached the old leader.

| option | verdict |
|---|---|
| **Forward, and acknowledge** | Built, for an old leader that may keep clients. Nothing is refused, and the client leaves at its next refresh of metadata |
| **Forward, refuse, and answer the retry from a receipt** | Built, for Java and an old leader that must shed its clients. Its retry has the very same bytes |
| Receipts at every change | Clients would leave sooner. But a second change before the retry stores the batch twice, and moves can follow each other closely |
| Receipts for kafkajs | It partitions a `send` afresh for each retry, so a message without a key would be stored in two partitions. It also stamps new times, so a new message with the same content would pass for a retry |
| Close the connection at a quiet moment | There is none that a node can know of. Java then queues its unanswered batches in reverse |
| Forward for every client | One that awaits each answer is safe already, and should leave at once. librdkafka has its gate |

The new leader holds a connection's first write until the old one has answered what it has. That wait was there for `acks=0`, and had three faults. It was made for each partition in turn.
Two nodes that had exchanged partitions could wait for each other. And a partition that came back took new writes ahead of those still on their way.

**Measured** on three nodes, one run of each build. Java sent to six partitions every 3 ms, and kafkajs to three every 10 ms without awaiting. There were two of each, which refreshed their metadata every 5 minutes and every 4 s.
These are the places where a partition's messages stepped back. No message failed, was lost or was stored twice.

| event | Java before | after | kafkajs before | after |
|---|--:|--:|--:|--:|
| Twelve moves by an operator | 38 | 0 | 163 | 0 |
| A restarted node takes its journals back | 0 | 0 | 11 | 0 |
| Maintenance, and its end | 24 | 0 | 75 | 55 |
| SIGTERM | 21 | 0 | 38 | 23 |
| A node that keeps freezing is demoted | 15 | 0 | 66 | 120 |

A first version had two steps back for Java in the moves. We inferred that a connection which had stayed at a node was made to wait when its partition came back, and so passed for one that had been to the new leaders. Such a connection no longer waits.

**Two regressions,** which an independent test of the change found.

1. A round was given up after 3 s. A burst on a full link therefore stored 68 of 600 messages twice, with no fault. A round now has its request's timeout, for as long as the link is full or the new leader answers that it has the round in hand.
   A plain long timeout would have stalled the client for 30 s whenever a question was lost (`FrontEndCallTest.aPatientQuestion…`).
2. Amid an upgrade, writes with `acks=0` were gathered for 2.5 s for a leader of 0.2.0, which declines them, and then all lost. Nothing is forwarded now until the cluster is finalised (`ForwardedWriteTest.nothingIsGathered…`).

**Cost.** For up to five minutes after a change, such a producer's writes take a second hop, at 1 MiB for each round trip, and depend on both nodes.
A new connection's first write to a partition that has just arrived waits about 30 ms. With `retries=0`, Java is told `NOT_LEADER_OR_FOLLOWER` of a batch that is stored, as it can be at any failover.

**A second change of leader.** Only the node that stored a batch has its receipt, so a retry that went to a third leader was stored again. An independent reading found it.
The old leader now acknowledges a batch whose partition has moved on during the round (`OverlappingWriteTest.aBatchIsAcknowledgedIf…`). That leaves the moment between its refusal and the retry, which Java sends at once.

**Left.** kafkajs at a stop, in maintenance, and at a demotion that isn't for the disk. Any client at a failure. A producer whose requests overlap for the first time just after a refusal.
One that refreshes its metadata while its forwarded writes are over 6 s behind.

**Tests.** `OverlappingWriteTest`, `WriteReceiptsTest`, `ForwardedWriteTest.aNodeThatIsDemotedForItsDisk…`.

## The rules in 0.4.0

- **A client that finds the new leader** has its first write to each partition held, until the old leader has answered all that it was sent (`ForwarderWaits`).
  A connection waits for 2 s at most in any 10, or for 6.5 s if a node has forwarded to the topic in the last minute.
- **A node that clients should leave** must refuse them. It forwards Java's batches first, and the new leader keeps their offsets for two minutes (`WriteReceipts`), so the retries may come in any order.
  If the leader changes again before the retry, the batch is stored twice. kafkajs gets no receipts, since its retry may go to another partition.
- **A round waits** for up to its request's timeout, or a minute, while it crosses a full link or the new leader says that it is at work on it (`FrontEndCalls`).
  If it fails, or there is no such sign for 3 s, the waiting writes are refused, and the client looks for the leader itself.

| producer | the old leader is healthy, or demoted for its disk | it is stopping, in maintenance, or demoted for another reason |
|---|---|---|
| Java without idempotence, once its requests have overlapped | Forwarded and acknowledged, until the client next refreshes its metadata | Stored in order, and then refused. The retry is answered with the stored offset |
| kafkajs without idempotence, once its `send`s have overlapped | The same | Refused, so they may be reordered |
| Any with `acks=0` | The same | The connection closes, and what was sent until the client sees that is lost |

A leader that fails, or can't reach its successor, forwards nothing.
