# A window that sizes itself
<!-- index: Threads and CPU | how much one tenant may have uncommitted -->

The learnt target was [replaced by a fixed aim](holding-hot-tenants-back.md).

**Problem.** On separate machines, where commits took 30 to 60 ms, hot journals fell behind with the fixed 4 MiB window
and needed 16 MiB. But a quiet tenant waits behind whatever a flood has in the window, so on a slow disk it should be small.

**Part of it was a bug.** Each tenant with anything in the window got an equal share of it. With 1,500 quiet messages a
second and 45 ms commits, some 70 quiet tenants are in it at once, holding 2 KB each, which left a hot tenant 60 KB. That is
arithmetic, not a measurement. Shares are now equal only once the window is full.

The bug was also why floods did so little harm: it held a flooder to about one batch. So something had to take its place.

| considered, by argument only | why not |
|---|---|
| A fixed target delay | Where commits are slower than the target anyway, the window closes for good. |
| Shrinking it now and then to measure the bare delay, as BBR does | Nodes see each other's floods as bare delay. If they probe together instead, a cluster near its limit may never catch up. |
| Climbing the throughput curve | The gain from a step is smaller than the noise in a tick. |

**Chosen** (`AdaptiveTenantLimit`). A tenant may hold from 256 KiB to half of `window.bytes`. That grows while it holds someone back
and commits take less than the target, and shrinks when they take more. The target is twice the delay seen when nobody is
held back or the allowance is at its least, and never under 8 ms.

**Two versions failed.**

1. The target crept up towards twice the delay. The allowance left its least value as soon as the target passed the delay,
   stopped learning, and fell back. `InFlightWindowTest` found it stuck at 320 KiB with 50 ms commits.
2. faa8eb4 took a disk stall of two ticks for the bare delay, and then trusted it for many seconds. It lost every comparison
   with the fixed window but one (quiet ack p99 on an eight-core virtual machine, one run each):

   | flood, over 30 journals | fixed | faa8eb4 |
   |---|---|---|
   | One partition | 20, 38, 44 ms | 27, 60, 40 ms |
   | Thirty partitions | 35, 56 ms | 89, 64 ms |
   | Java producers; librdkafka | 37 ms; 35 ms | 45 ms; 44 ms |

   We first blamed the machine, which lost up to a core to its neighbours. A model of a slow disk that stalls every 6 s
   showed the cause: a mean allowance of 2,856 KB. Since 294112e any prompt tick lowers the target at once, which gives 498 KB.
   That costs something where commits take 30 to 60 ms at random: the model's allowance falls from 4,291 KB to 2,807 KB. A
   target of 1.5 times the delay gave 394 KB and 667 KB, too little for a hot tenant.

**Result.** Beside a flood it is about level with the old window, not better: see [the figures](../experiments/runs-for-rates.md#quiet-tenants).
Its gain is that a hot tenant can have megabytes where it needs them.

**Not solved.** One batch always gets in, so a quiet write still waits for 512 KB to be sent, written and flushed three
times. And many tenants flooding at once can fill a quarter of `window.bytes`, however slow the disk.

## Stalls are not queues

Any prompt tick lowered the target, and any late tick cut the allowance. On machines that lose their CPU in bursts both kinds
come every second, so it sat at its least: one batch at a time. We made such machines by taking all the cores of three brokers in six for
40% of the time, in bursts of about 20 ms, at 50,000 msgs/s a broker with one partition wanting 42 MB/s. One run of 40 s each, and
the worst of three generators:

| allowance | TCP | hot p99 | quiet p99 |
|---|---|---|---|
| As above | BBR | 41 s | 0.24 s (two generators of three reported) |
| As above | CUBIC | 16 s | 0.31 s |
| Fixed at 8 MiB | BBR | 5.5 s | 1.4 s |
| Fixed at 8 MiB | CUBIC | 6.9 s | 0.57 s |
| Standing delay, target 8 ms | CUBIC | 27 s | 4.8 s (its nodes started late, so it says little) |
| Standing delay, target 20 ms | BBR | 13 s | 0.44 s |
| Standing delay, target 20 ms | CUBIC | 14 s | 0.61 s |

None kept up: round trips were 30 to 50 ms and the links were full, so this test was too harsh to choose by. It did show that the
allowance gave up throughput which a fixed window got. Now only a *standing* delay counts, the least of the last five ticks, as in
CoDel. In `InFlightWindowTest`'s model of a machine that stalls two ticks in three, the allowance stays over 4 MiB. We kept the 8 ms
target, with which [thirty real machines](../experiments/thirty-machines.md) keep up.
