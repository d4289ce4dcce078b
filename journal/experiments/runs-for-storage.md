# Runs for storage
<!-- index: Measurements | disk use, recovery, backlogs, rebuilds and full disks, with every run -->

With [`benchmarks/storage.py`](../../benchmarks/storage.py): three nodes with default settings and the load generator, all on
one eight-core virtual machine with one disk. There are 150,000 partitions and every node holds them all, ten times its
share of a 30-node cluster. Above about 50,000 messages a second that machine misses the latency limits, so those runs
say nothing about latency. Each line is one run unless it gives several figures.

**Disk use**, on one node at the end of `storage.py mix DIR …`, at ac02726 (the second row at 7155003). Sparse topics take 3% of
the messages and keep them. Every message was verified.

| | log | unexpired | used | rewriting added | index and checkpoints added |
|---|---|---|---|---|---|
| `--rate 100000 --retention 30 --seconds 121` | 110 MB/s | 3,321 MB | 4,503 MB | 3.9% | 5.4% |
| the same | 109 MB/s | 3,351 MB | 4,565 MB | 4.4% | 5.4% |
| `--retention 10 --set disk.max.bytes=8000000000` | 152 MB/s | 1,609 MB | 2,456 MB | 4.7% | 4.5% |

The storage thread took 12 to 27% of a core. After the second run, 3,000 sparse partitions were read from their start with a
cold page cache: 7,269 messages, of the 7,260 or so to be expected, out of 13 GB of log on each node. The devices read 150 MB
meanwhile, and 168 MB in as long a time with no readers, so the scrub hides what they cost.

**Restarts**, with `storage.py restart DIR DIR2 DIR --rate 100000 --gigabytes 1 9.7`. A node logs `Recovered … in N ms`, and a
new leader `Took over journal J in …, N ms after its last entry`. Each pair below is one kill's recovery and failover, in ms.
The node is killed under load, and started again once that has ended. `DIR2`, for one of the survivors, was in memory.

| partitions on each node | disk used | commit | recovery / failover | longest that a client waited |
|---|---|---|---|---|
| 15,000, as in a 30-node cluster | 1.7 GB | ac02726 | 60 / 191, 90 / 94, **126 / 119** | 200 to 283 ms |
| | 11.3 GB | ac02726 | 87 / 104, 120 / 138, 97 / 143 | 185 to 414 ms |
| 150,000, ten times that | 1.9 GB | ac02726 | 158 / 210, **142 / 136**, **157 / 115** | 262 to 541 ms |
| | | 7155003 | 106 / 187, 105 / 182, **148 / 118** | 218 to 420 ms |
| | 11.3 GB | ac02726 | **194 / 119**, **191 / 174**, **172 / 126** | 219 to 301 ms |
| | | 7155003 | **170 / 132**, **210 / 170**, **176 / 137** | 270 to 377 ms |

Recovery is well under 500 ms, and always shorter than the clients' wait. With a node's usual share of the partitions it is
the same at both sizes, and was shorter than the failover five times in six. With ten times that share it was **longer than the
failover** nine times in twelve, and 30 to 70 ms longer at the larger size, for a reason that we haven't found. Most of it is the
warming up of a new JVM. [More](../decisions/recovery-in-a-cold-jvm.md).

At the target's scale, on [thirty four-core machines](../experiments/runs-for-rates.md#thirty-separate-machines) at 1,500,000 msgs/s, recovery was always
the shorter, by half or more. These are five kills at each size, at 62c92ef; each node was started again under that load. The failover is
that of its last journal.

| `--hot-retention` | disk used | recovery / failover, ms |
|---|---|---|
| 4s | 1.0 to 1.9 GB | 75 / 422, 94 / 329, 85 / 390, 82 / 264, 84 / 340 |
| 65s | 13 to 14 GB | 83 / 439, 128 / 468, 106 / 367, 97 / 437, 82 / 315 |

Since these runs, a starting node first [flushes the files of the last half hour](../bugs/storage/files-found-at-start.md), which is not counted in
`Recovered … in N ms`. Flushing 400 clean files, as many as 13 GB makes, took 76 ms in a separate test; 8,000, half an hour at peak, took 1.3 s.

**A store with the 150,000 files of 5 TB** opens in 1.6 to 2.0 s (`LargeStoreBenchmark`: small files, a warm directory cache, a new JVM, three runs).

**The live heap** was the same before and after filling from 2 to 11 GB on the two nodes that had been up all along: 120 and
121 MB with 150,000 partitions, and 56 MB with 15,000. The third had just restarted, with empty caches, and went from 88 to 102
and from 28 to 38 MB.

**Backlogs**, from a cold page cache, with `storage.py backlog DIR --seconds 40 --rate 40000`: 3,000 consumers read 2.5 GB
together while the standard workload runs. The producers are measured for the first 15 s, and calm runs alternate with those.

| producers' quiet p99 to the acknowledgement, ms | commit | calm | beside the catching up | ratio |
|---|---|---|---|---|
| All on eight cores | ac02726 | 27, 15, 17 | 28, 22, 27 | 1.0, 1.5, 1.6 |
| Three four-core machines, and the clients on a fourth | a8086bf | 48, 79, 118 | 90, 84, 75 | 1.9, 1.1, 0.6 |
| All on four cores, `--seconds 25 --rate 10000` | 7155003 | 16, 9, 9 | 69, 20, 24 | **4.2, 2.4, 2.5** |
| All on eight cores again, on another machine | 844615a, with the longer wait in line | 10, 20, 11 | 26, 28, 22 | **2.5**, 1.4, 2.0 |

The separate machines' hosts were busy, so that row says little. On four cores, which three nodes share with both generators,
it **misses the aim of twice**, most of all in the first second. [More](../decisions/pacing-backlog-reads.md). On eight cores the
consumers took 17 to 21 s, the last few without producers, and the devices read 3.1 to 3.2 GB, of which the nodes' own
housekeeping was up to 0.3 GB.

On the separate machines, a stock consumer of a partition that took 20 MB/s stopped for 14 s, and so fell well behind the cache.
It caught up within a second, while such a crowd was reading.

The last two figures are older, from bd9cd9b or before.

**Rebuilding** a node from an empty disk, with `storage.py rebuild DIR --gigabytes 2 --rate 50000 --seconds 70`: it copied
2,609 MB and was in sync after 26.8 s, under the default limit of 100 MiB/s. The producers' quiet p99 was 47 ms. (That run
had the generator's default connections and Zipf exponent.)

**Full disks**, with `storage.py full DIR --set disk.max.bytes=1500000000 --rate 60000 --seconds 50`: each node filled 25 to 30
times, writes were refused retriably, all 3,000,548 messages were verified, and every node ended in sync.

## Summary of the builds before 27be2b82

These figures are from builds before release 27be2b82. Three nodes and the generator of [`benchmarks/storage.py`](../../benchmarks/storage.py) shared one eight-core virtual machine and one disk,
and each node held 150,000 partitions. [The journal](runs-for-storage.md) has every run, with its build.

| `storage.py` | result |
|---|---|
| `mix DIR --rate 100000 --retention 30 --seconds 121` | A node used 4.5 GB for 3.3 GB of unexpired messages. Rewriting added 4% to what it wrote, and the index and checkpoints 5% |
| `restart DIR DIR2 DIR --rate 100000 --gigabytes 1 9.7` | Recovery after a kill took 105 to 210 ms, and 60 to 126 ms with a tenth of the partitions. That leaves out [flushing recent files](../../docs/internals/storage.md#starting), which took 76 ms for 400 and 1.3 s for 8,000 |
| `backlog DIR --seconds 40 --rate 40000` | 3,000 consumers that caught up together multiplied the producers' quiet p99 by 1.0 to 2.5. On four cores, at a quarter of the rate, it was 2.4 to 4.2, which **misses the aim of 2** |
| `rebuild DIR --gigabytes 2 --rate 50000 --seconds 70` | An empty node copied 2.6 GB and was in sync after 27 s, under the default limit of 100 MiB/s |
| `full DIR --set disk.max.bytes=1500000000 --rate 60000 --seconds 50` | Each node filled 25 to 30 times, and all three million messages were verified |

A store with the 150,000 files of 5 TB opens in 1.6 to 2.0 s (`LargeStoreBenchmark`: small files, a warm directory cache, a new JVM, three runs).
