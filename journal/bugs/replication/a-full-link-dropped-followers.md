# A leader whose own link was full dropped sound followers
<!-- index: Replication and health | its journals ran on two copies, for no gain -->

**Found by** a search for why some writes waited 50 s on a full link. Twenty-four producers each kept 2 MB waiting for one card of 100 Mbit/s. Up to eleven of its fifteen journals were down to two copies in sync.

**Cause.** TCP shares a full card unevenly, so one follower is often over 1.2 s behind the other. It was dropped for that, but was still sent every entry.

**Fix.** Lag doesn't count while the links to all followers are full. A follower with a slow card fills only its own, and is dropped as before.

| 140 s, one run each | journals with two copies at the end | messages | slowest write |
|---|--:|--:|--:|
| Before | 5 | 88,157 | 53 s |
| After | 0 | 80,738 | 43 s |

**The long waits** are mostly something else. The few partitions that had reached hot journals got half of the link, since those have connections of their own. The rest take turns by journal, and not by tenant,
so three tenants in one journal get a third each, in batches of 1 MB. No write is refused or misplaced for it, and we left that.

**Cost.** About 8% of the throughput on a full link, since commits wait for the slower connection.

**Test.** `FullLinkTest.aFollowerThatLagsOnAFullLink…`.
