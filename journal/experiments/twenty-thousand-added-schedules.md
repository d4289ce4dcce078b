# The added schedules, to 20,000
<!-- index: Reviews and checks | 12 of 17,600 failed -->

`bin/simulate --seeds 10002401..10020000` ran at 39fe50d8, in about five core-hours. The first 2,400 had run before. Any change to the core shifts the schedules, so replay these at that commit.

| Seed | Cause | Outcome |
|---|---|---|
| 10005400 | [A late table shrank with a rebuilt map](../bugs/bucket/a-late-table-shrank-with-a-rebuilt-map.md) | Fixed |
| 10016513 | [A batch began in a gap](../bugs/reads/a-batch-that-began-in-a-gap-stopped-readers.md) | Fixed |
| 10011302 | [An old retry waits for the bucket](../bugs/producers/an-old-retry-waits-for-the-bucket.md) | Open |
| 10010197, 10011280 | [Retention trimmed an unfinished copy](../bugs/storage/retention-trimmed-an-unfinished-copy.md) | Fixed |
| 10006117 | A late upload put a spoilt object back, and the check still took it for spoilt | The check now compares the bytes |
| 10019685 | A message was due before it was acknowledged, as with 10002368 | The check now allows for that |
| 10009680, 10013462 | A partition went home late. A second later retention dropped a piece that it had left, which raised a floor again, and so called for another backup | The check was wrong: it now excuses that drop as it does the move |
| 10012453 | A compacted partition had 1,600 messages to clean. A simulated pass takes about 50, so that took 32 passes, each of which got further | The check was wrong: its minute now counts from the last pass that got further |
| 10013338 | [A backup came before the mark](../bugs/bucket/a-backup-came-before-the-mark.md) | Fixed |
| 10016300 | [An outage filled the window for pieces](../bugs/bucket/an-outage-filled-the-window-for-pieces.md) | Fixed |

The finders' 83 scripts for the bugs of 0.2.0 ran at the same commit, once each, and 81 printed OK. One of the others shows [librdkafka's repeats](../bugs/producers/a-refusal-makes-librdkafka-repeat-others.md).
The last follows 0.2.0's guide to moving from Kafka, and so lacks the step that keeps a group from skipping an idle partition's messages.

Of seeds 10000331 to 10001000 at 9513fd7b, only 10000454 failed. Its upgrade stayed half done, and an added partition wasn't cleaned, since its first partition's leader was too old to name its groups.
That wait is meant, and the check now expects it, as it does the wait for a group that has no queue there yet.
