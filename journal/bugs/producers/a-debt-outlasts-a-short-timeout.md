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
