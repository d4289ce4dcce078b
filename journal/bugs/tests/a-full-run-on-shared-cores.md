# Ten fault cases failed on shared cores
<!-- index: Testing and measuring | only WRITES_RESUME broke, and three of them matched 0.3.0 on cores of their own -->

A full run of cfbf3774 shared its 32 cores with other clusters and builds, at a load of 120 to 175. It took 34 minutes. Nine cases of `FaultTest.promisesHoldThrough` broke `WRITES_RESUME` and nothing else, at CPU waits of about 80%.
The front door's case with TLS stored one message of a librdkafka without idempotence twice, which wasn't traced.

To tell starvation from a regression, three of the nine ran again beside 0.3.0, each build on four cores of its own, once:

| Kinds | Longest stall, 0.3.0 | At 186df03f | Nodes' CPU, 0.3.0 | At 186df03f |
|---|--:|--:|--:|--:|
| `SLOW_DISK`, `FAILED_FLUSH` | 3.3 s | 3.5 s | 137 s | 130 s |
| `ISOLATE`, `ISOLATE_FROM_PEERS`, `DEAF`, `MUTE` | 4.7 s | 4.8 s | 207 s | 201 s |
| `RETURN_CUT_OFF` | 3.7 s | 3.6 s | 105 s | 106 s |

Both differential tests, `MovingPartitionsTest`, `HousekeepingTest`, `LettersOnFullDisksTest`, `MisbehavingClientsTest` and one case of `RatisQuorumTest` failed in that run too, on timeouts or on differences that rest on timing.
No test was changed for any of these.

## One failure on a quiet machine

A full run of a6e97662 had the machine to itself, and all those passed. But `HALF_REACHABLE` broke `WRITES_RESUME`: in `UNDIALLABLE`, one Java producer waited 10.3 s for one partition, which other producers wrote to after 4 s.
The victim was the active controller. It was fenced after 2 s, briefly served clients again, and still didn't know the new leaders after 7 s. Meanwhile the partition was moved twice.

**The cause wasn't found.** A guess is that the producer kept asking that node, since `NOT_ENOUGH_REPLICAS` makes Java retry without refreshing its metadata. The recorder keeps no log of the client that would show it.

| `bin/faults --kinds UNDIALLABLE --aims CONTROLLER --faults 7 --nodes 5`, seeds 1 and 2 | median stall of 14 | longest |
|---|--:|--:|
| 0.3.0 | 4.9 s | 8.8 s |
| a6e97662 | 5.0 s | 5.8 s |

So it looks like the tail of an old weakness. The test wasn't changed. Clients' logs [later bore the guess out](../replication/two-waits-before-standing-down.md), for a shorter wait.
