# A rebuild gives up on an eviction that is nearly done
<!-- index: Storage | an empty replica waits on while its leader halves what is left -->

**Found by** `UploadTest.anEmptiedNodeCopiesLittleOfWhatIsInTheBucket`, when a few more calls to the bucket shifted its timing.

**Cause.** An empty replica waited two seconds for its leader to evict what the bucket has, however far that had got. The test's eviction takes about that long.
With seeds 1 to 8, 0.3.0 copied more than the promised 1% five times, and up to 12%. The test's own seed passed by luck.

**Fix.** The two seconds begin again whenever half of what was left has gone. An eviction at a steady pace then either ends within about four seconds, or isn't waited for any longer than before.

| option | why not |
|---|---|
| A longer wait | It delays every rebuild while the bucket is down |
| Wait while there is any progress | A large eviction can be slower than the copying, and the journal lacks a replica meanwhile |
