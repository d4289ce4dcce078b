# 1.5 million messages a second on thirty machines
<!-- index: Measurements | the target rate on separate machines, and what stops it -->

Every run: 150,000 partitions, 1 KB messages, `-Xmx2g`, one run each. The virtual machines' traffic goes through tunnels
that use their own cores, and their hosts took from 0 to 2.6 cores from each, more as the runs went on. So runs differ by more
than what we changed. No run lost, repeated, reordered or changed a message.

| | brokers | Zipf | changed | acknowledged | kept up? |
|---|---|---|---|---|---|
| a | 4 cores | 0.5 | 4 MiB window, BBR | not totalled | No. Commits took 40 to 90 ms |
| b | 4 cores | 0.5 | 16 MiB window, CUBIC | 1,375,000 | No. Commits took 32 to 76 ms |
| c | 4 cores | 0.5 | 1 MB client batches | 1,381,000 | No. Some load machines had lost 1 to 1.8 of their 4 cores |
| d | 8 cores | 0.5 | 30 load machines instead of 15 | stopped early | All but the few hottest partitions |
| e | 8 cores | 0.2 | | 1,501,000 for 300 s | Yes, after 25 s of backlog from the run before. Hot p99 1.3 s, quiet 299 ms |
| f | 8 cores | 0.5 | Self-sizing allowance, BBR, default settings | 1,501,000 for 300 s | No. The hottest partitions' consumers fell 10 s behind, and lost 1% to retention |
| h | 8 cores | 0.5 | Allowance fixed at 4 MiB or more | 70 s | No better, and the quiet p99 rose from about 160 to 400 ms |
| i | 8 cores | 0.2 | Default settings, BBR; hosts now taking the most | 300 s | No. A third of the generators fell steadily behind |
| k | 8 cores | 0.2 | As i, with CUBIC | 300 s | No. Seven of the thirty generators fell behind; five brokers were losing about 2 cores each |

**Wrong guesses.** After d we blamed the network between one pair of machines: the hottest partition never passed 20 MB/s. A
plain TCP stream beside run e moved 150 to 230 MB/s. The likelier cap was ours: a tenant's share of the window was divided by all
the tenants in it, quiet ones too (a-window-that-sizes-itself.md). After f we blamed the new allowance, and h showed that
opening it only lengthens the queues.

**What is left.** A producer has five requests in flight, and a commit waits for the slowest of three machines. Where one of
them is starved of CPU, a partition's rate is five batches for each of its slow commits. Such a node is seldom 1.2 s behind, so
it stays in sync, and replicas are placed by count, so nothing moves away from it. Placing replicas by load and by each node's
measured speed was [the next thing to try](../decisions/balancing-replicas.md).

## Failures under that load

At 1,050,000 msgs/s, with a 3 s request timeout:

| | new leaders were serving after | longest that a client waited |
|---|---|---|
| `kill -9` | 0.56 to 0.59 s, but one journal 10.1 s | 10.5 s |
| `kill -9` of the active controller, and of its successor a moment later | 0.5 to 1.2 s, but one journal 8.4 s | 9.2 s |
| Pause | 1.6 to 1.7 s | 4.5 s |

The killed nodes rebuilt their indexes in 377 to 590 ms. The 10.1 s came up again at 1,500,000 msgs/s (11.1 s). That journal
could not commit until the killed node returned, so its third replica was out of sync beforehand, and didn't catch up in time.
The logs don't say why. Catching up keeps one request of 1 MiB in flight, which over a starved link is about the rate at which the
journal grows; it should be pipelined. A 10 s cut of one node at the full rate stalled `quire bench` for all 10 s, which we haven't
explained. Neither rolling restart gave a figure: our script stopped nodes that `safe-to-stop` hadn't cleared in the first, and in the
second the first node restarted, whose host was taking 2.5 of its cores, was not ready within three minutes.

## Second attempt: four-core machines

Thirty four-core brokers and fifteen four-core load machines, with default settings and BBR unless stated. This time the hosts took
little: usually under 0.2 of a core, at times 1.7. We rehearsed on six brokers at the same rate each, where the quiet p99 was 20 ms and
the mean commit 7 ms. Runs that were stopped early have no verdict; all the others verified every message.

| Zipf | changed | measured | kept up? |
|---|---|---|---|
| 0.5 | Standing-delay allowance with a 20 ms target, CUBIC | stopped at 150 s | All but the hottest partition, which got 24 of its 44 MB/s |
| 0.5 | Allowance fixed at 8 MiB, CUBIC, consumers fetching 8 MB instead of 1 | stopped at 45 s | The same |
| 0.3 | Defaults; 8 MB fetches from here on | 300 s | Yes. Quiet p99 68 ms |
| 0.3 | | 45 s | Yes. 98 ms |
| 0.3 | Event loops never rest | 45 s | Only just: hot p99 5.6 s. 116 ms |
| 0.3 | CUBIC | 45 s | Yes. 149 ms |
| 0.5 | | 45 s | It was working off the backlog of its cold start. Hot p99 12.5 s |
| 0.5 | Balancing by load (ad13b7f); two brokers joined late | stopped at 30 s | No. Both were given the same twenty hottest journals; fixed in 78e018a |
| 0.5 | The same, all joined in time | 300 s | Yes. 94 ms |
| 0.3 | Reused segments, 80 connections from each load machine to each broker instead of 32 (4ea1398) | 300 s | Yes. 67 ms |
| 0.4 | The same | 300 s | Yes. 76 ms |
| 0.5 | The same | stopped at 90 s | All but the hottest partition |

**It was the network between one pair after all.** We had ruled that out above, with a plain stream on eight-core machines. But while the
hottest partition was stuck, `ss -ti` on its leader showed megabytes unsent to each follower, round trips of 24 to 50 ms on just those
links, and a measured bandwidth of 46 to 49 MB/s. Opening our window changed nothing, and nor did giving the journal its leader to
itself. Every run in which we saw it stuck had the same machine as that leader. A partition can't be split between links, so we stopped there.

**Guesses that gained nothing:** CUBIC, and event loops that don't rest. One run each, and the same build gave 68 and 98 ms, so they
show only that neither is a large win. Collections took 10 ms every 3.5 s, too little to matter. Reusing segments cut the flusher from
0.24 to 0.15 of a core.

With 32 connections, one slow broker was enough to fill the five requests in flight that our generator's quiet tenants share, and a few
messages waited 19 s in the client. The tenants on stock clients, with connections of their own, waited 0.8 s at most.

The failures under this load, repeated, are in [runs-for-restarts.md](runs-for-restarts.md#on-separate-machines). The cut that we couldn't explain
stalled clients for 3.3 s once the generator looked up leaders as stock clients do. The journal that was down to two replicas is in
[catch-up-by-partition](../decisions/catch-up-by-partition.md#outrunning-a-hot-journal).

## As the results page had it

**The target of 1,500,000 msgs/s with a quiet p99 under 50 ms hasn't been met.** Build `4ea1398` carried that rate for five minutes, with 150,000 partitions and every message verified, but
too slowly, without TLS, and with tenants sharing connections. The nodes had thirty four-core virtual machines, and fifteen more made the load.

```
quire node … --set auth=none                                         # JAVA_OPTS=-Xmx2g; five controllers
quire bench --rate 1500000 --duration 300s --warmup 90s --zipf 0.4 --batch-size 1000000 --fetch-size 8000000 \
  --connections 80 --hot-clients 4 --stock-tenants 60 --shard 0/15 --start-at T      # on each load machine
```

| Zipf | hottest partition | p99, ms: quiet ack | quiet read | hot read |
|---|--:|--:|--:|--:|
| 0.3 | 19 MB/s | 67 | 65 | 175 |
| 0.4 | 29 MB/s | 76 | 74 | 198 |
| 0.5 | 44 MB/s | the hottest partition fell behind | | |

A round trip between these machines took 4 to 15 ms under load, and one pair carried about 45 MB/s. [The journal](thirty-machines.md) has every run.
