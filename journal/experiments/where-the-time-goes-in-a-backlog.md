# Where the time goes in a backlog
<!-- index: Measurements | three nodes that are 20 s behind are bound by CPU, quiet writes wait mostly in the client loops, and uploads take the rest -->

**The question.** What holds back a cluster that is behind, and what do its quiet writes queue behind?

`benchmarks/service --rate 150000 --backlog 20` ran three nodes of four cores with everything on, on a 32-core AMD EPYC virtual machine that did nothing else. The load stopped after 25 s.
The build had [the one verdict](../decisions/one-meaning-of-late.md), which changed nothing here, since quiet writes were never late. It lacked [the quicker confirmations](../bugs/reads/fetches-waited-behind-hot-entries.md). Every message was verified.

| | calm at 165,000, [an earlier run](where-a-full-nodes-time-goes.md) | 20 s behind | again | again, while the host took 22% |
|---|--:|--:|--:|--:|
| Acknowledged, times the rate | 1 | 1.26 | 1.23 | 0.75 |
| Also read | 1 | 1.01 | 1.17 | 0.74 |
| Quiet p50; p99, ms | 13; 55 | 18; 76 | 18; 77 | 37; 135 |
| **Cores a node** | 3.38 | 3.55 | 3.50 | 3.21 |
| Client loops | 1.16 | 1.08 | 1.11 | 1.12 |
| The bucket's threads | 0.47 | 0.72 | 0.70 | 0.60 |
| Hot links | 0.55 | 0.64 | 0.63 | 0.48 |
| The engine | 0.57 | 0.48 | 0.48 | 0.46 |
| The flusher; storage | 0.24; 0.30 | 0.26; 0.21 | 0.25; 0.20 | 0.17; 0.22 |
| The compiler, which the sum leaves out | 0.12 | 0.19 | 0.19 | 0.20 |
| **Waits, as a part of the time** | | | | |
| The engine, for a core | 0.15 | 0.21 | 0.20 | 0.23 |
| Hot writes, for a window that was open and full | | 0.38 | 0.60 | 0.35 |
| For the feed; for a full link | | 0.28; 0.13 | 0.37; 0.23 | 0.24; 0.19 |
| For the disk, a journal's share or a returning follower | | 0 | 0.01 | 0 |
| Quiet writes were late | | 0 | 0 | 0 |

- **The limit** is the CPU. At the second run's 19.9 µs a message, twelve cores carry 603,000 a second, or 1.34 times the rate. With the compiler, the nodes used 92% of them. A backlog of 20 s then takes at least 59 s, and at the rate acknowledged it takes 88.
- **The machines compute, and don't wait.** Data is in memory, so nothing here says what a disk would do. With three like nodes there is no last machine.
- **The tail is the consumers.** In the first run they got a fifth less than was written.
- **Quiet writes wait mostly outside the engine.** From admission to commit they take 6 to 7 ms, and 22 to 40 at the p99. The rest is in the client loops, which also decrypt and encrypt the hot tenants' megabytes, and give way to the engine.

## What was tried

[A patch](where-the-time-goes-in-a-backlog.patch) switches settings in one warm cluster. Hot tenants offered three times their rate for 5 s under each, and were let catch up in between. Each figure is one such turn, in each of three runs.
The rate is thousands acknowledged a second, beside a calm 450. The p99 is that of the median second. The first seven rows are of the unchanged rules.

| | acknowledged | quiet p99, ms |
|---|---|---|
| As it was | 576, 530, 510 | 54, 71, 64 |
| A fixed window of 2 MiB | 514, 415, 413 | 33, 56, 46 |
| Of 4 MiB | 460, 469, 488 | 76, 57, 63 |
| Of 16 MiB | 555, 569, 491 | 61, 68, 87 |
| That, and hot entries wait outside the log while 2 MiB is unflushed | 522, 562, 536 | 92, 65, 68 |
| That, with **uploads and read-backs held at 16 MiB a second** | **654, 693, 633** | **60, 45, 43** |
| Backlog reads unpaced | 494, 490, 476 | 78, 74, 69 |
| With the one verdict | 533, 446, 514 | 66, 115, 83 |
| Client loops and readers as weighty as the engine | 588, 526, 547 | 69, 61, 64 |
| One read from a connection in each turn, and not four | 493, 550, 537 | 71, 73, 49 |
| Fetches cut to 1 MiB | 570, 542, 533, but only 132 to 150 read | 37, 57, 54 |

- **Only leaving work undone helps for certain.** Putting uploads off gives 1.4 to 1.5 times the rate. It wasn't taken, since uploads are promised twice the rate of writing, and backups wait for them.
- **A small window buys about 20 ms,** and then carries less than the calm rate.
- **A wrong guess** was the shared flusher. On a machine that other work starved, flushes took 20 to 100 ms with the window open, and were all of a quiet commit. So a gate before the log was built. On the idle machine they take under 5 ms, and it gains nothing. A slow disk might tell another story.
- **A second** was the generator, whose hot clients shared threads with quiet ones. Those that surge now have their own, and the p99 didn't fall.
- **More weight for the client loops** moves the wait into the commit, whose median rose from 6 ms to 10.

**What stands in the way** of a quiet p99 of 50 ms is the client loops' work for hot tenants. Sending large replies in slices is the next thing to time. [An earlier try](../decisions/messages-of-8-mib.md#tracing-it) was inconclusive.
