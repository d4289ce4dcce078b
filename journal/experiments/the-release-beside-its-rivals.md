# The release beside its rivals
<!-- index: Measurements | every run behind the README's table, and the distance from the first working version -->

This entry is of [a build that wasn't released](../experiments/speed-work-after-0.2.0.md).

The README's table came from `27be2b82`, and had to come from the final code, `f5a90455`. The two took turns on one 32-core AMD EPYC
virtual machine with one real disk, whose memory had been touched first. Both were driven by the final code's script:

```
benchmarks/rivals/rivals --system SYSTEM --quire LAUNCHER --rates 5000,80000,160000 --kill
```

## Every run, in order

Three figures in a cell are for 5,000, 80,000 and 160,000 msgs/s. Latencies are in ms. The stall is the longest of any write after `kill -9`.
"Waited" is the CPU-seconds that the machine spent waiting for its host, over those that it used, in the whole turn, with its rival if it had one.

| turn | system | quiet ack p50 | quiet ack p99 | hot end-to-end p99 | server cores | idle cores | stall | waited |
|---|---|---|---|---|---|--:|--:|---|
| 1 | `27be2b82` | 2.87; 2.95; 20.56 | 8.65; 8.10; **82.37** | 14; 12; 343 | 2.12; 3.76; 4.43 | 0.18 | 239 | 284 / 645 |
| 2 | `f5a90455` | 2.14; 5.26; 7.40 | 6.25; 11.69; 26.00 | 12; 19; 195 | 2.23; 2.83; 3.48 | 0.20 | 366 | 91 / 621 |
| 3 | `27be2b82` | 2.07; 4.34; 10.93 | 5.18; 11.53; 28.03 | 10; 18; 50 | 1.87; 3.93; 5.03 | 0.16 | 374 | 100 / 652 |
| 4 | `f5a90455` | 1.92; 4.36; 6.71 | 4.96; 8.70; 16.21 | 10; 15; 30 | 2.12; 2.83; 3.57 | 0.18 | 234 | 379 / 1,969 |
| 4 | RocketMQ | 2.17; 8.70; 44.06 | 6.28; 34.37; **1,195** | 11; 34; 2,046 | 3.39; 7.94; 9.25 | 0.78 | 14,410 | |
| 5 | `27be2b82` | 2.15; 6.14; 12.32 | 6.37; 27.84; 31.39 | 10; 45; 389 | 1.92; 3.81; 4.41 | 0.16 | 338 | 388 / 1,899 |
| 5 | Pulsar | 2.63; 7.11; 22.99 | 5.96; 37.34; **1,222** | 11; 42; 1,353 | 3.88; 7.91; 8.33 | 0.11 | 13,607 | |
| 6 | `f5a90455` | 2.96; 27.84; 10.52 | 13.26; **76.80**; **79.74** | 18; 228; 774 | 2.89; 4.76; 4.59 | 0.21 | 202 | 479 / 2,017 |
| 6 | Kafka | cut short | | | | | | |

Bold figures miss the 50 ms limit. All eight finished runs verified every message. After the kill, RocketMQ delivered 24 duplicates, Pulsar 5 and Quire none.
Offered 160,000 msgs/s, RocketMQ acknowledged 130,906 and Pulsar 151,545.

- **Kafka has no result, through no fault of its own.** The series had 18 minutes, which left it 79 s. Its set-up took 55 s, and it was ended before any step.
- **Under load the release's median CPU is lower:** 0.74 of the old one's at 80,000 msgs/s, and 0.81 at 160,000. Two of its runs are below the old
  release's whole range, but at 80,000 the third is above it.
- **With little or no load it is higher:** 2.23 cores against 1.92 at 5,000 msgs/s, and 0.20 against 0.16 when idle.
- **The p99s and the stalls show no difference between the releases.** Their ranges overlap.
- **Turn 6 was bad at every rate.** The host is the likely cause, but its waiting was counted together with Kafka's run, so that isn't shown. The run wasn't repeated.

## The table that this replaces

These were medians of three runs on another machine, with the worst in brackets. All three did better there at 80,000 msgs/s, so one
run that fell behind isn't RocketMQ's limit.

| | `27be2b82` | Pulsar | RocketMQ |
|---|--:|--:|--:|
| Quiet ack p99, ms | 4.2 (5.3); 7.7 (9.7); 9.6 (19) | 5.1 (5.6); 17 (18); fell behind | 7.3 (19); 14 (33); 17 (53) |
| Server cores | 1.8; 3.9; 4.9 | 3.3; 7.8; none | 3.3; 9.0; 11.0 |
| Idle cores | 0.14 | 0.09 (0.4) | 0.79 (1.15) |
| Stall, s | 0.19 (0.41) | 13.7 (16.9) | 12.6 (13.1) |

## Beside the first working version

There was no time to run [the baseline](baseline.md), `047f6ca`, again. **These recorded figures are not from the same machine, nor by the same method.**
Both are for thirty nodes on one machine, with 150,000 partitions.

| build | msgs/s within the limits | runs | held for | data | nodes' cores |
|---|---|--:|--:|---|---|
| `047f6ca` | 153,216 (76,608 to 216,681) | 3 | 60 s | on one disk | 18.2 used |
| [`52de0241`](cost-with-a-shorter-tail.md), shortly before the release | 820,000 | 1 | 30 s | in memory | 20 allowed |

The ratio of 5.4 is no measure of the code's gain, since the second run had no disk to wait for. The final code wasn't run this way.
When the baseline did share a method and a disk with a later build, `844615a`, their medians were 182,206 and 216,681, and their ranges overlapped.
