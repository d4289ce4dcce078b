# Calls between nodes that take effect once
<!-- index: Clients, groups and tenants | numbered sends, receives that can be withdrawn under any leader, and room booked on links -->

**Problem.** The node that an SQS client asks calls the queue's leader, over links that may lose any message. It repeated a call after 4 s of silence,
or 0.3 s after a move, under a new id. Independent tests showed what that does: [twins](../bugs/queues/an-sqs-send-was-stored-three-times.md),
[messages hidden from everybody](../bugs/queues/sqs-hid-messages-that-nobody-got.md), [a poll that sleeps](../bugs/queues/a-long-poll-slept-through-a-message.md) and
[a refusal that was untrue](../bugs/queues/a-refused-release-took-effect.md). All are one mistake: silence was taken to mean that nothing had happened.

Unless a figure is given, an option was judged by reading and by counterexample, and wasn't built.

## Sends

| option | verdict |
|---|---|
| Wait for the old leader while its epoch lasts | Mends moves only. A failover still makes twins |
| Keep the call's id, and have the leader remember it | The memory dies with the leader |
| A producer id for each node and queue, with sequences | Small and large sends use different lanes and overtake each other, and a send that is given up leaves a gap. It needs all of a Kafka producer's going back |
| One pool of ids for all of a node's queues | No memory for each queue, but an id's epochs show one tenant how much the others send, and a quiet queue gets a row for nearly every message |
| **Ids that stay with their queue. Each has one batch under way, and each batch begins a new epoch at sequence 0** | Chosen. There is no order and no gap. It needs no new format, so 0.4.0's leaders recognise the repeats too |

A queue costs a producer's row for each node that sends to it, times the sends that this node has had under way at once. A node remembers 32,768 ids, and forgets the least recently used.

## Receives

| option | verdict |
|---|---|
| The leader gives back a reply that its link refused | Misses a connection that breaks, and a failover |
| Send the same reply again | The leader must read or keep the messages, and a slow link gets more to carry |
| Offer first, and hide on the asker's word | A further round trip for every receive, and after a failover "delivered n times" doesn't say to whom |
| Give each hidden range its receive's id | 41 bytes for a message in flight instead of 33, so a fifth fewer fit |
| Remember the last 4,096 receives, or the last minute's | Forgets just when a node has long been cut off |
| **The update that hides messages says for which call. The asker withdraws a call that it gives up** | Chosen |

Each receive says which of its node's calls to that queue is the oldest that is still open, and that ends the earlier records. So there are about as many as there are receives under way, no message acknowledges
a reply, and no timer forgets one. An empty queue has none.

**Telling slow from lost.** Withdrawing after 4 s of silence would never succeed on a link whose replies take 5 s. So the asker sends the same receive again each 1.5 s. A leader that has replied says so *on the reply's lane*,
behind the reply. If that arrives first, the reply is lost. If it overtakes after all, the messages are only given back and asked for again.

**Refused or in doubt.** 0.4.0 has one answer for both. A refusal now names the process that did nothing. A plain flag was wrong: a node that has restarted would set it for the repeat of a receive that its last run had carried out.

## Full links

The plan was one window at the asker for all tenants' bytes. But the asker only guesses a reply's size, and starts from 1 MiB. A window of 16 MiB would allow 16 receives at once, which is 80 a second with flushes of 200 ms,
and a few stuck queues would stop every tenant. So the *leader*, which knows the size, books room on its link before it hides anything (`LinkRoom`), and tenants take turns. Large sends book room in the same way.
A receive that must wait is read twice.

## Wakes

Asking again every few seconds, or before answering "empty", would multiply the cost of idle queues: 30,000 of them take about 0.2 cores of each of three nodes at one request in 20 s.
The leader repeats its wake instead, each second until that node asks. That costs nothing while a queue is empty, and needs no new message.

## On real nodes

Four nodes on four shared cores, one run each. Six senders and eight workers asked one node and never retried. The timeout was an hour.

| faults | build | confirmed | stored twice | reached nobody | 503s |
|---|---|--:|--:|--:|--:|
| Nine moves, and three kills, pauses and stops of the leader | 0.4.0 | 16,614 | 3 | 1 | 0 |
| | This | 21,471 | 0 | 0 | 0 |
| Three clean stops of the asked node, with flushes of 0.5 s | 0.4.0 | 1,523 | 0 | 18 | 0 |
| | This | 1,600 | 0 | 0 | 31 |
| The other three nodes upgraded from 0.4.0 in turn, each while it led | Both | 9,614 | 0 | 0 | 10 |

Speed wasn't measured. `SqsOnceTest` passed on 200 seeds, after two mistakes in its own rig had been mended: a link's limit that outlasted the faults, and a request to move that looked its leader up too late.

## What is left

- If the *asked* node dies, nobody knows whether its client got the messages, so they stay hidden.
- A visibility timeout that ends before the withdrawal lets the message come again, or die, with that delivery counted. Preventing that would make each delivery wait for the last one's confirmation. It wasn't tried.
- A change of visibility in doubt gets 503 unless its repeat succeeds. Recording its call in the journal would cost every release an entry's worth of state.
- Before cluster version 4 there are no withdrawals. A receive that meets silence gets 503, and is not repeated.

## Wrong guesses

- The first version repeated each receive at its very first tick, since the calls' clock ticks before the queues'. Two older tests that count replies showed it.
- Remembering a tenant's row, to tell whether its rights had changed, misses an ACL that came and went between two requests. The catalog's own notices are used.
- Tenants without a row still went by any tenant's last change, which looked safe and cheap. Without logins that is every tenant, and a test on real nodes still failed.
- A 503 was taken to end a change that is in doubt. [It can still arrive](../bugs/queues/a-confirmed-purge-ran-again.md), so changes need a permit.

## The other callers

| caller | repeated under | a second copy, or a dropped answer |
|---|---|---|
| Transactions' markers and enlistments | The same id, then a new one | Each names its decision or its producer's epoch, and is small |
| Share groups' fetches and acknowledgements | | Cross no link: the client asks the leader |
| Orders for queues | The same id | Tickets order them. A redrive has none, so a late copy may revive messages that have been parked again, which only delivers them once more |
| Commands to the controller | The same id | The controller remembers them, down to the caller's oldest open one |
| Trims, usage, quotas, listings | Either | State a position or a total, or change nothing. Readers of archived usage allow for repeats |
| Reads of sealed pieces | The same id | Change nothing, and a window bounds their bytes |
| Dead letters | A new id, and by the next leader | [Were written twice](../bugs/queues/a-dead-letter-was-written-twice.md) |
