# A reply went backwards where a cleaning had cut a batch
<!-- index: Fetches and metadata | a reply joined a cleaned copy to the whole batch within which it ended -->

**Found by** an independent test of clients. With default settings, 9 of 20 librdkafka consumers of a table of over 917,504 keys got thousands of messages twice.

**Cause.** A pass whose table of keys is full ends inside a batch, which stays whole on disk. A fetch that gathered a partition's records twice appended that batch to the copy. Clients skip what precedes their fetch's offset, but not what precedes their position.
A swap between the two reads did the same, since cleaned batches have other boundaries.

**Fix.** A reply, to Fetch or ShareFetch, ends before a batch that overlaps what it has. That costs one more fetch at such a place. A search by time skips the cut-off part of a batch, where it could name a removed message.

**Not chosen.** Ending passes only at whole batches mends no cut that is already stored, and stalls on a batch with more keys than the table holds.

**Tests.** `FetchTest.aReplyEndsWhereACleaningHasCutABatch`, `LoanRecordsTest`, `OffsetLookupTest.aSearchByTimeNamesNoMessage…`.
