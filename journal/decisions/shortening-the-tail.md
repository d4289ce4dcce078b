# Shortening the tail
<!-- index: Threads and CPU | long turns were traced to checkpoints, shedding and the kernel's scheduler; each is now spread out or asked to wait -->

**Problem.** [Rounds](working-in-rounds.md) left the quiet p99 at 1.46 times that of 27be2b82 in `standard`, and twice it in `single`. We had two guesses, checkpoints and the collector, and no evidence.

**How it was traced.** [A patch](shortening-the-tail.patch) has a thread take the engine's stack once a round has lasted 2.5 ms, and logs each long round's wall and CPU time. Rounds that overlap a safepoint
are counted as that. The figures are for all three nodes of `benchmarks/cost`, over 12 s, on idle 32-core virtual machines.

| long rounds, ms in all | `single`, on a slow machine | `single` after the first two changes below | `standard` after them |
|---|--:|--:|--:|
| Drafting checkpoints | 459, in turns of up to 26 | under 27 each for two kinds | 25 |
| The store's tick | 309 | 40 | 79, but only 26 on a core |
| Retention's tick | 334 | 103 | |
| Waking from a rest, or no stack taken | | 419, of which 181 on a core | 558, of which 141 on a core |
| Young collections | | 59 | 32 |

The first column is from two clusters side by side, one of them with ZGC. So the first guess was right for `single`. In `standard` the engine was mostly **waiting for a core** while its node had one to spare: it woke the
storage thread and was displaced by it, or woke behind it or the compiler. That is inferred from the gap between wall and CPU time, with no steal.

## What was changed

| change | its own gain |
|---|---|
| A busy store takes its states' changes ahead of the draft, a little after each flush (`CheckpointWriter.prepareSome`). Small records call for a checkpoint at most every third tick | With the next, `single`'s p99 went from twice the old release's to 14.2 ms against its 15.5. The two weren't timed apart |
| Memtables are shed one at each flush, not all at the tick | See the table |
| Threads on a write's path ask for slices of 0.3 ms, and background threads for the batch policy (`SchedulerHints`) | `standard`'s p99 from 10.4 to 9.9 ms in one pair of runs, which is within the noise. CPU was level |
| A trim point is looked for in the memtable first | The maintenance threads fell from 0.32 cores to under 0.02 in `single`, which is 7% of the old total |
| [Deeper inlining](less-inlining.md) on a node with three cores or more | 5% and 4% of the CPU, on a machine with 3% steal |

One node on three cores of a shared machine gave this for the hints, in two windows of 8 s each:

| | none | batch policy | short slices | **both** | idle policy and slices |
|---|--:|--:|--:|--:|--:|
| Waiting within long rounds, ms | 22, 32 | 23, 12 | 26, 14 | 8, 4 | 6, 17 |

**Costs.** Above 20,000 records a second, a restart replays up to 32 MiB of log instead of 6,000 records. A checkpoint holds a partition's row twice if it changed while the draft was being prepared.

## What didn't help

| | `standard`: µs a message, p99 in ms | `single` |
|---|---|---|
| Before the hints | 21.0, 11.1 | 154, 14.2 |
| Clients leave the engine's thread at 70% of a core, not 90% | 22.8, 10.4 | 177, 13.0 |
| `MaxTenuringThreshold=1` | 21.0, 10.1 | 155, 10.7 |

One run each. The same build alone on the machine gave 9.2 and 11.7 ms, so neither is beyond the noise.

**What is left** in `standard` is the 1.6 ms that rounds add to every write. On a machine a third slower, with engines at 70% of a core, the medians were 4.7 and 7.3 ms: one thread recovers slowly from each burst.
