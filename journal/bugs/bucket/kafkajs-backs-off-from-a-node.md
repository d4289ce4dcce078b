# kafkajs backs off when a fetch outwaits the bucket
<!-- index: Storage | open: every other answer is worse -->

**Found by** a reading of what the journal admitted. **It isn't fixed.** A fetch that gets nothing in time, because the bucket is slow or down, has `KAFKA_STORAGE_ERROR` for the partitions that waited.
kafkajs takes one partition's error for the whole fetch's, and pauses its consumer for its retry time, so its other partitions' next messages come seconds late. After five such errors it joins its group again. Nothing is lost.
A reply that has records for any partition carries no such error.

Each other answer was traced through kafkajs's consumer. None was built.

| answer | what happens |
|---|---|
| An error that means stale metadata | kafkajs joins its group again each time, which stops every member |
| `OFFSET_OUT_OF_RANGE` | It resets its offset, and skips messages |
| No answer until the bucket's | It times out after 30 s, with the same pause |
| No records and no error | It carries on. But that says that a retained offset has nothing, which other clients may take for the end. kafkajs can be told from them by its batches, and not by its fetches |

A small `retry.maxRetryTime` in the consumer bounds the pause.
