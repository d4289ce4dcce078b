# Reading from followers
<!-- index: Clients, groups and tenants | A follower catches up to a point that its leader has confirmed before it looks, and refers consumers back instead of refusing -->

With three zones, two thirds of what consumers read crossed a zone: `benchmarks/racks/run --cases leaders` gives 62 to 67%. Now none do, for 2 ms more at the median and 40% more of the nodes' CPU at 60,000 messages a second.

## How current a follower must be

| Option | Verdict |
|---|---|
| Serve whatever it has, as Kafka does | Not built. A dropped follower would serve deleted messages, and a reader that stops at the end would stop early. |
| A lease from the leader | Not built. Safety would rest on clocks, and each deletion would wait the lease out. |
| Confirm after reading, as a leader does | Not built. The confirmation can bring a trim, so everything would have to be looked at twice. |
| **Confirm and catch up first** | Chosen. A fetch that parks has paid for it before the message comes. |

The leader's answer has its metadata version too, since a topic's deletion is confirmed once leaders have it.
A proof lapses after a second. That wakes parked fetches, which ask again, so one mechanism both finds out that a follower is cut off and keeps the leader
telling it of commits at once. With no readers, nothing is sent.

## When a follower can't serve

The design was to answer `NOT_LEADER_OR_FOLLOWER`. But librdkafka leaves a follower only if the leader has changed, or after five minutes, and a
partition that cools often keeps its leader. So the follower refers the consumer to the leader, with no error. Without that, librdkafka read nothing for the 90 s that `FollowerReadsTest` waits.

The leader would then refer it straight back. So it remembers its referrals for each connection, and serves a consumer that returns early for 30 s.

A follower knows only the aborted transactions that its state lists. A read that needs a scan for older ones goes back to the leader in the same way.
