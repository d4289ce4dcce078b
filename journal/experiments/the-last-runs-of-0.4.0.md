# The last runs of 0.4.0
<!-- index: Measurements | every run behind the release's results: rivals, thirty nodes, faults at peak and the sustained rate -->

Each series had a fresh, otherwise idle 32-core AMD EPYC virtual machine, whose memory had been touched first. "Host" is the share of its CPU time that the host took, over a whole run.
[The results](../../docs/performance/results.md) have the commands and the medians.

## Rivals

Build `c453586f`, with the data on the machine's one disk. Runs are in order. Two figures in a cell are for 80,000 and 160,000 msgs/s, and delays are in ms.

| system | quiet ack p50 | quiet ack p99 | hot read p99 | server cores | stall after the kill: hot; quiet | repeats | host |
|---|---|---|---|---|---|--:|--:|
| Quire | 2.80; 3.32 | 5.97; 6.71 | 11; 12 | 4.66; 5.78 | 248; 235 | 0 | 0.1% |
| Kafka | 3.15; 7.86 | 23.8; **51.3** | 33; 111 | 16.8; 20.3 | 31,015; 37,290 | 0 | 0.1% |
| RocketMQ | 2.23; 3.15 | 11.7; 13.8 | 15; 87 | 8.35; 11.2 | 12,190; 6,414 | 1 | 0.0% |
| Pulsar | 3.16; 604 | **190**; **1,443** | 194; 1,647 | 6.90; 6.82 | 12,878; 12,837 | 3 | 0.1% |
| Quire | 2.65; 3.03 | 5.95; 6.47 | 11; 11 | 4.41; 5.31 | 281; 248 | 0 | 0.0% |
| Kafka | 3.04; 7.81 | 23.6; **50.8** | 30; 131 | 16.7; 20.2 | 30,720; 38,207 | 0 | 0.0% |
| RocketMQ | 4.97; 9.89 | 19.5; 27.8 | 25; 149 | 8.43; 9.45 | 12,157; 12,190 | 1 | 4.7% |
| Pulsar | 6.41; 1,736 | **301**; **5,853** | 306; 7,557 | 7.27; 4.47 | 13,853; 13,615 | 40 | 1.0% |
| Quire | 3.45; 4.28 | 7.59; **126** | 12; 168 | 5.18; 6.07 | 415; 304 | 0 | 0.1% |
| Kafka | 2.83; 6.02 | 21.3; 38.8 | 28; 87 | 16.2; 20.2 | 30,114; 39,158 | 0 | 0.0% |
| RocketMQ | 2.36; 4.07 | 9.91; 23.1 | 17; 24 | 8.30; 11.2 | 11,936; 11,960 | 3 | 0.1% |
| Pulsar | 2.77; 8.47 | 18.5; **1,012** | 22; 1,041 | 7.02; 8.21 | 13,394; 13,345 | 3 | 0.0% |

Bold figures miss the limit of 50 ms. Every acknowledged message was read. Offered 160,000 a second, Pulsar acknowledged 166,615 (with its backlog), 74,319 and 145,502.

- **Against the best rival at 80,000, Quire's p99 is 0.51 times, and its p50 1.19 times.** The targets were 0.6 and 1. [0.3.0](figures-of-earlier-releases.md#beside-pulsar-rocketmq-and-kafka) had 0.8 and 2.0, on another machine.
- **The shorter delays cost CPU:** 4.7 and 5.8 cores, where 0.3.0 used 3.0 and 3.4.
- In Quire's third run at 160,000, the slowest write of each second took at most 17 ms, but for two seconds in a row with 108 and 218. The shared disk is a guess: nothing recorded its flushes.

## Thirty nodes

Build `e0449e0d` and 0.3.0, on 20 cores, in this order. Each had the launcher's own settings, and both had the newer generator.
[Earlier searches](flat-throughput-measured-again.md) ran out of time, so the generator had [a patch](the-last-runs-of-0.4.0.patch), which `STAIRS=1` turns on.
It probes for 80 s, or up to 125 s while probes keep passing or none has, stepping up after a pass and down after misses. Then it holds the best rate that passed, for 30 s. Every first hold passed, and nothing higher was then held.

| build | partitions | msgs/s | quiet ack p50; p99 in the hold, ms | the next rate up that missed | first probe to pass | connections | host |
|---|--:|--:|---|--:|--:|--:|--:|
| 0.3.0 | 150,000 | 350,000 | 13; 35 | None was tried | 30th | 3,182 | 10.8% |
| `e0449e0d` | 150,000 | 719,598 | 22; 43 | 756,000 | 2nd | 3,182 | 0.0% |
| `e0449e0d` | 1,000 | 666,294 | 20; 41 | 692,000 | 1st | 694 | 0.0% |
| 0.3.0 | 150,000 | 755,579 | 17; 46 | 770,000 | 8th | 3,182 | 0.0% |
| `e0449e0d` | 1,000,000 | 652,695 | 21; 45 | 713,000 | 1st | 5,870 | 0.0% |
| `e0449e0d` | 150,000 | 799,554 | 22; 41 | 840,000 | 1st | 3,182 | 0.0% |
| `e0449e0d` | 1,000 | 726,865 | 20; 50 | 785,000 | 1st | 694 | 0.0% |
| 0.3.0 | 150,000 | 755,578 | 15; 43 | 770,000 | 5th | 3,182 | 0.0% |
| `e0449e0d` | 150,000 | 785,016 | 21; 38 | 840,000 | 1st | 3,182 | 0.0% |

All were verified but the first, in which 8,192 messages expired unread, at a retention of 4 s. None was lost or wrong.

- **1.04 times 0.3.0's rate, where the target was 1.1.** The ranges overlap. The newer build keeps the limits sooner after its start, and its p50 is about 6 ms longer, probably for its [rests](../decisions/threads-on-a-crowded-machine.md).
- **Throughput is flat:** 1.13 and 0.94 of the rate with 1,000 partitions, where the targets were 0.9 and 0.8. Those rest on two runs with 1,000, and one with a million.
  Why 1,000 partitions were slower wasn't traced. Their quiet tenants have a tenth as many connections to queue on.
- The nodes used 19 to 20 of their cores at every rate, and the p99 was near 40 ms even at 350,000. So a few milliseconds move the result by a tenth.
- There wasn't time to run the first working version.
