# Where a stock client's wait goes in a restart
<!-- index: Measurements | a Java client's wait for a new leader is mostly its login, behind hundreds of others, and then its own naps of 100 ms -->

**Question.** On thirty machines, some Java client waited about a second at each node's restart, though journals had new leaders within 100 ms. What takes the rest?

**Method.** `bin/failover peak --stock 24`, at 0.4.0's way of stopping. Six nodes had two cores each, and carried 150,000 messages a second for 2,000 tenants, with TLS and SCRAM.
The Java clients, of version 4.4.0, logged at DEBUG. A second run, with [turns](../decisions/a-stop-in-turns.md), had each node log the steps of each login. Other programs shared the host.

## One slow write, at a stop

| step | ms | the least, by the same log |
|---|--:|--:|
| Held by the old leader until its successor had heard | 100 | 4 |
| Connecting, and TLS | 55 | |
| ApiVersions and SaslHandshake | 56 | |
| SCRAM's two round trips | 108 | |
| ApiVersions, twice | 19 | 14 |
| The write, and its commit | 51 | 15 |
| **In all** | **390** | |

**Three fifths are the login.** The stopped node's 660 connections came to four others within a few hundred ms. Those had 0.8 of a core to spare, and each of a login's eight round trips waited for a core.

## One login, at the node

With turns, 66 to 136 came to a node together. These are the ranges of the medians of such crowds, in ms.

| TLS | to the first SCRAM message | the controller's word on the password | the challenge | the client's proof | the check | in all |
|--:|--:|--:|--:|--:|--:|--:|
| 5 to 20 | 3 to 8 | 4 to 17 | 1 to 4 | 4 to 17 | 2 to 6 | 27 to 75 |

A login costs its node 1.5 ms of CPU without the optimising compiler: 0.6 for the handshake, 0.6 on the clients' loop and 0.3 for SCRAM and the audit line. No method has over a tenth of that.
A new process spends 4 ms on each of its first 66, and compiles for 200 ms meanwhile.

## The suspects

| suspect | verdict |
|---|---|
| TLS and SCRAM at the new leader | **Guilty,** as a crowd |
| Retry back-off, and stale metadata | Not for writes or reads. The refusal names the leader, and the producer logs that it skips its back-off |
| Reconnect back-off | Not seen. Clients had left before the node closed |
| A long poll in front of another request | No. The node cuts it short |
| A coordinator's loading | 7 to 35 ms, which passes before the client comes |
| A cold JVM | Its first two quiet journals' logins take about twice as long as its last ones' |
| The client's own naps | **The rest.** A commit waits 100 to 120 ms after `NOT_COORDINATOR`. With `group.protocol=consumer`, a reader waits up to 100 ms before it checks its position with the new leader, and again before it fetches |

So **a read can't be promised under about 0.25 s,** whatever the node does: two naps and a login. A consumer whose coordinator moves at the same moment adds its commit's nap and second login.

## Not done

| idea | why not |
|---|---|
| Warm a new process up with logins | It would take some 250 of them and a TLS client of its own, and gain about 50 ms for two journals |
| Offer ApiVersions 5, which saves Java one round trip of 3 to 12 ms | That version asks the node to check the cluster and node that the client expects, which is a feature, and the front door sends clients to stand-ins |
| Ask the controller as the connection arrives | It would overlap only one round trip |
| Keep the code cache from starting marking cycles | A new process ran three of them, of 100 to 220 ms. Only one fell in a bad second |
