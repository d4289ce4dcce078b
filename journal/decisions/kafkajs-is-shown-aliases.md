# kafkajs is shown aliases of new leaders
<!-- index: Clients, groups and tenants | how a retry is kept from leaving out a partition, with no guess about the connection -->

**The problem.** For the length of a `send`, kafkajs remembers which broker *objects* have answered. Its retry regroups the messages by leader, and skips those objects. So a failed partition is lost if its new leader's object has answered,
and a stored one is repeated if its object is new. 0.4.0 renamed all brokers on connections that had written, and [that lost messages too](../bugs/producers/the-renaming-undid-itself.md).

Four facts in the library's source decide what can work.

1. It asks for metadata over any open connection, or over a new one. Such a request is the same from a producer, a consumer, an admin client, and some other clients that are set to Kafka 2.0.
2. It disconnects a broker that is replaced or no longer listed. A login that is under way then fails for good, which ends a consumer.
3. All ids that are spelt like its bootstrap address become one object, which sends only the last id's partitions, and reports success.
4. If that object's connection is closed in good order under a request, a random other broker becomes the bootstrap address. After a reset it doesn't.

## The options

| option | verdict |
|---|---|
| An id for each journal, for good, at the true address ([patch](kafkajs-is-shown-aliases-ids.patch)) | Built. By fact 3 it lost messages at once: 211 in a run with one move, from four of seven keyed producers |
| The same, with every host always respelt | Not built. It has no bootstrap trap, but a machine that can't use the spelling would never work, and every admin client would always see aliases |
| One leader for everything, which forwards | Not built. It is the only one that would also save messages without keys. But by fact 1 consumers and look-alikes get the same answer, so the node would have to relay fetches, look-ups and idempotent and transactional writes. And a producer's first answer can't be told from theirs, so a `send` may span nodes anyway |
| The renaming, on every connection that isn't a member's ([patch](kafkajs-is-shown-aliases-renaming.patch)) | Built, but its run wasn't finished. By reading, it still repeats whole `send`s, and has consumers replace their brokers (fact 2) |
| The renaming, with producers remembered by address and client id | Not built. The node that is asked may never have been written to, and a process's consumer has the same address and id |
| **An alias beside the nodes, only for partitions that have lately changed their node** | Chosen |

## What was chosen

- An alias is a further broker, so no node is replaced, and consumers can be given the same answer (facts 1 and 2). Partitions that stay keep their objects, and aren't repeated.
- An alias stands for one journal, or one partition that has just moved, and is listed at all its replicas. So it neither goes nor changes when the leader changes again.
- Each alias has a spelling to itself (fact 3). A name of L letters has 2^L − 1, so with few letters journals share an alias, whose rack then changes when one joins.
- A kafkajs producer's connections end with a reset, also at a kill, so that a shared alias doesn't become the bootstrap address (fact 4).
- An alias is used for 6 minutes, and listed for 12. If it went at once, the `send`s that wait for it would fail, and their retry would skip the node itself.
- A node that has just started doesn't know when leaders changed, and so counts every change as recent.
- Where a host has no other spelling, a connection that has written gets that node with another rack.

While a cluster is half 0.4.0, a refresh gets whichever answer its node gives, so 0.4.0's losses can occur until the last node is upgraded. Nothing is stored or sent between nodes.

## A client that can't reach the aliases

At first, a connection that asked for the same aliases for 3 s on end was taken to be unable to reach them, and got the nodes. That guess was wrong for any producer that refreshes often, and [lost messages with no fault](../bugs/producers/the-aliases-came-and-went.md).

| option | verdict |
|---|---|
| Count only asks that are very close together | Not built. Overlapping `send`s and a short `metadataMaxAge` ask just as fast, and a retry backs off to seconds |
| Never fall back for an address and client id that has reached an alias | Not built. Only the node that it reached knows, and kafkajs asks any node. A healthy client that doesn't use the changed partitions reaches none |
| Count only asks that follow a refusal | Not built. A client that can't connect is never refused |
| **No fallback** | Chosen. Any fallback is decided by one node or connection, so the answers differ, and that is what loses messages |

The cost is that such a client gets errors for the changed partitions for 6 minutes, where 0.4.0 served it. Its own `socketFactory` can undo the spelling, which keeps the protection too. Other clients that are set to Kafka 2.0 need a later version set.

## What was looked at again, and left

These were weighed by reading the library and by counterexample. None was built.

| problem | option | verdict |
|---|---|---|
| Messages without keys | After a change, show all of the topic's partitions at new brokers | Each retry deals the messages out afresh. One that comes before the change is known, and gives none to the failed node, succeeds without those that it gave to nodes that have answered. It would also have every keyed `send` repeated whole |
| | New brokers in every answer | That saves them, but each refresh then breaks all open `send`s and logins, whose retries refresh again |
| A move within a node changes the alias | Keep showing the first journal's alias while both journals have one leader | If the two then fail over to the same node in turn, the partition joins an alias that may have answered. That trades a repeat for a loss |
| A host with no other spelling is marked only on connections that have written | Mark it on all | A consumer that is logging in would end, by fact 2 |

## Figures

`KafkajsFaultsTest` runs eight kinds of default producer and a consumer against three nodes. Each `send` has 12 messages, for a topic of 12 partitions. Kills, clean stops and moves take turns.
Each row is one run, on four cores that two or three clusters shared. Repeats of producers without idempotence include the usual ones of a kill.

| build | nodes go by | faults | confirmed | lost | repeated: awaited | awaited, idempotent | transactional | overlapping, idempotent | the consumer |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| 0.4.0 | addresses | 12 | 560,424 | 44 | 280 | 147 | 141 | 12,830 | not checked |
| Aliases at the leader only | addresses | 12 | 444,588 | 0 | 5 | 1 | 4 | 210 | went on |
| | `n1` to `n3` | 12 | 468,756 | 0 | 201 | 123 | 97 | 987 | went on |
| | `n1` to `n3` | 34 | 1,203,600 | 0 | 495 | 290 | 259 | 2,137 | went on |
| | a door, with TLS | 12 | 390,840 | 0 | 10 | 5 | 7 | 12,317 | went on |
| | a door, with TLS | 34 | 1,031,760 | 0 | 15 | 19 | 29 | 22,030 | **ended** |
| Aliases at every replica | `n1` to `n3` | 34 | 1,190,304 | 0 | 554 | 333 | 248 | 31,695 | went on |
| | a door, with TLS | 34 | 1,028,172 | 0 | 21 | 9 | 18 | 21,117 | went on |
| | addresses | 34 | 1,140,180 | 0 | 11 | 0 | 32 | 77 | went on |

- **The first aliases were listed only at the leader.** One went when its journal returned to its preferred node, while the consumer was logging in there, and that ended the consumer. So they are now listed at every replica.
  For the same reason, after any node's start all nodes list what that one uses.
- **Idempotent producers still repeat.** With a spelling for each journal, an awaited one repeats under one message for each fault. It probably takes a journal that confirms, and then changes its leader before the retry; they weren't traced.
- **The overlapping idempotent producer** sends to each broker one request at a time. Wherever it repeats over 10,000, it also had failed sends, and in the one run that was looked at it had fallen 200 `send`s behind on the starved cores. 0.4.0 did the same.
- The run of the renaming on every connection was stopped unfinished, for want of cores, so it has no figures. Nor was the reset's own effect measured, nor a cluster that is half 0.4.0.

## What it costs

- For 6 minutes after a change, a client has a connection for each changed journal that it uses, instead of for each node. A transaction takes more requests, and asks random brokers for its coordinator, so it connects to the replicas' aliases too.
- Where journals share an alias, it is replaced, and so a consumer that is logging in there can end. 0.4.0 didn't do that.
- A consumer restarts its fetchers when the list of brokers changes, which can take one long poll.
- An admin client that has only asked about named topics [sees the aliases](../../docs/reference/known-issues.md#kafkajss-admin-client-can-be-shown-aliases). It sets `allowAutoTopicCreation` to false, but so do many producers, and no loss outranks a true leader's id.
- 0.4.0 went on renaming for as long as a connection was older than the change, which covered a long `metadataMaxAge`. Here that would make aliases come and go for every default producer, so it was dropped.
