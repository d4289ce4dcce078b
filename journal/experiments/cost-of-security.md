# What TLS and logins cost
<!-- index: Measurements | what TLS and logins cost -->

All of this ran at low priority on a 32-core machine that other work was loading. CPU times are usable; latencies mostly
aren't.

## 30,000 tenants, each logged in

`benchmarks/tenants`: 4 nodes, and for each tenant one partition, a producer and a consumer, so 60,000 connections. Then
20,000 messages a second. The first secure run was starved of CPU, so it was repeated, on the topics that it had made.

| | open | TLS 1.3 and SCRAM-SHA-256 | the same, again |
|---|---|---|---|
| the machine's load average, start and end | 27, 22 | 79, 70 | 180, 79 |
| until all were connected | 18 s | 72 s | 82 s |
| the nodes' CPU until then | 75 s | 275 s | 316 s |
| acknowledged and verified | all 600,496 | all 600,450 | all 570,382 |
| requests a second | 25,400 | 17,400 | 25,000 |
| the nodes' cores | 5.4 | 3.9 | 5.4 |
| quiet tenants' p99 to the acknowledgement, by shard | 19–20 ms | 651–946 ms | 36–46 ms |
| longest stall | 0.13 s | 8.6 s | 0.12 s |

**A handshake and login cost a node 3.3 to 4.0 ms of CPU.** Importing the tenants took 85 s and 160 s of the command's
CPU, which derives two keys for each.

**At this rate, TLS's cost for messages is lost in the noise**: 0.21 ms of the nodes' CPU for a request in the open, and
0.22 ms with TLS. At 20 MB/s that says little about its cost for bulk.

The first secure run missed the latency limits, and the generator reported itself the bottleneck. Its long stall came
after two journals changed leader. That sends some 1,500 connections each to log in on another node, which is the likely
cause, and would make a failover slower with security than without. That wants measuring on a quiet machine.

## A storm of logins

450 threads made TLS connections to one node of three and gave wrong passwords, 2,357 times in 10 s, beside 5,000
messages a second on established connections. The quiet p99, second by second, was 3–88 ms in the 13 s before and
3–36 ms during the storm, with one second of 140 ms as it ended. Throughput didn't move.

## With security off

A request passes three null checks, and a batch reads one volatile field. 3 nodes, 15,000 partitions and 50,000 messages
a second for 15 s, alternating between `adb7763`, before any of this, and `a86ebe8`:

| | the nodes' cores | quiet p99 |
|---|---|---|
| before | 3.9, 3.8 | 32, 25 ms |
| after | 3.7, 3.7 | 33, 49 ms |

The CPU is no higher. The load average went from 131 to 27 during these runs, so the latencies say nothing either way.
The sustained rate was not compared.

## In short

Handshakes and password checks run on their own threads, so a storm of them delays only other new connections. Each
costs a node 3 to 4 ms of CPU, which clients that follow a failover to another node pay again
([measurements](cost-of-security.md)).
