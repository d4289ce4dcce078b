# A hand-back outran the old leader's refusals
<!-- index: Producers | the new leader now asks the old one whether it has answered librdkafka -->

**How it showed.** In a recorded run at 32deb982, on an overloaded machine, 24 messages of a default librdkafka 2.0.2 producer were reordered just after a healed node got its journals back.

**Cause.** Two runs of twelve messages were sent again 1.0 and 1.7 s after the new leader began to serve. The second run was refused only after later messages had been acknowledged.
A connection's answers come in order, so that refusal came from the old leader. It was healthy, and `RetryGate` took a healthy node to have refused everything by the time that its successor serves.

But a handover drains only the log. On the client's connection, a batch can lie unread behind a Metadata request, and a refusal unsent behind another partition's flush.
Twelve messages were 250 ms' worth, so they were probably those between two of the client's Metadata requests. The client kept no log that would show it.

**A wrong guess** was that restoring preferred leaders should have spared fragile writers. It is meant not to, or a rolling restart would leave the last node none of their journals.
So no balancing was at fault, and every change between running nodes had the same race.

**Fix.** At a connection's first batch, the client has stopped sending to the old leader. The new one then asks it (`OldLeaders`), and refuses until it replies.
The old leader replies once each librdkafka connection that has written to the topic has been read to its end, and all that was read is answered (`GatedWriters`, `RequestBacklog`).
A takeover also stays recent until a second after the old leader has answered all such connections, since only an answer sends a client on.

| option | verdict |
|---|---|
| Give every takeover the 3 s that a slow node's has | It would stall librdkafka for 3 s at each restart, and still be a guess |
| Close the old leader's connections | Their writes to other partitions would be stored twice |
| Ask once for each takeover | Not enough: clients go on sending to the old leader until they hear of the new one |
| Wait without a limit | Writes must resume within 10 s, and a throttled producer's connection is never read to its end |
| **Ask at the first batch, and wait up to 6 s, or 3 s for a demoted node** | Built. It usually costs one more of the client's pauses. The slow node's 3 s stay, since no recorded run has been made without them |

Twelve default producers each sent a message every 10 ms, to 24 partitions on three nodes that shared four busy cores. Nodes went into maintenance and back. There was one run of each build.

| phase | steps back before | after | longest write before | after |
|---|---|---|---|---|
| One healthy node | 1 | 0 | 1.9 s | 0.9 s |
| Three times, a node that runs 20 ms in each 420 while it hands over | 26 | 0 | 3.2 s | 4.0 s |
| SIGTERM | 0 | 0 | 0.5 s | 0.6 s |

**Still open.**

- The old leader can outlast the limit. Nor does it wait for a connection whose very first batch for the topic is still unread, or was refused.
- The new leader's own refusals can wait behind another partition's flush. If one is held and an earlier one isn't, the retry opens the gate too soon. To refuse that retry too would leave another
  refusal held, without end on a steadily slow connection. A cure must pause all of the connection's partitions together. A scripted client shows this, and no real one is known to have.
- A client that first comes after the takeover has ceased to be recent, or after the partition has moved on within the node, meets no gate.

**Tests.** `HandBackOrderTest`, two of whose cases are expected to fail, and `RecentTakeoversTest`.
