# Each pacing loop on and off, and everyday requests
<!-- index: Measurements | rounds and guest loops earn their place; the backlog's pace showed no gain; no request stands out against 27be2b82 -->

This entry is of [a build that wasn't released](../experiments/speed-work-after-0.2.0.md).

Build b5e18646 with [switches](each-pacing-loop-on-and-off.patch), on an idle 32-core virtual machine. The two of a pair ran side by side, on 16 cores each, once, for 8 s after 15 s of warm-up.
`benchmarks/cost` differs by about 10% between runs.

| loop | case | µs for each message: on, off | quiet ack p50, ms | quiet ack p99, ms | the neighbour's requests |
|---|---|---|---|---|---|
| Rounds (`Cadence`), and so guests too | `standard` | 21.6, 37.9 | 3.2, 1.7 | 9.9, 9.3 | |
| `GuestLoops` | `standard` | 22.9, 28.1 | 3.3, 3.0 | 9.6, 8.2 | |
| `Shaper` | `bulk@300000` | 10.6, 9.9 | 3.9, 3.9 | 11.7, 13.1 | |
| `AdaptiveTenantLimit` | `standard@20000 -- --neighbour flood`, on a disk that the pair shared | 83, 94 | 58, 82 | 385, 639 | 2,398, 3,626 |
| `BacklogPace` | `standard@20000 -- --neighbour replay` | 243, 224 | 5.6, 5.3 | 16.3, 16.4 | 35,352, 38,055 |

None was deleted.

- Rounds save 43% of the CPU, and guests alone 18%.
- The tenant's limit cuts the quiet p99 by 40%, for a third of the flood's rate. Each cluster also felt the other's flood, so both delays are too high.
- The shaper is within the noise on loopback. It is for [a full link](../decisions/pacing-bulk-bytes.md), where the quiet p99 was 27 ms with it and 170 in a cold run without. That wasn't repeated.
- **The backlog's pace gained nothing here**, with the data in memory, and has caused several of the quiet readers' stalls. It stays only because it is meant for a disk that reads can saturate, which wasn't tried. It is the first to delete if it gains nothing there.

The delay of hot journals' entries and `SchedulerHints` weren't switched.

## Everyday requests

`benchmarks/requests` and `benchmarks/cost --cases small` ran in the same way beside 27be2b82. [The results](speed-work-after-0.2.0.patch) have the figures.
Joins are the slowest, but they include a new client's connections and logins, and its first fetch. Commits and Metadata take about 1 ms longer than before, in this one run; why wasn't traced. Nothing was changed for any of them.

**A wrong guess.** A join with the consumer protocol first seemed to take 245 ms in both builds, which looked like a wait for the next heartbeat. With polls of 1 ms instead of one long one, the step was gone, so the wait was the client's own.
