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
