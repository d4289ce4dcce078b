# Consumers that filled a link changed its node's leaders
<!-- index: Replication and health | only links between nodes were watched, so a load that crept up looked like illness -->

**Found by** the author of [the first fix for full links](a-full-link-demotes-a-healthy-node.md), from reading, and then shown on three real nodes.
Consumers were added one at a time, up to sixty, to a leader with a card of 100 Mbit/s. Thirty plain librdkafka producers wrote meanwhile.

**Cause.** Slowness was excused only by a load well above what the node had borne, and a new controller knew of none. Each step of the fix showed the next cause:

| build | result, in one run each | next step |
|---|---|---|
| Before | The node was "late", and handed over five hot journals | Watch the replies to clients. Lateness on a full link sheds only partitions, and so does lateness that an earlier controller judged |
| With that | Past forty consumers, the card dropped so much that connections between nodes stalled for seconds. `broken_links`, and 5,353 messages misplaced | On such a link, a stall must last 3.5 s longer |
| Stalls excused | No change of leader, but 1,584 misplaced: leaders refused writes in doubt after 2.3 s | They wait 8 s, if they hear the controller and all members are running |
| All three | No change of leader, and none of 102,690 misplaced | |

**How a full link is seen.** Each event loop keeps the connections that had its last 2 MiB. If their median round trip is 10 ms above their shortest, and the node's probes are late too, the queue is at its own link.

| option | verdict |
|---|---|
| Bytes that stand in clients' sockets, as for peers | A consumer that is slow to read has those too |
| Excuse any node that carries more than most | A sick node with a hot partition would never be demoted |
| Excuse stalls for as long as the queue is seen | Delayed acknowledgements can look like a queue, and a broken link must still be found within 10 s |
| Pace the replies, so that nothing is dropped | The cure for the slowness too, but a feature of its own. Not built |

A full link no longer excuses `slow_reads` or `stalled_disk`, which it can't cause.

**Measured** on three nodes that shared two cores, one run each:

| case | result |
|---|---|
| Producers fill one card for ten minutes | No change of leader; none of 359,608 messages misplaced |
| Six busy loops on each core for ten minutes | The same, of 310,770 |
| Sixty consumers fill a card while each controller's port is cut in turn | The same, of 50,730. So was it before the fix; only the simulator showed that case |
| A node runs a third of the time | Demoted after 4.4 s |
| A node loses 10% of its packets, under 12 MB a second | Demoted after 7.7 s |
| The same under 1.2 MB a second | Not within 30 s, before the fix or after. On four cores, after 11.4 s: its writes took only 30 to 60 ms, which waits for a core can explain |

**Cost.** One field of `Vitals`. Three times a second, the kernel is asked about up to eight connections of each busy loop. A broken link is found 3.5 s later on a node that has lately seen such a queue.

**Left.** A network that drops instead of queueing isn't seen to be full.

**Tests.** `SaturationTest`, `FragileTenantsTest.aNodeThatIsLateOnAFullLink…`, `ReplyQueueWatchTest`.
