# Counting load control's constants
<!-- index: Reviews and checks | from 204 named constants to 179, and from 92 times to 79, by one script -->

A review of 0.4.0's design counted 210 named constants in load control, 102 of them times, in 38 files of 12 packages. It kept no list of the files.
A later review rebuilt one from the fifteen loops that it names, and counted both trees by the script below.

| | 0.4.0 (`deaaa1cf`) | after [the pacer](../decisions/a-simpler-pacer.md), [lateness](../decisions/one-meaning-of-late.md) and [capacity](../decisions/no-sound-node-is-cut.md) were simplified |
|---|--:|--:|
| Load control's constants | 204 | 179 |
| Those named for times | 92 | 79 |
| Files that have any; their packages | 38; 12 | 39; 11 |
| The whole product's constants named for times | 561 | 564 |

So load control has 12% fewer constants and 14% fewer times. Ten of the 13 times were the pacer's. The whole product has no fewer, since the fixes of bugs since 0.4.0 added some.

**The rule for a time is the review's,** as far as can be told: it gives exactly its 561 for the whole product. **The list of files isn't quite,** since it gives 6 constants and 10 times fewer. Compare the two columns with each other, and not with 210 and 102.
Neither count sees a number without a name, or those in `Work`'s table.

The first list is 0.4.0's. The second has the other files that have gained a constant of load control since. `Pacer` succeeds `SendBudget`, and `FollowerRole` took one from `CatchUpRounds`. Files are found by name, wherever they have moved.

```sh
old='InFlightWindow WindowSize RejoinPace RejoinBudget JoinGate InSyncSetManager FollowerFeed
  PacingRate PathDelays QueueDetector SendBudget SendHistory Shaper SendBacklog LinkProbes
  BackgroundBudget QuietDelay WorkRate CatchUpRounds CatchUpBudget LightReaders CatchUpReadCredits
  CapacityTable DiskActivity HealthTable NodeCapacity NodeHealthHistory Readings TroubledLinks HandoverThrottle
  Demand HotPartitionPlanner HotTargets LoadReports NodeLoads LoadPace StarvationMeter VitalsMonitor'
new='Pacer Relapses WriteWaits StopTurns FollowerDelays FollowerRole'
set -f
for commit in deaaa1cf HEAD; do
  git grep -hoE 'static final (int|long|double|float|Duration) [A-Z_0-9]+\b' $commit \
      -- $(printf ':(glob)*/src/main/**/%s.java ' $old $new) |
    awk '/TICKS|MILLIS|NANOS|MICROS|SECONDS/ { times++ } END { print NR, times }'
done
```

For the whole product, the paths are `src/main` of core, input, kafka, node and cli.
