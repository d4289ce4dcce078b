# kafkajs dropped a partition from its own retry
<!-- index: Producers | after a change of leader its producers are shown new brokers, which turns the loss into a repeat -->

The renaming has since given way to [aliases](../../decisions/kafkajs-is-shown-aliases.md).

**How it showed.** One `send` has messages for partition 0 on node A and partition 1 on node B. B confirms, and A fails. Partition 0 is now led by B. The `send` succeeds, and partition 0's messages are nowhere.
It was found by a tester of real clients. A later review measured 184 of 101,640 messages lost in a rolling restart, and 87 of 113,064 on Kafka.

**Cause.** For the length of a `send`, kafkajs remembers which broker objects have answered, and not which partitions. Its retry regroups the messages by leader, and skips those brokers.
If A is dead, all that Quire can still answer is the Metadata request before the retry.

| that answer | verdict |
|---|---|
| Names no leader, or A | Stops the partition for that client until A is back |
| Names B under a second id | Any two partitions may meet on a node, so each would need an id, and a connection |
| Gives every broker another rack and spelling, whoever asks | Built first, as the review's design had it ([the patch](kafkajs-drops-a-partition-from-its-retry.patch)). Nothing was lost, but see below |
| **The same, only on a producer's connection, and only after a change of leader** | Chosen (`BrokerRenaming`). kafkajs makes new objects, and sends everything again |

It was once rejected because it repeats messages. But the loss came with repeats too.

**Why the first design lost.** Replacing a broker ends its sockets, even one that is in its handshake. A consumer opens connections to all its leaders while it refreshes. With TLS and a login, one of two consumers stopped for good
with "SASL authentication failed", and the other crashed twice and read nothing for 52 s. On 0.3.0 their longest gap was 3.3 s. So a connection must show that it is a producer's, by a write or a step of a transaction.

**Four more traps.**

- kafkajs never replaces the broker that is spelt like its bootstrap address. A name is so given in other capitals, and an IPv4 address in its IPv6 form. Node.js accepts that form under TLS only if the certificate has it, so development
  certificates now do. A trailing dot passes its check of the certificate, but doesn't resolve.
- A refresh goes over any open connection, and one that has never written gets the true names. Such a connection is closed once it has been idle for 8 s, so that it isn't chosen.
  At first that spared one which had asked only about a topic in one journal. An independent test then lost 6 to 8 messages at one move, from producers that went on to a second small topic.
  So did idempotent ones, whose first request is for all topics. Every such request now starts the count.
- **The producer that once never ended.** If a node refuses a connection, the brokers before it stay in the `send`'s list, unanswered. The retry connects those old objects again, and `disconnect()` knows only the new ones. The open socket
  keeps Node.js alive until the node closes it, which took ten minutes. While leaders change, a node now closes a kafkajs producer's connection after 8 s of silence.
  An independent test found that this hung up on a producer that was keeping to a throttle time, whenever any node was down. It then lost 6 of 175 messages without keys, and reordered others. Where quotas are kept, the silence must now be 130 s.
- With no fault, that test had an idempotent producer repeat 32 to 48 messages. One of its partitions had once moved, so renaming was on for good, and the mark covered the request's topics, so each new topic replaced all brokers.
  The mark now covers all journals and only the moved partitions, and a move counts for 6 minutes, or until the node has watched for so long. The first renaming and the last can still repeat a `send` that another overlaps.
- The same test lost messages after two moves, the second within the new node, since only the last move was looked at. The partition's home and its first journal now count too.
  Counting every move would rename brokers for balancing's own moves within a node, and renaming can repeat a `send` that is in flight.
- A machine may not resolve the other spelling: musl reads `/etc/hosts` with its case, and a kernel may lack IPv6. kafkajs then asks its bootstrap node on a new connection, and gets the true names. With those spellings made unreachable, no `send` failed, and about as many messages were lost as on 0.3.0.

**Measured.** Three nodes with TLS and logins restart in turn, under kafkajs 2.2.4 with topics of 12 partitions. Each figure is one run, of lost and repeated messages. No `send` failed.

| producer | 0.3.0 | now | now, killed, behind a front door, without TLS |
|---|---|---|---|
| Default, awaited, 12 keyed messages | 7, 9 | 0, 36 | 0, 22 |
| The same with 3 messages and no keys | 1, 2 | 0, 8 | 0, 8 |
| Overlapping `send`s | 0, 0 | 0, 62 | 0, 15 |
| Idempotent | 6, 0 | 0, 24 | 0, 28 |
| Transactional | 4, 0 | 0, 25 | 0, 22 |
| Its consumers' longest gap | 3.3 s | 1.5 s | 3.4 s |

**Left.** These behave as on Kafka.

- Messages without keys get new partitions at each retry, so an error with no change of leader can still drop some. A new spelling in every answer would cover most of that, but it would replace a healthy producer's brokers every five
  minutes and at each new topic, and so fail `send`s that are logging in. After a request's timeout kafkajs doesn't refresh at all, so no answer helps.
- With TLS, a bootstrap address that is a node's own IP address, and a certificate without its IPv6 form, that one node isn't replaced.
- A refresh can meet a connection that has never written, within its 8 s.
- A short name has few spellings: 2^(L-1) for L letters, and so one for `n2`. Once kafkajs has taken a respelt broker for its bootstrap address, it keeps that broker whenever the spelling recurs.
  An independent test lost 18 and 60 messages in six kills with `n1` to `n3`, and none with long names. No node knows which spelling a client has taken. A final dot isn't found in `/etc/hosts`,
  a soft hyphen would fail the certificate's check, and the node's address may not be what the name means to the client. Those were judged, and not tried.

**Tests.** `KafkajsRetryTest`, with the real library, and `BrokerRenamingTest`.
