# A renamed librdkafka lost its protections
<!-- index: Producers | it is now told by its versions too, and one class reads clients' names -->

**Found by** an independent test of what the code assumes of other software. An application may set `client.software.name`, and ClickHouse does. In 120 moves by an operator, such a
producer stepped back 7 and 9 times, and its twin with the usual name never.

**Cause.** Seven classes each tested the name. A renamed client so lost the retry gate, the early close at a quota behind a front door, and the wait in a doubtful listing of groups.

**What the wire shows.** These were read from real clients' frames, against a node that offers Produce up to version 13.

| client | greeting | first correlation id | Produce | leader epoch in its batches |
|---|---|---|---|---|
| librdkafka 2.0.2 | 3 | 1 | 7 | 0 |
| librdkafka 2.14 | 3 | 1 | 10 | 0 |
| Platformatic 2.12.1 | 3 | 1 | 11 | 0 |
| kafka-python 2.0.2 | 0, on one connection | 1 | 7 | 0 |
| Java 4.4 | 5, then 4 | any | the newest | -1 |

| option | verdict |
|---|---|
| List the names that applications give it | Any name is possible |
| Look for a quirk in the greeting's bytes, or at the correlation id | The first guess. Platformatic's greeting differs only in the name |
| Give every unknown client librdkafka's care | The gate refuses batches until their client rewinds, which reorders one that retries each alone |
| **A greeting in version 3, writes in version 7 or 10, and 0 as the leader epoch** | Chosen. Every connection of librdkafka greets, so it takes no memory of other connections |

Another client may look the same. So the likeness earns only care: such a client's batches are still digested, in case it restamps its retries, and it isn't referred to followers,
since its release is unknown. Go's clients weren't run for this.

`ClientSoftware` is made once, at the greeting, and is the only class that reads names. Others ask it, or the two profiles, about a behaviour.

**Tests.** `MovingPartitionTest.librdkafkaIsKnownUnderAnotherName`, and those with the name ClickHouse in `WritesInDebtTest` and `GroupListingTest`.
