# A debt outlasted a producer's timeout
<!-- index: Producers | requests lay unread until the client gave them up, and were reordered, repeated or lost -->

**Found by** an independent test of the fixes to quotas, and behind the front door by two later ones.

| how it showed, with no fault | cause | fix |
|---|---|---|
| At `bytes-in=30000` and a timeout of 3 s, four of four Java producers without idempotence had acknowledged messages out of order | After a timeout, Java queues its unanswered batches again in reverse. So it must not time out | Before its timeout, its writes are let in as an **advance**, and its throttle time covers the whole debt |
| Behind the door, librdkafka sent 18,000 messages, and 43,352 were stored | The door answers [the probe](a-debt-hid-a-hang-up.md) itself, and passes a hang-up on only behind the dead client's megabytes | If its socket is full and it came through a door, the node closes the connection before the client can time out |
| Producers with `acks=0` that closed had 5,859 of 9,000 messages stored | What a departed client left was dropped if it met a debt | It waits, within the limit that such leftovers already had when they waited for memory |

**The age of an unread request** isn't known. `QueueAge` takes it to be as old as the run of waits that it is in. That run ends when the client is seen to have nothing outstanding, and moves on with every 32 MiB read.

**Advances** are kept apart in the `TokenBucket`. They aren't forgiven beyond 20 s, or they would be a way around the quota. Other writers don't wait for them, because two Java producers that
take turns would keep the debt from ever reaching zero. Those writers pay double instead, so each side has half of the rate.

| rejected | why |
|---|---|
| Refusing retriably before the timeout | Java reverses refused batches too. librdkafka's later batches would all have to be refused, which already ends in a close |
| Storing the abandoned batches, and answering their retries from receipts | It overdraws the quota just the same, and a reset discards them before they can be read |
| Advances for librdkafka | It ignores throttle times, and would use them up at once |
| Closing whether or not the socket is full | A hang-up isn't hidden then, and steady producers would be disconnected for nothing |

**A test of the fix** found these.

| how it showed | change |
|---|---|
| **New:** librdkafka with `retries=0` had half of a burst fail. We closed direct connections too, and went by its 30 s, though it waits 60 | Only behind a door, and by 60 s if its timeout is the default |
| kafkajs stored messages up to four times. It doesn't hang up at its timeout, but sends a copy behind the original | It gets advances too. Its real timeout is in no request, so it waits only a second |
| Java 2.3 was still reordered, since it doesn't name itself | The same |
| Beyond the largest advance, Java was repeated behind the door | It is sent away there, like librdkafka |
| **New, in the next test:** Java 1.1 ignores throttle times, took the whole advance, and so silenced its tenant's other producers | Only from version 6 of Produce, with which clients began to throttle themselves. Older ones can still be reordered |

**Cost.** A tenant can be ahead of its rate by the advance: one stored 2.4 times its quota in its first 90 s. Behind a door, a librdkafka producer without idempotence that keeps a full socket at its quota
reconnects every 55 s, or every 2 s with a timeout of 3 s. With few `retries` its messages then fail: with none, 6,607 of 24,000 that had all been stored once before. With default settings, the old bug stored messages twice in silence, which is worse. With a timeout of 1 s, it has lost its turns to other producers until its messages expired.

**Left.**
- The rate and the order can't both be kept: what a producer has in flight must be stored before it times out. Newer Java clients seem to add throttle times to the timeouts of their unanswered requests, so one request in advance might do for five. That wasn't built.
- Java is still reordered, and kafkajs repeated, if a tenant's producers have more in flight to one node than the largest advance: 90 s of its rate there, or 128 MiB.
- A producer with `acks=0` that times out on a full socket reconnects, and overtakes what it left. Its hang-up is stuck behind those bytes, it has no reply to be probed with, and nothing ties the new connection to the old.
  Holding back the newer of two connections with one address and client id would starve every second producer on a host.
- Without a door, a librdkafka that gives up between the probe and the reply repeats that batch. Behind one, so does one whose `socket.timeout.ms` is shorter than the node assumes.

**Tests.** `WritesInDebtTest`, of which three show what is left and are expected to fail, and `TokenBucketTest`.

## The rules in 0.4.0

A tenant can spend a second's worth at once, and one request can take it into
debt. Replies then carry `throttle_time_ms`, and since librdkafka ignores that, the node also leaves the tenant's next
such request unread, on all its connections, until the debt is paid.
No request waits for a debt of over 20 seconds, since clients give up at 30. So a rate that is too low for one request in 20 seconds, on each node that the tenant uses, is exceeded.
Anybody else's request for its topics waits too. Lowering a rate makes no debt of earlier traffic, and lengthens none.

**Writes in debt.** A write whose client has hung up meanwhile isn't stored, and doesn't count toward `bytes-in`. A node that is stopping lets all writes in.
A timeout would make a producer without idempotence repeat or reorder messages, so:

| producer | if the debt lasts |
|---|---|
| Java 3.8 or later without idempotence | One write is stored in advance after a third of its `request.timeout.ms`, or 10 s before the end of a long one. The `throttle_time_ms` of its reply puts off the other writes' timeouts, so they wait until it is paid for. |
| Java 2.4 to 3.7 without idempotence | All that it has in flight is stored in advance at that moment. Its `throttle_time_ms` can then be up to 110 s. |
| kafkajs, Java 2.0 to 2.3, and other clients that write in version 6 or 7 and don't name their software, without idempotence | The same, after a second. One that is then seen to write during its throttle time, as kafka-python does, gets no more advances until it waits one out. |
| librdkafka without idempotence, behind a front door | The door would hide its hang-up. So if its writes have filled the socket, the node closes the connection shortly before its `request.timeout.ms`, or after 55 s if that is the default. It goes on from its oldest unanswered message, which uses up one of each waiting message's `retries`. Set its `socket.timeout.ms` and `request.timeout.ms` alike, or neither. |
| Any with `acks=0` | It may close. What it has sent waits for the debt, up to 16 MiB for each tenant on each of a node's event loops. If it reconnects, its new writes can overtake those. |

An advance is always paid back, by the throttle time of the connection that had it. Connections that are paying share half of the rate, and the tenant's other requests get the other half.
On one node, a tenant's advances are at most 90 seconds' worth, and at most 128 MiB or 10,000 requests.

**Reads in debt.** A debt of `bytes-out` holds up only messages. A worker's acknowledgements take effect at once, and its fetches end after their usual wait.
A fetch is cut to what leaves the tenant about a second in debt, but has at least one batch. It waits only for the debt that it met,
and is answered without messages if the tenant's other consumers have overdrawn by three seconds meanwhile. It then goes ahead of them.
Among such consumers, the first is the one that has waited longest for the size of its last read.

A worker pays for the batches that it is sent. One of 4 KiB or more is cut down to the worker's own jobs if those are a quarter of it or less.

**Heartbeats in debt.** A fetch that waits for `bytes-out` is answered empty after its usual wait, or a second if that is more, and as soon as another request comes behind it. On a connection that carries heartbeats it waits a second.
On such a connection, a request waits for `requests` for two seconds at most, and a heartbeat doesn't wait. They are let in as an advance. Only its writes get a `throttle_time_ms`.

What is read to find the original of an old repeated batch counts toward `bytes-out`, and the tenant's Produce requests wait until that debt is paid.

A search by time counts toward `bytes-out` with the size of the batch that it looks into, once decompressed. A request's
searches stop when its client leaves, after 20 seconds, or at a debt of 10 seconds; those that are left get a retriable error.
