# A delayed queue repeated an accepted job
<!-- index: Consumer groups and queues | An empty read was taken to end at offset 0 -->

An independent test of queues found that a delayed queue which turned `read_committed` during an open transaction delivered an accepted job 309 times. Describing the queue then ended its leader.

**Cause.** The stable offset cut a sweep's read to nothing, whose end was 0, so the stretch began again there. Admitting offsets twice corrupted `OffsetMap`'s count.

**Fix.** A sweep reads only stretches within its `Window`, and never moves one back. `OffsetMap.add` replaces what was there. Turning delays off no longer leaves the horizon at its maximum, which let future jobs fill the queue once they were on again.

**Tests.** `DelaySweepTest.readThatShowsNothingAdmitsNothingTwice` and `delaysThatWereOff…`, and `OffsetMapTest`.
