# A recorded check of transactions, bills and reads from followers
<!-- index: Reviews and checks | No loss in 133 faults; a split holds transactions open, and faults let groups past their quota -->

A model that wrote none of the product recorded what stock clients sent and got back while nodes failed, and checked that against the promises.
Five nodes ran in network namespaces, with a bucket that was paused and killed in most runs, and with partitions moving throughout.
The clients were Java 4.4, librdkafka 2.0.2 and kafkajs. The machine had 32 cores, shared with other work, so the times say little.

## Runs

All but the first had three zones and the new clients. A storm has up to three faults at once. An abrupt restore follows the destruction of every disk under load.

| seed | commit | faults | besides | load average |
|---|---|---|---|---|
| 93101 | 32deb982 | 3: a slow disk, a hung one, a slow node | front door | up to 140 |
| 93103 | 32deb982 | 7: kills, a pause, a cut, old and empty disks | two restores | 81–138 |
| 93104 | 32deb982 | 2: three full disks | TLS, two restores | 78–100 |
| 93105 | 9f7573d7 | 6: as 93103, and a hung disk | queues, two restores | 86–121 |
| 93106 | 9f7573d7 | 22, in storms | abrupt restore | 103–121 |
| 93107 | 9f7573d7 | 14, in storms | TLS, queues | 68–114 |
| 93108 | 9f7573d7 | 2: full disks, once all five with their reserves gone | | 56–80 |
| 93109 | 9f7573d7 | 2 | abrupt restore | 105–114 |
| 93110 | 690d787e | none | queues | 74–103 |
| 93111 | 690d787e | 14 kinds, with damage and lost quorums | TLS, two restores | 70–153 |
| 93112 | 690d787e | 28, in storms | two restores | 71–150 |
| 93113 | 690d787e | 2 | abrupt restore, 24 topics being recreated | 101–111 |
| 93114 | 52de0241 | 8, with new controllers and a split | front door, two restores | 42–68 |
| 93115 | 52de0241 | 21, in storms | queues | 50–68 |
| 93116 | 52de0241 | 2 splits | front door | 14–18 |

Seed 93102 was abandoned, because a mistake in the check's set-up kept its Java transactions from starting.

## What held

| promise | record |
|---|---|
| Nothing is lost, and an offset holds one message | 3.8 million acknowledged messages |
| Transactions are atomic, and `read_committed` shows only what committed | 14,647 commits and 30,315 aborts from Java; 8,312 and 1,864 from librdkafka. Up to 7,181 aborts in a partition |
| Offsets change with their transaction | 10,748 stable offsets fetched, but see 93103 below |
| Zombies are fenced | 601 tried to commit, and none did |
| Consume, transform and produce is exactly once, in order | About 28,650 messages through each protocol |
| Markers get past a suspension, and past full disks that still have a reserve | 95 suspensions, and three faults with full disks |
| The stable offset never falls, or passes a transaction that goes on to commit before it is asked to | 48,314 answers |
| Followers show what leaders do | 51,123 `read_committed` messages read while Java had a preferred replica |
| Bytes in are exact, hours add up to the total, and a closed hour stays | 1,486 complete bills, 624 of them over two hours. The nodes' clocks were set ahead for that |
| Groups' offsets survive, and those of a deleted topic don't return | 25,354 commits, to 1,500 groups and 399 short-lived topics |
| A rate holds for the cluster | The busiest minute had 104% |
| A restore has all that it states | Twelve restores lost nothing. Three abrupt ones lost no message from before their stated time |
| Queues deliver until finished, and not afterwards | 267,894 deliveries. A vanished worker stalled nothing for 15 s, in four runs |
| Compaction keeps last values | 785 scans, with 273,625 messages removed |
| Overload alone reorders nothing, and a hung disk is left | Seed 93110; writes resumed within 4.3 s in 93101, and 2.2 s in 93111 |

## What didn't

1. **A split holds transactions open** (93116). With two nodes cut off from three, and clients reaching all, four transactions with a timeout of 10 s held stable offsets for 24 to 29 s, until the heal.
   One's commit had returned 18 s earlier. The promise asks only that both journals have leaders. They were probably on opposite sides, which the record doesn't show.
   In storms and after lost quorums, the longest was 34 s.
2. **Faults let groups past their quota.** One client, making one group at a time, took a limit of 20 to between 21 and 25 in most runs, always during a fault or just after it.
   A lost node's groups count again only as others load them, and the extra ones stay.
3. **Default librdkafka had 343 messages reordered** (93101). For 319, a hung or slow leader had been replaced, which is a known issue. The other 24 came just after journals were handed back to a healed node,
   as another node's flushes began to take 200 ms. That the hand-back caused it is inferred from the times.
4. **122 acceptances were answered `InvalidRecordState`, but never delivered again** (93107, 93115). The client may have retried one that had been stored. No promise covers this.
5. **Default librdkafka took 11.5 to 14.3 s to write again** behind a front door, at a load of over 100 (93101). It took 11 s once without a door (93105).

After 5a726475 changed the hand-back, seed 93101 was run once more, on 9936c9cc, with the new clients too. Nothing was reordered, and librdkafka wrote again within 4.4 s.
The load was only 23 to 49, so that doesn't show that the change was the cause. The counts above leave this run out.

## Mistakes in the check

| seed | alarm | cause | now |
|---|---|---|---|
| 93103 | 22 offsets read back as none | Java's admin client leaves out a partition that has an error, such as `UNSTABLE_OFFSET_COMMIT`. That record can't tell the two apart | Partitions are named, and errors counted. It never recurred |
| 93105 | A queue stalled | It had every message, and the group that it was compared with was behind | Only later offsets count, and writes count too |
| 93109 | A deleted topic's offset came back | The restore's stated time was before the deletion, so probably the old topic came back. Its id wasn't recorded | Ids are recorded, and 93113 held |
| 93114 | Writes stalled for 56 s, and transactions for 63 s | The split was aimed by the first controllers. The new ones' majority was on the small side | Seed 93116 has the intended split, and writes resumed within 6.1 s |

## Two checks that had become looser

- Each ShareFetch's times are now recorded. A delivery after a confirmation is excused only if its fetch was sent earlier, and its own acknowledgement wasn't confirmed. None needed that excuse.
- The drain waits only for a partition that departed workers alone own. Reaching its limit is a violation, and so is a departed worker that is still listed after 55 s of calm.

The checkers found all of 33 kinds of planted wrong answer. Nobody else has reviewed the changed checks.

## Not checked

Tenants' own logins and ACLs, since the TLS runs used an operator's; billed reads, requests and stored bytes; other quotas; kafkajs's transactions; `read_committed` queues; power cuts; two bad disks; accepted loss; upgrades; erasure.
Kills came at any time, but none was aimed at a checkpoint's renewal.
