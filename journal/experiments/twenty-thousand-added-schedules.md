# The added schedules, to 20,000
<!-- index: Reviews and checks | 12 of 17,600 failed -->

`bin/simulate --seeds 10002401..10020000` ran at 39fe50d8, in about five core-hours. The first 2,400 had run before. Any change to the core shifts the schedules, so replay these at that commit.

| Seed | Cause | Outcome |
|---|---|---|
| 10005400 | [A late table shrank with a rebuilt map](../bugs/bucket/a-late-table-shrank-with-a-rebuilt-map.md) | Fixed |
| 10016513 | [A batch began in a gap](../bugs/reads/a-batch-that-began-in-a-gap-stopped-readers.md) | Fixed |
| 10011302, and by its symptoms 10016300 | [An old retry waits for the bucket](../bugs/producers/an-old-retry-waits-for-the-bucket.md) | Open |
| 10010197, 10011280 | [Retention trimmed an unfinished copy](../bugs/storage/retention-trimmed-an-unfinished-copy.md) | Fixed |
| 10006117 | A late upload put a spoilt object back, and the check still took it for spoilt | The check now compares the bytes |
| 10019685 | A message was due before it was acknowledged, as with 10002368 | The check now allows for that |
| 10009680, 10013462 | A partition went home late, and the backups after it outlasted the time that the check excuses | Left as it is |
| 10012453 | One journal was still appending, ever less, 55 s into the rest | Not traced |
| 10013338 | The bucket was kept 5 s into the cluster's life, and the take-over then asked for `--stopped`. Presumably no node had yet left its mark | Left, since the refusal is safe |

The finders' 83 scripts for the bugs of 0.2.0 ran at the same commit, once each, and 81 printed OK. One of the others shows [librdkafka's repeats](../bugs/producers/a-refusal-makes-librdkafka-repeat-others.md).
The last follows 0.2.0's guide to moving from Kafka, and so lacks the step that keeps a group from skipping an idle partition's messages.
