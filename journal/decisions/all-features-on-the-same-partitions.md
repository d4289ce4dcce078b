# All features on the same partitions
<!-- index: Testing and measuring | one fault campaign has transactions, a table, a queue and large messages share four moving partitions -->

**The problem.** The recorder gave transactions, compaction and queues a topic each, and `bin/test` turned on none of them. Most bugs that independent tests found in 0.2.0 needed two features on one partition, or a large message.

**Options.**

| Option | Verdict |
|---|---|
| Pass all the existing flags at once | The features would share nodes, but still no partition |
| A new recorder and checker for mixed histories | A second copy of three checks |
| Let the three existing loads share one topic (`--together`) | Chosen. Each reader passes over the others' messages, so each check stays as it was |

**What makes them meet.**

- A message that may commit has a key of its own, so compaction must keep it. One that will be aborted has a key of the table, whose value it must not displace.
- The `read_committed` queue must deliver every acknowledged value and tombstone, though cleaning runs every few seconds, and no message of an open or aborted transaction.
- Compacted topics aren't tiered, so the policy is `compact` for 40 s and `delete` for 30 s in turn. Messages leave the disks after 20 s.
- Every 8 s one value has from 512 KiB to nearly 8 MiB.
- A librdkafka consumer follows the transactions beside the Java ones. A run fails if no Java reader of transactions was sent to a follower, or if no controller was replaced.

Stalls are timed on the usual partitions, which share the journals, and not on these four.

**Sizing it.** These runs were made on cores that other work shared. Each broke no promise but the one on time, if any.

| Load | Cores | Longest stall | Wait after all nodes were killed |
|---|---|---|---|
| Transactions without a pause, a large value every 4 s that stays, the table read every second | 4 | 35 s or more, at the start | 79 s |
| The same | 7 | 5.5 s | 66 s |
| As it is now, with `--thorough` | 7 | 8.4 s | 47 s |
| As it is now, twice | 7 | 7.3 s and 6.2 s | 24 s and 23 s |

The limits are 10 s and 60 s. In the second run all journals had leaders after 16 s, and Java's writers were served after 30 s. But the cold nodes' threads waited for a CPU 78% of the time,
so librdkafka's requests kept outlasting its timeout of 3 s, and two controllers handed over for want of answers to their pings. The load was cut before the test was added, and the test has ten cores to itself.

**A mistake.** At first the test asked that node 4 be a controller at the end, and failed in a full run that kept every promise. Node 4 shares a rack with node 1, so it gives the place back to node 2 or 3.
The test now looks in the nodes' logs for a set of controllers with node 4.

**What it found.** [A replica that was behind reported messages as lost](../bugs/bucket/a-laggard-reported-a-loss.md).
Debian's `confluent_kafka` aborts Python after some thousands of calls of `Message.headers()`, so its reader tells messages apart by their values.
