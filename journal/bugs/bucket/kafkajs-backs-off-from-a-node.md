# kafkajs backs off when a fetch outwaits the bucket
<!-- index: Storage | it now gets no records and no error; the other answers are worse -->

**Found by** a reading of what the journal admitted. A fetch that got nothing in time, because the bucket was slow or down, had `KAFKA_STORAGE_ERROR` for the partitions that waited.
kafkajs takes one partition's error for the whole fetch's, and pauses its consumer for its retry time, so its other partitions' next messages come seconds late. After five such errors it joins its group again. We thought that nothing was lost.
A reply that has records for any partition carries no such error.

Each other answer was traced through kafkajs's consumer. The last [was built](../reads/errors-for-delays-restart-kafkajs.md) once a test had shown skipped messages.

| answer | what happens |
|---|---|
| An error that means stale metadata | kafkajs joins its group again each time, which stops every member |
| `OFFSET_OUT_OF_RANGE` | It resets its offset, and skips messages |
| No answer until the bucket's | It times out after 30 s, with the same pause |
| No records and no error | It carries on. But that says that a retained offset has nothing, which other clients may take for the end. So it is only for fetches that look like kafkajs's |
