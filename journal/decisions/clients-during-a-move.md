# Clients during a move
<!-- index: Moving partitions | writes waited 30 ms at a move, but a consumer with other partitions waited 530 -->

The aim was that a moving partition's writes stall for at most 100 ms with the Java client, and the limit was 500.

## How it was measured

Three nodes shared a 32-core machine with other work (load average 20 to 43), while `quire bench` sent 15,000 verified messages a
second to 2,000 other partitions. A stock Java producer with default settings sent about 1,000 numbered messages a second to one
partition, which `quire topic move` sent to the next node about once a second. For each move we took the longest time from `send`
to the acknowledgement, and to the consumer. That includes the producer's linger and the machine's own hiccups: the bench's partitions,
which nobody moved by hand, had a 99th percentile of 19 to 46 ms and worst stalls of 51 to 225 ms in the same runs. Each entry is one run of 20 to 30
moves, as the median and the worst in ms.

| Java client | write | read |
|---|---|---|
| Idempotent | 23, 138; 28, 88; 43, 129; 36, 124 | 33, 138; 32, 89; 49, 130; 42, 122 |
| Not idempotent | 29, 103; 34, 86; 34, 98 | 36, 138; 48, 164; 42, 98 |
| Idempotent, with TLS and SCRAM | 45, 162; 46, 156 | 50, 163; 54, 156 |
| Not idempotent, with TLS and SCRAM | 34, 120; 41, 116 | 48, 123; 49, 125 |
| Its consumer also has a quiet partition on every node: at first | 29, 114 | **531, 571** |
| The same, after the change below | 25, 42; 35, 121 | 33, 53; 40, 121 |

No acknowledged message was lost or written twice. The limit holds. The aim holds for most moves, but not for the worst.

## The consumer that waited for its own long poll

A Java consumer validates its position at a new leader with OffsetForLeaderEpoch. If it has a fetch parked there, that question
already cut the fetch short. But the consumer then sends its next fetch at once, before the answer and so without the partition, and that
one was parked for the whole 500 ms. It happened on moves between two journals of one node too, because the epoch rises there as well.

Now the fetch that follows such a question is never parked. That costs one empty reply for each question.

We considered serving a consumer whose epoch is one move behind, so that a move within a node would be invisible. We didn't, because a
stale epoch is fenced in Kafka, and the detour now costs under 10 ms at the median. We also considered cutting short the polls of a topic's other
partitions when one arrives, which might help clients that validate nothing. It would visit every partition of the topic at each move, so it wasn't built.

Between two journals of one node, in 15 moves on a quieter machine, no write was refused, none with `acks=0` was lost, and the worst write and
read took 22 and 26 ms. An earlier run seemed to show losses there, but journals' leaders had changed during it, so its moves had crossed nodes.

## What is left of the worst cases

Besides the machine's hiccups, up to three moves in a run gave the idempotent producer `OUT_OF_ORDER_SEQUENCE_NUMBER`, and so its 100 ms of back-off.
We believe that it had two batches at the old leader, read the first refusal, and sent that batch and a new one to the new leader before it read
the second. A producer that isn't idempotent had 26 to 84 of its messages reordered in each run, which fits. The new leader could hold the early batch until the
missing one had come behind it. We didn't build that, because a connection's requests are promised to take effect in the order sent.

## Other clients

librdkafka 2.0.2 and kafkajs 2.2.4 follow no hints. Their writes stalled for 300 to 380 ms, as at a handover, and librdkafka's reads for about
700 ms and at worst a second. With a move every 1.5 s, a kafkajs consumer of four partitions fell up to 19 s behind. With a move every 7 s it
waited 2.6 s at the median of four moves, and 313 ms with `maxWaitTimeInMs: 500` in place of its default of 5,000. So it waits for its own long polls.

With `acks=0`, each move to another node lost about 8 messages of 1,000 a second. The old leader can only close the connection, as
Kafka's does. Forwarding them to the new leader would not save those still on their way when it closes, and would reorder the rest.

## The rules in 0.4.0

Writes that arrive during a move wait instead of being refused (`WriteDispatcher`). A's node holds them until B's leader has
asked for the handoff, and then sends the client on with a hint. B's node holds them until the new piece is open. If one node
leads both journals, no write is refused at all. If a move between nodes is stuck, its writes are refused after 2.3 s, and from then on at once.

A new leader accepts any sequence number from a producer that it may have forgotten, or that may come from an earlier topic of the same name.
But it does so only when that producer [sends the batch again](../../docs/internals/producers.md), since the old leader may hold the one before.
For the same reason, it has librdkafka send its first batch again if that isn't idempotent (`RetryGate`). So does a leader that has just taken the journal over from a running node.
The retry counts only once the old leader says that it has answered the topic's librdkafka producers (`OldLeaders`). The new one waits up to 6 s for that, or 3 s if that node is demoted, and always 3 s if it was slow.

### What clients see

A move looks like a change of leader, with an epoch one higher. [clients.md](../../docs/use/clients.md#when-a-partition-moves) has the stalls.

- **The old leader** answers parked fetches with `NOT_LEADER_OR_FOLLOWER` and a hint. A fetch session that no longer names the
  partition, because it has nothing new to say of it, is told too.
- **The new leader** may be asked before it has the handoff. Fetches and look-ups then wait for up to 300 ms, and so does one that
  carries an epoch which the node has yet to hear of. After that they get a retriable error. They are never told "out of range".
- **A consumer that already fetches other partitions there** first asks where its last epoch ended. The fetch that follows that
  question is answered at once, so that the partition needn't wait for a long poll to end before it can be added.
- **If one node leads both journals**, producers notice nothing, and neither do consumers that send no epoch. The others get
  `FENCED_LEADER_EPOCH` once, with a hint that names the same node. Fetches and look-ups wait for such a move even if they wouldn't wait for messages,
  and are refused only if it is stuck for 2.5 s.
- `DescribeLogDirs` gives the size of all the pieces together, at the leader. It waits up to 300 ms for a partition that is arriving, and then leaves it out.

For other topics, and when an operator moves a partition, a client sees a change of leader, and needs no
settings. These are the longest waits for an acknowledgement, and from sending a message to reading it, around each move:

| client | write, median and worst | read, median and worst |
|---|---|---|
| Java | 23–43 ms, 138 ms | 32–49 ms, 164 ms |
| Java, with TLS and a login | 34–47 ms, 162 ms | 48–54 ms, 163 ms |
| librdkafka 2.0 | 340 ms, 357 ms | 710 ms, 1 s |
| kafkajs | 310 ms, 378 ms | 2.6 s, 4.7 s; or 310 ms and 340 ms with `maxWaitTimeInMs: 500` |

They were [measured](clients-during-a-move.md) on three nodes that shared a busy machine. The last two clients ignore the hint
that names the new leader, and wait out their own back-off. A kafkajs consumer also waits for its open long polls, of 5 s by default.

As at any change of leader in Kafka, two kinds of producer notice more. One that isn't idempotent, and has several requests in flight, may
write its retries after newer messages. librdkafka is [nearly always](../../docs/reference/known-issues.md#a-change-of-leader-can-reorder-a-producer-without-idempotence) spared that: it is refused until the old leader has answered it.
That takes two or three more pauses, or up to 6 s if that node is behind, and doesn't count against its `retries`. One with `acks=0` reads no refusal at all.
