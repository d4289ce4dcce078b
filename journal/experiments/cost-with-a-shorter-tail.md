# CPU, delays and rates after the tail was shortened
<!-- index: Measurements | three pairs of runs against 27be2b82, one search each on thirty nodes, and neighbours -->

27be2b82 and 52de0241 on an idle 32-core virtual machine, with at most 0.1% steal. [The summary](#the-summary) gives the commands.

| case | figure | 27be2b82 | 52de0241 |
|---|---|---|---|
| standard | µs a message | 35.4, 32.6, 32.5 | 24.8, 21.8, 21.2 |
| | quiet ack p50, ms | 1.8, 1.6, 1.6 | 3.5, 3.2, 3.2 |
| | p99 | 9.8, 7.5, 7.7 | 9.6, 8.8, 8.8 |
| with TLS | µs | 45.2, 38.7, 39.6 | 28.7, 27.2, 27.3 |
| | p50 | 2.2, 1.8, 1.8 | 3.7, 3.7, 3.6 |
| | p99 | 12.3, 9.3, 8.9 | 9.0, 8.6, 8.5 |
| single | µs | 276, 248, 253 | 149, 135, 143 |
| | p50 | 1.9, 1.6, 1.6 | 3.5, 3.2, 3.3 |
| | p99 | 13.8, 10.2, 11.3 | 11.2, 10.4, 8.8 |
| bulk | µs | 11.7, 10.3, 9.8 | 9.1, 8.6, 8.2 |
| | p50 | 2.5, 2.0, 2.0 | 4.0, 3.9, 3.8 |
| | p99 | 15.6, 11.6, 15.0 | 11.9, 10.6, 12.2 |
| lone | µs | 2,402, 1,681, 1,828 | 2,105, 1,615, 1,446 |
| | p50 | 1.5, 1.3, 1.3 | 1.6, 1.3, 1.3 |
| | p99 | 6.6, 5.8, 7.1 | 5.7, 4.7, 4.7 |

Bulk's ratio was 0.76 [before](cost-with-rounds.md), though the old build had steal in two of those runs. Whether the hot links' loop costs bulk some CPU wasn't measured.

## Thirty nodes

| build | thousands a second, and the quiet ack p99 in ms, in steps of 6 s | held for 30 s |
|---|---|---|
| 27be2b82 | 420: 29; 462: 27; 508: 35; 559: 33; 615: 32; 676: 56, 42; 744: 49; 818: 52, 87; 780: 62, 52 | 744: 47.6 |
| 52de0241 | 560: 35; 616: 49; 678: 41; 745: 45; 820: 50; 902: 64, 87; 860: 171, 52 | 820: 49.7 |

The old build had reached 511,000 on another machine, so one search says little. Its search here was also half a minute longer, which left its compiler more time.
The new build carried 900,000, and was stopped only by the quiet limit. Its median was 19 ms at 820,000, so the length of rounds there is worth another look.

## Neighbours

One run each on such machines. The figures are p99s in ms.

| beside | write | old read | login |
|---|--:|--:|--:|
| `producer-churn` | 15 | 15 | 16 |
| `full-quota-writes` | 14 | 20 | 15 |
| `many-partitions` | 16 | 19 | 18 |
| `filling-disks` | 10 | 18 | 14 |
| `largest-messages`, two runs | 54, 62 | 127, 33 | 21, 26 |
| `mass-topic-creation`, which failed its check that the attack took place in full | 23 | 27 | 19 |

Quotas on rates now hold for the whole cluster, so attackers that their quota limits get a third of what they did in earlier entries.

## The summary

Release `27be2b82` → build `52de0241`, on an idle 32-core AMD EPYC virtual machine whose memory had been touched first. Data was in memory, and every message was verified.
The scripts `cost` and `ceiling` are in release 0.3.0.

These are medians of three runs, with the new build's worst in brackets. The two builds ran side by side on 16 cores each, and changed sides.

```
benchmarks/cost --quire LAUNCHER --first-warmup 20 --warmup 7 --seconds 8
```

| case | CPU for each message, µs | ratio | quiet ack p50, ms | p99, ms |
|---|---|--:|---|---|
| standard | 32.6 → 21.8 (24.8) | 0.67 | 1.6 → 3.2 | 7.7 → 8.8 (9.6) |
| standard, with TLS | 39.6 → 27.3 (28.7) | 0.69 | 1.8 → 3.7 | 9.3 → 8.6 (9.0) |
| single | 253 → 143 (149) | 0.57 | 1.6 → 3.3 | 11.3 → 10.4 (11.2) |
| bulk | 10.3 → 8.6 (9.1) | 0.83 | 2.0 → 3.9 | 15.0 → 11.9 (12.2) |
| lone | 1,828 → 1,615 (2,105) | 0.88 | 1.3 → 1.3 | 6.6 → 4.7 (5.7) |

On a real disk (`--data /tmp`), one run of `standard` with build `08dc8b1b` gave 37.3 → 22.2 µs, and a p99 of 10.7 → 12.6 ms.

**Each rate below is one run**, with the machine to itself. None was held for the 60 s that a sustained rate needs.

| msgs/s | command | `27be2b82` | `52de0241` | ratio |
|---|---|--:|--:|--:|
| Thirty nodes on 20 cores, within their limits for 30 s | `bin/compare --runs 1 --case quire:150000 -- --growth 1.1 --probe 6s --duration 30s --start-rate 560000`, and 420000 for the old build | 744,000 | 820,000 | 1.10 |
| Ceiling of three nodes, standard | `benchmarks/ceiling --cases standard` | 698,000 | 979,000 | 1.40 |
| The same, single | `benchmarks/ceiling --cases single` | 108,000 | 110,000 | 1.02 |

One partition took the 203 MB/s that one stock producer offered it for 15 s, with a quiet p99 of 9.4 ms: `benchmarks/ceiling --cases one-partition -- --rate 200000 --ramp 8s --warmup 12s`.
