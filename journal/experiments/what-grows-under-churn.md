# What grows while tenants come and go
<!-- index: Reviews and checks | two leaks, several caches that fill slowly, and the bills of deleted tenants -->

An independent test of load saw the live heap rise by 1 MiB a minute for half an hour. This run traced that.

Three nodes with 512 MiB took 200 messages a second for 45 minutes. Each second a tenant was created, made two topics, a transaction, a consumer group and a queue with dead letters, and was deleted.
One node's live heap went from 29 MiB to 48, where it stood for the last ten minutes. Its folder went from 31 MiB to 39, its open files from 182 to 194, and its threads stayed at about 63.
Two heap dumps, 22 minutes and 1,300 tenants apart, were compared by the field that holds each object.

| held by | grew by | verdict |
|---|---|---|
| The controller's recent commits | 2.2 MB | Ends at 4 MiB, which it reached |
| The index's cache | 1.9 MB | Ends at a 64th of the heap |
| The group library's list of its tables | 1.1 MB | **A leak.** It kept a reference for each table that a group ever had, up to 10,000 in each shard, or 100 MB on this node. Each check for expiry now clears them |
| Groups' shards, as they were first used | 0.5 MB | Their number is fixed |
| Producers' rows, also of deleted topics | 0.5 MB | They expire after a day, and the heap bounds them. They are also what grew in the checkpoints |
| Names of deleted topics; subjects of recent commands | 0.5 MB | End at 10,000 and 250,000 |
| Deleted tenants' rows in the ledgers and the catalog | 1.0 MB | **Grows for good** |
| Deleted tenants' accounts | 0.05 MB | **A leak.** Pruning spared every name with a row, and a deleted tenant keeps one |

A second run of 39 minutes, with both leaks mended, kept those references and accounts flat. Its heaps still rose, to between 50 and 54 MiB. Ratis was caching 13,900 entries, where it had just dropped them at that point of the first run.
So neither run was long enough to show every cache full.

**A third run lasted an hour,** with 3,500 rounds, a fifth of them in one lasting tenant. The heap rose by 0.7 MiB a minute to 61 MiB, fell to 53 when Ratis dropped its entries in the 50th minute, and ended at 58.
Open files stayed between 203 and 229, and threads between 72 and 75. The store went from 21 MiB in the third minute to 30, of which 4 were another reserve file. Dumps at 30, 45 and 60 minutes showed no new leak:

| held by | KiB | ends at |
|---|---|---|
| The index's cache | 1,918, 3,205, 4,671 | A 64th of the heap, which would take about 100 minutes |
| The controller's recent commits | 2,756, 4,069, 4,428 | Reached |
| Memtables | 2,685, 3,781, 4,005 | What the log's cache holds; nearly reached |
| Producers' rows | 331, 487, 726 | A day's |
| Hashes of deleted topics' names, twice | 212, 302, 424 | 10,000 |
| Logins that the audit log has told of | 150, 229, 301 | 50,000 |
| The settings of the lasting tenant's deleted groups | 302, 452, 606 | Its quota of groups or partitions |
| Deleted tenants' rows | About 500 in each quarter of an hour | **Never** |

So an hour is still too short to see the heap level off, and the checkpoints, which hold producers and bills, still grew.

**A fourth run went over twice as fast,** at 3d870e1d with 384 MiB: 7,963 rounds in 56 minutes, half of them in one lasting tenant, and none failed. The caches had filled by the second half.
Just after each time that Ratis dropped its entries, one node's heap stood at 49.3, 57.2 and 58.5 MiB, after 3,051, 6,060 and 7,675 rounds. Open files stayed between 218 and 235 from the sixth minute on.
Two dumps, 1,352 rounds apart, showed all that still grew by over 50 KiB:

| held by | KiB | ends at |
|---|---|---|
| Subjects of recent commands | 768, 1,536 | 250,000. The table doubles |
| The settings of the lasting tenant's deleted groups | 3,074, 3,688 | Its quota. They outlast a group, as in Kafka, or a queue that is made again would lack its dead-letter topic |
| Deleted tenants' rows | 3,122, 3,739 | Never |
| Producers' rows | 936, 1,133 | A day's |
| Transactional ids, also of deleted tenants | 730, 879 | A week's |
| Pages of index entries | 161, 273 | Not traced |
| Logins that the audit log has told of | 420, 500 | 50,000 |
| Hashes of deleted topics' names | 1,006, 1,066 | 10,000 |

The controller's recent commits and the memtables were level. So were the data files, at 8 to 9 MB from the ninth minute on, and the controller's folder, which swung between 6 and 11 MB.
The store's folder still rose, from 25 to 40 MiB, because it holds two checkpoints, and reserve files for three more. Those carry the bills, producers and transactional ids above.
So apart from the bills, what grows has a limit, but it would take a week to reach them all.

**Why those rows stay.** A deleted tenant's totals are its bill, which the manual says stays, and its catalog row keeps a later tenant of that name from its groups. They take about 750 bytes on each of three nodes, and less in a larger
cluster, so 30,000 deleted tenants take 22 MB. Dropping them would delete what nobody asked to. The archive of hours can't stand in: it expires, and totals must add up from what the nodes alone report. Nothing was built.

**Tests.** `QuotaTest.theAccountsOfTenantsThatAreGone…`, and `UsageLedgerTest.aPayerWhoseHours…`, which is expected to fail. The library's list has no test of its own.
