# The sustained rate with everything on
<!-- index: Measurements | 0.3.0 sustains about 35,000 messages a second on a node of four cores, the new data path 148,000, and a later build 173,000 -->

The target is 150,000 messages a second for each node of four cores. The baseline comes first, then [the new data path](#the-new-data-path), and last [the build that met it](#with-a-cheaper-front-end-and-bucket).

Three such nodes ran on an otherwise idle 32-core AMD EPYC virtual machine, whose memory had been touched first. They had TLS, logins, 3,000 tenants with their own connections and groups,
and MinIO over HTTPS. The builds took turns under one generator. Every message was verified, and no request to the bucket failed during a hold.

```
benchmarks/service --quire LAUNCHER
```

| build | sustained msgs/s, all nodes | quiet ack p50; p99, ms | µs a message | cores a node | the bucket's threads, of those | uploaded; evicted, MB/s |
|---|--:|---|--:|--:|--:|---|
| 0.3.0 | 104,378 | 4.3; 40 | 51.5 | 1.79 | 0.33 | 106; 112 |
| `2349906e` | 116,640 | 4.4; 44 | 48.2 | 1.87 | 0.39 | 119; 127 |
| 0.3.0 | 139,968 | 4.5; 48 | 44.4 | 2.07 | 0.45 | 144; 143 |
| `2349906e` | 83,106 | 4.5; 42 | 64.5 | 1.78 | 0.32 | 86; 87 |
| 0.3.0 | 103,188 | 4.6; 49 | 56.9 | 1.96 | 0.38 | 108; 108 |
| `2349906e` | 86,185 | 4.1; 30 | 54.9 | 1.58 | 0.29 | 88; 94 |

**The medians are 104,000 for 0.3.0, and 86,000 for the build with the fixes since.** That is 35,000 and 29,000 a node. A run took 3.5 to 6 minutes.

- These ranges overlap. The machine waited ten times longer than usual for its host in the fourth run, and the sixth was capped by its search. [A fixed rate](#at-a-fixed-rate) shows more.
- **The quiet p99 binds, while half of the cores idle.** It rises slowly with the rate: about 30 ms at 45,000 to 90,000 a second, and 40 to 75 ms at 105,000 to 155,000. So a little noise moves the result a long way.
- The collector paused each node about once a second, for 10 ms at the median and 30 at most. That is 1% of the time, so it is a likely part of the p99. It wasn't traced.
- The engine's thread ran for 0.71 to 0.73 of the time at every rate, [even in an overload](../decisions/the-benchmark-behaves-as-javas-client.md#what-each-change-gained) at 210,000, with over a core idle.
- An independent measurement held 150,000 at a p99 of 23 ms with MinIO over plain HTTP. It also had another generator and free flushes, so HTTPS is only a guess at the difference.

## A fault of the search

In the sixth run two probes failed just after the warm-up, so the search never went above them, though its hold passed with room to spare. Now, if the first hold passes, holds climb by 10% until one fails.
The runs above are from before that change. It could have raised only the last two, since the others' first holds failed.

## The bucket's memory

A search writes up to 100 GB. Shorter retention doesn't free the bucket, since backups keep dead objects for 156 times `bucket.upload.seconds`, and topics that keep very little aren't uploaded at all.
So the script empties MinIO's large files 40 s after they were written, and fails a run in which a node meets one.

## At a fixed rate

On the same kind of machine, the builds then took turns at 35,000 a second for each node, held for 60 s. Every message was verified.

```
benchmarks/service --rate 35000 --quire LAUNCHER
```

| build | quiet ack p50, ms | p99, ms | µs a message | the collector's pauses a second |
|---|---|---|---|---|
| 0.3.0 | 4.5, 4.6, 4.5 | 43, 52, 42 | 56.7, 53.6, 52.3 | 0.8, 0.9, 0.9 |
| `a6e97662` | 4.7, 4.8, 4.8 | 56, 60, 63 | 54.3, 54.2, 54.0 | 1.1, 1.4, 1.3 |

**The fixes cost something: the p99 is 1.39 times 0.3.0's, and the ranges don't overlap.** CPU is the same, but the collector pauses half as often again. That points to more allocation or more live objects, and wasn't traced then. [A later pair](../decisions/what-the-slowest-writes-wait-for.md#marking-cycles) didn't repeat it.

## The new data path

`d8555903` has a thread for every loop, batches and objects off the heap, the bucket's client on Netty, one reading back of each upload, and [nicer background threads](../decisions/what-the-slowest-writes-wait-for.md).
The builds took turns on the same kind of machine, in this order, under the new build's generator. Every message was verified.
There wasn't time for six searches, so three of the runs are at fixed rates. The new build's searches began at `--start-rate 125000`.

| build | run | msgs/s a node | quiet ack p50; p99, ms | µs a message | cores a node | uploaded; evicted, MB/s |
|---|---|--:|---|--:|--:|---|
| 0.3.0 | search | 34,793 | 4.3; 35 | 48.0 | 1.67 | 110; 107 |
| `d8555903` | search | **147,885** | 7.4; 33 | 23.3 | 3.45 | 462; 463 |
| 0.3.0 | `--rate 50000` | over the limits | 5.8; 68 | 44.0 | 2.20 | 154; 158 |
| `d8555903` | search | **147,885** | 6.8; 31 | 22.9 | 3.39 | 462; 462 |
| 0.3.0 | `--rate 50000` | over the limits | 5.4; 110 | 42.8 | 2.14 | 156; 155 |
| `d8555903` | `--rate 150000` | **fell behind**, at 131,753 | 23; 133 | 25.4 | 3.36 | 401; 407 |

- Both searches gave the same figure since they take the same steps. Each held 164,000 for 60 s with a p99 of 55 and 50 ms, which is a miss, and then stepped down by a tenth. Both passed 150,000 for 10 s. **No run held 150,000 for 60 s within the limits.**
- In the last run the host took 5.5% of the CPU, against at most 0.1% in the others. It also began its hold sooner, so the compiler still took 0.16 of a core, against 0.02. It was stopped after 18 s, with hot reads 20 s late. The two causes weren't told apart.

**The cores bind now.** Of a node's 3.4, the client loops take 1.15, the engine 0.71, the hot links 0.55, the bucket 0.40, storage 0.29 and the flusher 0.24. The engine still waits for a core for 0.16 of the time.
In a profile at 80,000, a third of all samples were in the kernel, which on loopback includes waking the receiver, and no method of ours had over 2%.

## At a fixed 150,000

Two builds took turns under `benchmarks/service --rate 150000 --warmup 70`, to see whether the later changes to the bucket and to handovers had cost anything. Every message was verified.

| build | carried of 450,000 | quiet ack p50; p99, ms | µs a message | the host took | limits |
|---|--:|---|--:|--:|---|
| `d8555903` | 449,297 | 11.1; 64 | 22.7 | 1.2% | over |
| | 449,887 | 7.6; 42 | 22.8 | 0.0% | within |
| | 440,118, stopped after 17 s | 24; 93 | 25.7 | 5.8% | behind |
| `c8e3a86f` | 449,752 | 9.5; 60 | 22.8 | 0.1% | over |
| | 449,813 | 7.7; 39 | 22.8 | 0.0% | within |
| | 449,865 | 10.5; 53 | 23.2 | 0.4% | over |

They don't differ. **150,000 is carried, but within the limits in only one run of three.** Nodes use 3.4 of their four cores, so CPU binds.
Only the later build counted failed requests to the bucket, about 110 a run. Its samples may be meeting the objects that the script has emptied, which wasn't checked.

## With a cheaper front end and bucket

0.3.0 and `9ff87892` took turns on the same kind of machine, in this order, under the newer build's benchmark and generator. 104 GiB of its memory had been touched first.
Every message was verified, and no request to the bucket failed during a hold. The searches began at `--start-rate 140000`. There wasn't time to search 0.3.0 again.

| build | run | msgs/s a node | quiet ack p50; p99; p99.9, ms | hot read p99 | µs a message | cores a node | uploaded; evicted, MB/s | the host took: in the hold; in the run |
|---|---|--:|---|--:|--:|--:|---|---|
| 0.3.0 | `--rate 50000` | over the limits | 6.4; 95; 152 | 414 | 45.1 | 2.26 | 157; 156 | 0.0%; 0.0% |
| `9ff87892` | `--rate 50000` | within | 1.8; 9.8; 22 | 18 | 41.3 | 2.07 | 155; 155 | 0.0%; 0.0% |
| `9ff87892` | search | **193,418** | 12.6; 47; 77 | 434 | 18.3 | 3.53 | 603; 597 | 0.0%; 0.0% |
| 0.3.0 | `--rate 50000` | over the limits | 5.2; 67; 96 | 202 | 42.5 | 2.12 | 154; 155 | 0.0%; 0.0% |
| `9ff87892` | `--rate 50000` | within | 1.8; 9.3; 25 | 18 | 41.2 | 2.06 | 156; 155 | 0.0%; 0.0% |
| `9ff87892` | search | **173,356** | 8.5; 30; 46 | 144 | 18.9 | 3.27 | 540; 542 | 0.0%; 0.0% |
| 0.3.0 | `--rate 50000` | over the limits | 8.3; 154; 257 | 1,106 | 45.8 | 2.31 | 154; 159 | 1.5%; 1.6% |
| `9ff87892` | `--rate 50000` | within | 2.8; 16; 32 | 39 | 44.5 | 2.22 | 158; 153 | 2.1%; 1.9% |
| `9ff87892` | search | **65,938** | 4.7; 20; 33 | 47 | 39.1 | 2.58 | 206; 204 | 6.4%; 14% |

The searches' other steps follow, but for each one's first. They are thousands a second for all three nodes, and then the quiet ack p99 in ms. A miss is bold, and most ended early.

| search | probes of 10 s | holds of 60 s |
|---|---|---|
| First | 504: 47; 605: **90**, **104**; 552: **137**, **88**; 528: 40 | 528: 38; 580: 47; 638: **80** |
| Second | 504: 38; 605: **93**, **83**; 552: 42; 578: **63**, 48 | 578: **75**; 520: 30 |
| Third | 420: **197**; 210: **66**, 49; 252: **101**, **91**; 230: **115**, **124**; 220: **125**, 44 | 220: **57**; 198: 20 |

- **The median is 173,000 a node, so the target is met where the host leaves the cores alone.** 193,000 was held once and missed once, and 176,000 was held in the first search too.
- **The third search reached 44% of the target.** The host took 14% of the machine's CPU, well over the 5% at which a run should be repeated. There wasn't time to, so it counts as it is.
- At 193,000 the client loops take 1.28 of a node's 3.53 cores, the hot links 0.63, the engine 0.56, the bucket 0.48, storage 0.27 and the flusher 0.24. The engine waits for a core for 0.15 of the time.
- At 50,000 the gain is in the delays. CPU is nearly the same, and the ranges overlap. The collector pauses a node 0.1 times a second, against 1.5 to 2.
