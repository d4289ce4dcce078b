# Twenty-five thousand schedules
<!-- index: Reviews and checks | Seven failed: five by the checker's mistake, one without a quorum, and one that is open -->

CI runs seeds 1 to 3,000. To find what those miss, `bin/simulate --seeds 100001..125000` ran once at `4ecd9dfd`. Of those schedules, 4,680 evicted messages to a bucket. Seven failed.
Later commits change schedules' timing, so replay these seeds at that commit. The campaign wasn't repeated on the release.

| seeds | failure | finding |
|---|---|---|
| 109078, 110572, 113094, 115151 | A start offset was ahead of the partition's | The checker's mistake |
| 113403 | A replica lacked three offsets | Open |
| 105040 | Writes stalled for over 10 s | Node 1 was muted while the controllers were 1, 2 and 3, and node 3 was dead for good. So there was no quorum |
| 124961 | Idle node 5 appended one entry to each of two journals, 63 s into the rest | The checker's mistake: an hour had begun |

## The start of a sealed piece

`LeaderQueries.latestOffset` compared the start of a sealed piece, on a node that had refused to answer. Such a piece drops what its successor has cleaned, so its start can pass the partition's.
The check now compares the start only where the piece is served. Every confirmed answer is judged as before, and so is the end offset of a refused one.

## The hole in seed 113403

No damage was injected. Node 1's disk was full from 8.7 s, the node restarted at 16.6 s, and its disk was full again from 21.3 s. By 24.9 s it was in sync and led journal 1.
After 30 s of rest, the audit couldn't read offsets 89 to 91 of one partition there. The read failed with an error, and gave no wrong answer.
A replay that read the other two replicas found them whole and identical, so nothing was lost. But nothing had mended the hole by then, and its cause wasn't found.

## The entries in seed 124961

A replay shows the ledgers' clock at 1,800,010,795,780 ms after 88.739 s, so a full hour fell at 92.959 s. The two entries followed at 92.994 s, which is what `HourKeeper` does for each ledger that isn't empty.
The check of silence now knows that moment beforehand, and excuses the few seconds after it, as it does after a partition goes home.

## Two seeds from an earlier run

Schedules 28060 and 42675 passed at `4ecd9dfd`, which proved little, since its timing differed. Each has since had its cause fixed, and has a story that doesn't rest on timing:
[a very slow disk kept its hot journal](../bugs/producers/overload-moves-a-leader.md), and [cleaning rested on a backlog](../bugs/storage/cleaning-rests-on-a-backlog.md).
