# Bug: a very late retry was stored twice
<!-- index: Producers | a retry after a day, or after 15 minutes on a busy partition, was stored twice -->

The search by timestamp has since given way to [an archive of rows](../../decisions/forgotten-producers-are-archived.md), which closes what is left below.

**How it showed.** A retry came over a day after its original, or over 15 minutes after it on a busy partition whose producer had been evicted.

**Cause.** The partition had dropped the [stretch](a-live-producer-forgotten.md) that told where to look. Producers come back after a long silence all the time, and
each would have waited for hours of log to be read.

**Fix.** Such stretches are joined into one *old* stretch, which lasts as long as its messages, and knows its producers' greatest timestamp. Java's and librdkafka's
retries keep theirs, so a younger batch is no retry, and waits for nothing. For any other, the index finds the first batch that is as young, and the leader reads on from there
for the original. kafkajs stamps a retry afresh, so for it the old stretch is read whole if it is short.

**Tests.** `EvictedProducerTest`. The simulator's retries now keep their timestamps too, except kafkajs's.

**Cost.** About 100 bytes for a partition that retains a forgotten producer's messages. A producer that comes back with old timestamps waits for up to 16 MiB to be read for each
batch in flight, and kafkajs for up to 4,096 offsets.

**What is left.** The search ends after those 16 MiB, and kafkajs has none in a long stretch. Going on would be right, but an application that replays old events would then wait for
its whole partition to be read, and time out. Only an index by producer would serve both.

**A retry over a day late, whose messages are all deleted,** is still stored twice. Refusing it was considered, and not built. Nothing is left of its producer, so only its timestamp could tell it from a new batch.
Refusing every batch over a day old from a forgotten producer would fail any that replays old events. Keeping the greatest timestamp of the expired rows is narrower, and takes a field in the state and the handoff.
It must also go by the wall clock, which the engine lacks, or one delayed job's timestamp would have the partition refuse idle producers until that time.
