# Every hostile neighbour, on six cores
<!-- index: Measurements | no error and no change of leader in any case, but many delays miss their limits on crowded cores, as some of 0.3.0's do -->

`bin/neighbours` had not been run whole since the TLS path was rewritten. It ran in pieces, with three nodes, the quiet tenant and the attacker on six cores of a host that was very busy.
Each cell is one run: the quiet tenant's p99 for writes, and then for old reads, in ms. Both limits are 100.

| case | 0.3.0 | 37a3c9ae | a patched build shortly before, with no class archive |
|---|---|---|---|
| `none` | 19; 19 | 24; 23 | 69; 80, 41; 30 |
| `explosive-pattern` |  | 95; 129 (miss) |  |
| `large-offset-metadata` |  | 209; 344 (miss) |  |
| `repeated-offset-fetch` |  | 29; 56 |  |
| `repeated-topic-produce` |  | 40; 83 |  |
| `repeated-topic-alter` |  | 24; 27 |  |
| `mass-topic-creation` |  | 54; 63 |  |
| `oversized-alter` |  | 16; 22 |  |
| `topic-churn` |  | 43; 58 |  |
| `waiting-joins` |  | 42; 34 |  |
| `half-sent-requests` | 69; 83 | 71; 131 (miss) | 235; 884 (miss), 142; 419 (miss) |
| `unread-replies` | 98; 239 (miss) | 95; 115 (miss) | 463; 1242 (miss), 130; 206 (miss) |
| `many-partitions` | 113; 110 (miss) | 71; 99 † | 193; 175 (miss), 470; 663 (miss) |
| `many-members` |  | 123; 367 (miss) † |  |
| `largest-messages` | 223; 478 (miss) | 539; 1131 (miss) † | 490; 866 (miss), 703; 1006 (miss) |
| `producer-churn` |  | 96; 195 (miss) † |  |
| `abandoned-searches` |  | 273; 459 (miss) † |  |
| `absent-group-deletions` |  | 131; 352 (miss) † |  |
| `filling-disks` |  | 157; 1237 (miss) † |  |
| `inflating-batches` |  |  | 40; 59 |
| `full-quota-writes` |  |  | 123; 287 (miss) |
| `silent-strangers` |  |  | 60; 84 |
| `stranger-key-updates` |  |  | 105; 154 (miss) |
| `tenant-key-updates` |  |  | 102; 111 (miss) |
| `pipelined-http` |  |  | 71; 104 (miss) |
| `unfinished-peer-hellos` |  |  | 61; 78 |
| `silent-crowd` |  |  | 81; 142 (miss) |
| `hello-crowd` |  |  | 58; 65 |
| `sqs-small-requests` |  |  | 273; 1275 (miss) |
| `sqs-large-messages` |  |  | 281; 1992 (miss) |
| `sqs-without-a-key` |  |  | 671; 1797 (miss) |
| `generated` |  |  | 429; 1409 (miss) |

† Other work shared those six cores by then.

- **No operation failed, no node died or ran out of memory, and the controller never changed.** Node 1's logs of the two long runs show no change of leader, also beside 8 MiB messages. In one run `many-members` didn't reach its count.
- **It did not pass.** With no attack the p99 was 19 to 69 ms, against 8 on an idle machine, so these runs can't tell whether it would there.
- The whole build was level with 0.3.0 in three of the four attacks that both met. The patched one was two to four times slower, perhaps for its cold code.
- **`largest-messages` was worse in all three runs,** at 490 to 703 ms against 223. None of them was clean, and the cause wasn't traced. Run that first on an idle machine.
