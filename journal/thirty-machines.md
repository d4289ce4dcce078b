# 1.5 million messages a second on thirty machines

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
measured speed was [the next thing to try](balancing-replicas.md).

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
