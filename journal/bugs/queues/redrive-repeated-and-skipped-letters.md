# A redrive repeated some letters, and passed over others
<!-- index: Consumer groups and queues | Steps are saved before they are written, and repeated under the same producer id -->

Independent tests of queues and of the console found that a redrive wrote letters again after any error, and when two overlapped. It stuck at a compressed letter of 2 MB, and in the console at any batch that inflated past 16 MiB.
It passed for good over letters whose topic had been made again.

**Cause.** It saved one offset, after a whole fetch had been sent through Kafka's producer without compression, and nothing kept a second redrive out.

**Fix.** Before a step, the redrive commits its range and a new producer id. Each origin gets one batch, with sequence 0, so whoever repeats the step writes nothing twice.

- All redrives join `GROUP-redrive` as one static member, so the latest fences the others' commits.
- `RedrivePlace` keeps a separate offset for each origin that is behind.
- Letters are copied as bytes, in their own codec. Steps shrink under a quota or a low `max.message.bytes`.
- The commits ask never to expire. After seven days they did, and older letters would have been written again.

**What the fix broke at first**, by a test of the change: a letter that didn't fit was compressed with zstd, which some of its topic's consumers couldn't read, so the fallback is now gzip. Letters of a hundred deleted topics
overflowed the commit's metadata and stopped every redrive, so the oldest are now passed over, and named. And `--count 1` finished a whole step that was half done, so it now refuses.

**Not chosen.** A transaction would commit letters and place together, but queues read uncommitted messages by default, so they would get every aborted try.

**Cost.** A step's batches go one after another, to twelve origins at most, so letters that alternate between many partitions are redriven more slowly. A half-done step relies on its partitions remembering
the producer, which they do for a day, and for as long as its messages are retained. So it is repeated safely after retention has taken its letters, its copies or both.
Only a step that is finished over a day late, when its copies are gone too, writes them again. Nothing is then left to show whether they were written, and a duplicate is the lesser harm.

**Tests.** `RedriveTest`.
