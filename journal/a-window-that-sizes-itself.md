# A window that sizes itself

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

**Chosen** (`Allowance`). A tenant may hold from 256 KiB to half of `window.bytes`. That grows while it holds someone back
and commits take less than the target, and shrinks when they take more. The target is twice the delay seen when nobody is
held back or the allowance is at its least, and never under 8 ms.

**Two versions failed.**

1. The target crept up towards twice the delay. The allowance left its least value as soon as the target passed the delay,
   stopped learning, and fell back. `WindowTest` found it stuck at 320 KiB with 50 ms commits.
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

**Result.** Beside a flood it is about level with the old window, not better: see [the figures](../docs/performance.md#quiet-tenants).
Its gain is that a hot tenant can have megabytes where it needs them.

**Not solved.** One batch always gets in, so a quiet write still waits for 512 KB to be sent, written and flushed three
times. And many tenants flooding at once can fill a quarter of `window.bytes`, however slow the disk.
