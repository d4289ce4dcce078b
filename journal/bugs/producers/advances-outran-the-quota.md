# Advances outran the quota, and silenced other producers
<!-- index: Producers | one advance at a time for newer Java, none for a client that ignores its throttle time, and each repays its own -->

**Found by** a review of the known issues, and an independent test at peak traffic. All three come from [the advances](a-debt-outlasts-a-short-timeout.md).

| how it showed, with no fault | cause | fix |
|---|---|---|
| Java without idempotence and with batches of 1 MB stored 1.6 to 2.2 times its quota in 45 s. Kafka let it store 0.9 to 1.5 times | All its five requests went ahead together | Since 3.8, Java adds each throttle time to the timeouts of its unanswered requests (KAFKA-16083). So one goes ahead, the others wait for its answer, and `QueueAge` leaves that time out |
| Default kafka-python stored 2.5 times its quota in a minute | It writes in version 7 without a name, like kafkajs, but ignores throttle times | A connection that begins a write in the middle of a throttle time gets no more advances (`ThrottleTimes`) |
| Beside it, a Java producer of five small messages a second waited 71 to 92 s | Whoever had had any advance was told to be silent for the tenant's whole debt | Each connection pays for its own (`Repayment`) |

In three runs afterwards kafka-python stored 1.0 to 1.1 times its quota, and the light producer waited 3.1 to 4.8 s at most.

**Telling who ignores a throttle time.** kafkajs has any number of requests in flight, and those go on arriving after it has been told. So a write counts only if it begins when all earlier ones have been answered, half a second or more after the
reply was sent, and after a run of five requests at most. A longer run is more likely a backlog that a full socket held up for a round trip. kafka-python therefore gets two runs of five in advance, and pays for them.

| rejected | why |
|---|---|
| A silence of the advance's own size at the whole rate | Four producers would each get the whole rate. So those that are paying share half of it |
| Any write during a throttle time counts | kafkajs would lose its advances, and store its backlog twice |
| Knowing kafka-python by its client id | An application can change that, and other clients ignore throttle times too |
| Short throttle times, so that a raised quota frees a producer at once | Newer Java needs the whole time for its timeouts, and the others would send again into a debt |

**A raised quota** doesn't end a silence that a client has been told of, and no request can. That silence is now its own advance, which for newer Java is one request.

**Left.** kafkajs and Java before 3.8 still have all that is in flight stored in advance.

**Tests.** `WritesInDebtTest` and `ThrottleTimesTest`.
