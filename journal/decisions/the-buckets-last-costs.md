# The bucket's last costs
<!-- index: Storage | one GET for a proof and a derived checksum; the rest is near the floor of TLS and the kernel -->

**Problem.** A bucket cost a fifth more CPU, 3.4 µs a KB of it in its own threads, and [three cold runs with one had fallen behind](objects-off-the-heap.md#together) at 140,000 messages a second a node.

| a profile at 120,000 a node, in which the bucket's threads were 11% | % of the node |
|---|--:|
| Receiving; decrypting | 1.1; 1.0 |
| Sending; encrypting | 0.8; 1.0 |
| Reading the log; searching its index, and announcing the reads | 1.2; 0.8 |
| Copying into the object; out of Netty's buffer | 0.4; 0.4 |
| Checksums of cold bytes, for the server and for the proof | 0.5 |
| Netty's layers | 1.4 |
| Requests: signing, dates, XML and virtual threads | 1.2 |

**The floor.** Alone in a JVM, the client took 0.45 µs a KB for a PUT and 0.6 for a checked GET. Filling adds about 0.4, so the floor of this design is about 1.5.
A request costs a loaded node about 1 ms, since a dozen a second leave its code cold. The benchmark's short periods make many of them.

## Options

The first three were compared by the profiles of nodes with different builds in one cluster, in one run on a busy machine. Take them for rough.

| | gain by itself | |
|---|---|---|
| A proof is one GET, checked a block at a time (`ObjectScan`) | About 3 GETs for 14, and a buffer of 2 MiB for 8. About 0.3% of the node | Kept. A broken connection now repeats the whole object |
| The object's CRC32C is derived from its frames' (`Checksums`) | 0.25% | Kept |
| Parts of 4 MiB for large pages, and larger writes to TLS | Perhaps 0.2% | Not kept. The client alone showed none, and on the heap such parts are humongous |
| One search of the index for 4 MiB, and one parser of dates | 0.3% by the profile before; not measured after | Kept |
| Pieces, reads and low-water marks from 64 KiB to 1 MiB; the pooled allocator | PUT 0.44 to 0.49, GET 0.56 to 0.75 µs a KB, in seven mixes | Within the noise, so unchanged |
| A signer of our own | 0.3% at most | Not built |
| TLS in the kernel, with `sendfile` | | This kernel has none, and objects aren't copies of the log's bytes |

**A wrong guess** was that copies and second checksums were half of the cost. They were a tenth, and the cost wasn't halved.

## Together

`benchmarks/service --rate 150000 --warmup 55 --seconds 45 --bucket-cores 3`, alternately, with other clusters on the machine's other 12 cores. The build had other gains too.

| | carried of 450,000 | µs a message | quiet p99, ms | the bucket's threads, µs a KB | failed requests |
|---|---|---|---|---|---|
| No bucket | all, all, all | 18.8, 18.8, 18.5 | 21, 20, 26 | | |
| Bucket | **426,000**, all, all | 23.3, 20.0, 20.4 | **272**, 32, 40 | 2.7, 2.3, 2.5 | 0, 0, 0 |

The medians' ratios are 1.09 for CPU and **1.9 for the p99.** The run that fell behind was the machine's first. The host took 0.8% in it, against at most 0.1%, and MinIO's three cores were full, which points at memory that had never been touched. That wasn't shown.
The sustained rates with and without a bucket weren't searched for.

At 40,000 a second on three shared cores, over HTTPS, three pairs gave 57.6, 58.2 and 59.3 µs against 58.4, 57.7 and 55.8, and p99s of 12, 16 and 19 ms against 17, 16 and 11. Downloads equalled uploads.
At 10,000, the bucket's threads took 1.2 times as much with only the quick compiler, in one pair.
Nodes of two cores with 300 tenants each reached a ceiling of 103,000 a second each with a bucket, whose threads took 0.21 of 1.85 cores. The run without one was cut short.

## `benchmarks/bucket-speed`

One run each, on four cores a node, on a busy machine.

| case | result |
|---|---|
| `rebuild --load 50000`, 2.7 GB | 10.5 s; 158 MB copied; quiet p99 25 ms |
| The same, 20.7 GB | 10.4 s; 157 MB copied; quiet p99 26 ms. So 540 GB should need little more than the grace of 180 s |
| `upload`; `rewrite` | 370 MB/s; 121 MB/s, with no other load |

At that rate a deleted topic's neighbours of 1 TB take 2.3 hours, which with 6 for the pass and 13 for backups is within a day. Beyond 2.2 TB on one node, or if the budget holds rewriting back, it isn't.

| `replay` | calm p99, ms | over that: hot replay; searches; crowd | the crowd's last first record; errors | stored over unexpired |
|---|--:|---|---|--:|
| Three nodes on three cores and all readers on one, 345 s | 22.7 | 1.3; 1.1; **2.4** | 12.8 s; 138 | 1.22 |
| Again | 22.9 | 1.5; 1.3; **4.2** | 13.3 s; 290 | 1.24 |
| Four cores a node, 135 s; the probe shared the readers' cores, and was 22 ms late | 3.9 | **3.5**; 1.3; **9.1** | 3.6 s; 0 | 1.42 |
| The same with a core for the probe, and pauses of 40 ms while calm | 37.9 | 0.4; 0.2; 0.7 | 3.2 s; 0 | 1.32 |
| Starved of CPU, 470 s, with stalls of 20 s | 78 | 1.0; 238; 256 | 20.9 s; 190 | 1.76 |

So a crowd still more than doubles the live p99, to 28 to 35 ms on four cores. In the first two rows the final check of the bucket was cut short.
