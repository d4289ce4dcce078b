# Every hostile neighbour, on eighteen cores
<!-- index: Measurements | all 32 cases pass on cores of their own, after two faults of the harness were mended; three miss on shared ones -->

`bin/neighbours` [had failed on six busy cores](neighbours-on-six-cores.md). Here it had 18 cores of a 32-core virtual machine, whose other cores and whose disk were busy.
It ran in two parts, and never in one piece. Each cell is one run: the quiet tenant's p99 for writes, for old reads, and for the slowest of logins, listings and creations, in ms. The limits are 100, 100 and 1,000.

| case | `c453586f`, with the harness as it was | `782632ab` |
|---|---|---|
| `none` | 11; 10; 26 | 15; 11; 25 |
| `half-sent-requests` | 11; 10; 27 | 9; 9; 23 |
| `unread-replies` | 7; 10; 18 | 14; 14; 30 |
| `many-members` | 20; 25; 55 (miss) | 31; 32; 69 |
| `largest-messages` | 50; 33; 63 | 34; 25; 42 |
| `full-quota-writes` | 27; 26; 35 | 33; 31; 37 |
| `producer-churn` | 30; 16; 37 | 18; 23; 34 |
| `abandoned-searches` | 34; 7; 44 | 8; 9; 21 |
| `sqs-small-requests` | 72; 75; 134 | 72; 77; 126 |
| `sqs-large-messages` | 68; 71; 121 | 31; 34; 50 |
| `sqs-without-a-key` | 91; 8; 113 | 8; 12; 24 |
| `generated` | 136; 308; 305 (miss) | 40; 37; 102 |
| `filling-disks` | 25; 11; 28 | 29; 20; 36 |

| case | `c453586f`, with the mended harness | `782632ab`, while other clusters shared ten of the cores |
|---|---|---|
| `explosive-pattern` | 9; 8; 25 | 36; 34; 65 |
| `large-offset-metadata` | 25; 27; 45 | 51; 53; 140 |
| `repeated-offset-fetch` | 6; 4; 22 | 28; 20; 46 |
| `repeated-topic-produce` | 4; 4; 13 | 21; 16; 39 |
| `repeated-topic-alter` | 10; 9; 25 | 44; 53; 87 |
| `mass-topic-creation` | 64; 70; 129 | 128; 208; 228 (miss) |
| `oversized-alter` | 3; 2; 9 | 22; 29; 42 |
| `topic-churn` | 31; 36; 60 | 91; 121; 242 (miss) |
| `waiting-joins` | 3; 2; 15 | 29; 23; 81 |
| `many-partitions` | 12; 12; 24 | 28; 29; 49 |
| `inflating-batches` | 7; 2; 11 | 13; 14; 30 |
| `absent-group-deletions` | 3; 2; 8 | 18; 15; 38 |
| `silent-strangers` | 4; 3; 168 | 19; 18; 243 |
| `stranger-key-updates` | 3; 2; 11 | 12; 11; 21 |
| `tenant-key-updates` | 3; 2; 9 | 9; 9; 20 |
| `pipelined-http` | 4; 2; 8 | 9; 8; 21 |
| `unfinished-peer-hellos` | 6; 3; 12 | 10; 10; 27 |
| `silent-crowd` | 4; 3; 336 | 20; 25; 351 |
| `hello-crowd` | 6; 5; 26 | 39; 22; 64 |
| `generated` | 13; 15; 29 | 47; 52; 134 |

- **On cores of its own, every case has passed.** No operation failed in any run on eighteen cores, no node died, and the controller never changed. No change to the nodes was needed.
- **`largest-messages` hasn't regressed.** On the shared cores it missed twice more, with 162; 155 and 123; 112, where `none` gave 36; 29 and 19; 21. Those nodes had only just started, and the first second decided it.
- **The least room** is beside `sqs-small-requests`, `mass-topic-creation` and, in one run, `sqs-without-a-key`. Those weren't traced.
- One run on eight cores that were many times oversubscribed measured nothing: requests took 12 s or timed out, and the second attacker couldn't start.

## Two faults of the harness

**The attacker took the nodes' cores.** `generated` missed twice, with 136; 308 and 139; 299, and only for its first two seconds, in which 128 threads log in and build their requests.
Each node's loops and engine then waited for a core three to five times as long as they ran, while the nodes used about a third of the cores. `-XX:ActiveProcessorCount=4` was meant to prevent that, but doesn't confine threads.
The attacker now runs at the lowest priority. It got through as many misdeeds: 1,032 and 1,058, against 1,023 and 1,039. So an attacker's use of the nodes' own machine isn't measured.

**`many-members` couldn't reach its 125,000 joins.** A refusal for a quota waits for a count that is taken once a tick, so 192 connections made only 44,000. It now has 960, and makes 194,000.
In a first run with those, before the attacker's priority was lowered, it gave 43; 52; 125.
