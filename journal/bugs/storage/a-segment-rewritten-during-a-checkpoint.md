# A segment that was rewritten during a checkpoint was lost
<!-- index: Storage | the checkpoint named neither the segment nor its copy -->

**Found by** [25,000 simulated schedules](../../experiments/twenty-five-thousand-schedules.md): seed 113403 at `4ecd9dfd`.

**How it showed.** After full disks and a restart, a replica that counted as in sync lacked one batch. No damage had been injected, and the node reported no loss.

**Cause.** A checkpoint first lists the files, and later takes the states, with the segments that exist by then. In between, a segment was begun, closed and rewritten.
So the states counted its batch, but neither the segment nor the sorted file was named, and the next start deleted both. Encoding large states over several ticks opens the same window without a full disk.

The first guess was an early trim, since the disk had been full. Printing each use of that batch's index entry showed the rewrite.

**Fix.** The checkpoint also names the segments that have gone since its list. They stay on the disk until the next one anyway.

**Test.** `RewriteDuringACheckpointTest`. The seed passes at its own commit with only this change.
