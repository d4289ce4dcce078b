# Periods that outlast a leader
<!-- index: Storage | every periodic duty, and what a change of leader or a restart does to it -->

**Problem.** [Changes of leader put off erasing for good](../bugs/bucket/changes-of-leader-put-off-erasing.md), since a duty's period began afresh with each. The list below is from a search of the product for durations of ten seconds or more.

| way to carry a period on | verdict |
|---|---|
| Commit the time of each turn | Thorough passes do. For the rest it would make an idle cluster write |
| Do the duty as soon as a leader starts | Right for pruning, which nothing can be deleted without. For passes and evictions, every failover would read tens of maps at once |
| **End each period at a multiple of the journal's clock** | Chosen for the rest (`LeaderTerm.startOfPeriod`). That clock is handed on, so some leader is always there when a period ends. It stores nothing |

## Began afresh, and are fixed

| duty | period | now |
|---|---|---|
| Deleting a journal's old backups, which frees retired objects | 1 h | After each leader's first backup |
| Deleting the catalog's old backups | 1 h | After each saver's first backup |
| The pause before a pass, which erases | 10 min | By the journal's clock, and after the leader's first try at a backup |
| Eviction | 5 min | By the journal's clock |
| Writing recent uploads as a run | 5 min | By the journal's clock |
| The limit on holding passes for a table's first copy | 3 h | From the age of the latest backup |
| The warning of a late backup | 10 min | [From the age of the latest backup](../bugs/bucket/a-late-backup-passed-for-healthy.md) |
| The search for groups' expired offsets | 10 min | By the journal's clock |

## Were right already

| duty | because |
|---|---|
| Thorough passes and merges; the grace of retired objects | Their times are committed |
| Uploads; retention; cleanings; the expiry of producers and transactional ids | They go by the times in the journal's state |
| Backups; the search for hidden versions; checks of the prefix; erasing deleted topics from the disks; reloading certificates and the warning of their expiry | The first turn comes at the start |
| Samples of the bucket | Each leader starts at a random point of the period |
| The scrub of the disk | It starts at once, from a position that it notes every five minutes |

## Begin afresh, and stay so

| duty | why |
|---|---|
| The grace before a node's replicas are rebuilt, and the controller's other timeouts | A new controller has heard from nobody, and must not take that for silence. It takes a new controller every few minutes to put a rebuild off |
| Sorting a segment, after 30 minutes | It only makes reads faster |
| A controller's scrub of its files, every 5 minutes | A start reads them too |
| Letting wholly expired objects go before the backups that name them | It needs a leader that has seen the retention unchanged. Otherwise they go with the other retired objects |
| Rests after a failure, and waits of a minute or less | A leader that lasts under a minute is an outage |

A pass that a change of leader cuts short begins again. An idle journal's clock is a matter of its own: it must count the time since its last entry across a restart of all its nodes.
