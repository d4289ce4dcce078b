# Two thousand moves under transactions
<!-- index: Reviews and checks | no reader got an uncommitted message, or missed a committed one -->

A move once showed an open transaction to `read_committed` consumers. This run looked for more of that kind.

**Set-up.** Three nodes in three racks shared three busy cores with their clients. A topic's 50 partitions were moved one at a time, 70% of the time to a hot journal, since only those are read from followers.
Four librdkafka producers each aborted half of their transactions, and said in each message which it would be. Two held transactions open in all partitions for about 3 s, and two wrote short ones to up to 16. There was no fault.

**Result.** 2,050 requests for a move succeeded in 578 s. Up to 50 may have named the journal that the partition was in. Meanwhile 2,051 transactions committed, with 44,240 messages, and 2,004 aborted.

| Reader | Committed messages | Uncommitted | Repeated |
|---|---|---|---|
| Java, without a rack | 44,240 | 0 | 0 |
| Java, with `client.rack` | 44,240 | 0 | 0 |
| librdkafka, without a rack | 44,240 | 0 | 0 |
| librdkafka, with `client.rack` | 44,240 | 0 | 0 |
| A `read_committed` queue with two Java workers | 44,240 | 0 | 0 |

No consumer went back or reported an error, and the queue delivered each job once.

**Limits.** By librdkafka's statistics, its consumer with a rack was at a follower in 54% of the samples. Where Java's read wasn't measured. It was one run, and wasn't repeated on 0.2.0.
