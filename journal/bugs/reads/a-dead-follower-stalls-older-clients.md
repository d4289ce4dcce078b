# A dead follower stalled kafkajs and librdkafka 2.0 for five minutes
<!-- index: Fetches and metadata | only clients that are known to come back are referred -->

**Found by** independent tests of the core and of clients.

**How it showed.** A consumer with a rack read nothing for about 295 s after its follower was killed, while the leader took writes.

**Cause.** Those clients keep a preferred replica for five minutes, whatever becomes of it. A dead node can't send them back. Quire referred every client that named a rack.

**Fix.** It refers only Java's client, and librdkafka from 2.14, which is the earliest that was seen to cope. A follower still serves whoever asks it.

**Cost.** Other clients' reads cross zones again.

**Test.** `ReplicaChoiceTest.aClientThatMayWaitForADeadFollower…`.
