# A thread for every loop
<!-- index: Threads and CPU | rounds and guest loops are gone; hot loops also encode; crowded nodes take a fixed rest -->

**Problem.** A node that lost a third of each core fell behind with cores idle. [Rounds](working-in-rounds.md) ran the clients' loops on the engine's thread, and gave one back
only when that thread used nine tenths of a core, which it could then never get. Rounds also doubled the median wait, and every byte passed through the engine and one hot loop.

## Options

These are prototypes on 0.3.0, with TLS and tenants' own connections, at 50,000 msgs/s a node on four cores.

| option | µs a message | quiet p50, ms | the median second's p99 with a third of each core taken, ms |
|---|--:|--:|--:|
| Rounds and guests | 27.0 | 4.0 | 128, and behind |
| Rounds without guests | 30.5 | 3.4 | 25, 26 |
| **Neither** | 35.5 | 1.8 | 17, 20 |
| A fixed rest on each loop, of 0.25 ms (0.5 in the last column) | 34.9 | 2.5 | 20, 15 |

Rounds save CPU only while cores are idle. Near the ceiling, turns are long by themselves.

## As built

| change | what it gains by itself |
|---|---|
| Every loop has its own thread (`PacedLoop`) | The table above |
| A hot loop also encodes, and a node has one for every four cores (`HotLoops`) | 1.14 times the ceiling on seven cores, as a prototype. Encoding had been 6% of the engine's time |
| Reads from other nodes take 128 KiB at most, not 1 MiB | In the prototype, the engine fell from 83% to 76-79% at a fixed rate. That is an upper bound |
| A loop reads its sockets after 0.5 ms of tasks, not 5 | Seconds' p99 of 10, 15 and 17 ms against 20, 15, 19, 14, 24 and 13, in one run. That is within the noise |
| [TLS takes a run of records at once](a-run-of-tls-records-at-once.md) | See there |

All but the first and fourth together, at 125,000 msgs/s a node on a shared machine, one run each: the quiet p50 fell from 13.7 to 5.6 ms, and CPU from 22.0 to 20.7 µs a message.

`Shaper` stays on the engine's loop, so that probes still leave ahead of the bytes whose queue they measure. It now grants bytes that it has only estimated, and `ShapedWrites` maps grants to frames.
Encoding only when bytes are granted would keep them warmer. It wasn't built, since a batch that waits for a full link may have left memory by then.

Against 0e54e26b, alternately, on an idle 32-core virtual machine. Each cell has the three runs in order. Every message was verified.

| `benchmarks/service ...` | figure | before | after |
|---|---|---|---|
| `--with tls,tenants --rate 50000 --steal --warmup 30 --seconds 12` | carried of 150,000 | 113,000; 137,000; 149,000 | all; all; all |
| | quiet p50, ms | 98; 71; 30 | 3.9; 3.8; 3.7 |
| | quiet p99, ms | 180; 155; 111 | 34; 37; 38 |
| | µs a message | 23.2; 18.3; 15.9 | 30.5; 30.6; 30.3 |
| `--ceiling --hot 20 --heap 4g --with tls,tenants --node-cores 7 --slope 22000` | ceiling | 213,000; 483,000; 637,000 | 344,000; 643,000; 793,000 |
| `--ceiling --slope 3000 --with none -- --even 1 --quiet-retention 10s` | ceiling | 38,400; 45,500; 48,700 | 58,000; 62,900; 60,000 |

The seven-core runs rise because the machine's memory had never been touched: in the first, flushers took up to 0.73 of a core. So compare only pairs, and the last is the fairest: 1.25 times.

## Crowded nodes

Nodes with two cores or fewer rest until 2 ms have passed, after any turn that found four things to do. A lone client finds fewer, so it needs no trial to escape the rests. The launcher already knows a node's share of cores.

Five nodes on five cores of a busy machine, at 30,000 msgs/s each, side by side, once:

| | µs a message | quiet p50; p99, ms | hot read p99, ms |
|---|--:|---|--:|
| Rounds and guests | 28.4 | 82; 313 | 5,636 |
| **A rest of 2 ms** | 29.6 | 74; 256 | 963 |
| No rest | Spoilt: other work took half of its cores, and messages expired unread | | |

**A rest caps a connection** at about one receive window a turn. With only the hot loop resting for 2 ms, four-core nodes twice fell from 375,000 msgs/s to under 300,000. So larger nodes don't rest by default, though at that rate a rest
of 1 ms on the engine alone saved a tenth of the CPU.

## Waiting for a core

With everything on, at 85,000 msgs/s a node, nodes used 2.6 of their four cores and the engine still waited for one for an eighth of its time. These were switched every 4 s within one run, three times each.
The host took 5% of the machine, in bursts, which is what the highest figures show.

| | the seconds' quiet p99, ms, in three turns | verdict |
|---|---|---|
| As built | 23-30; 16-22; 20-26 | |
| Without `SchedulerHints` | 24-73; 26-33; 15-25 | They stay, though the gain is near the noise. In every turn the flusher waited longer for a core without them: 0.14 to 0.18 of its time against 0.11 to 0.12 |
| The bucket's threads and the hot loop never go first | 22-35; 11-23; 16-43 | No gain |
| Background threads at niceness 7 | 92-153; 12-19; 42-47 | No gain shown |
| A loop wakes others only at the end of its reads or tasks ([the patch](a-thread-for-every-loop.patch)) | 42-47; 12-26; 40-71 | No gain shown, and no fewer context switches |
| The engine rests for 0.7 ms | 22-23; 13-31; 50-63 | Its CPU fell from 0.65 to 0.54 of a core, but the median task waited 0.3 ms longer |

## Wrong guesses

- We expected `Shaper` to take a starved engine's late probes for a full link. At 125,000 a node it held bytes back three times in a minute, on the node that was watched. It is the hot window that closes when quiet commits are late.
- We expected large nodes to need more than four client loops. At the seven-core ceiling three of them used 1.75 cores, while the engine was full. The limit stays, and `clients.threads` lifts it.

## The threads in 0.4.0

The engine ticks every 100 ms. It reads its sockets after about every 0.2 ms of a tick, between two services or two journals (`TickTurns`).

Ratis, logins and the HTTP port have a few threads of their own.

All four ports listen through a `GuardedPort`. With TLS, each has a loop that accepts connections, and threads that do
handshakes and check passwords, so a connection reaches a front-end loop or the engine only after its handshake.

Every event loop has its own thread, and acts on each event at once. One turn, one flush or one write serves all that came during the last, so batches grow with the load.
Waking a thread costs more than serving a small request. So on a node with two cores or fewer, a loop rests after a busy turn ([`busy.turn.us`](../../docs/reference/configuration.md), `PacedLoop`).
A lone client that waits for every reply doesn't meet those rests. A larger node's loops rest only while its cores are nearly full (`LoadPace`). `ThreadPlan` chooses between the two, and the number of loops, at the start.

A busy node asks Linux to let these threads go ahead of storage and the compiler when they wake (`SchedulerHints`).
With over two cores of its own, it also makes the other loops nicer than the engine and the flusher, and storage and uploads nicer still.

An exception on the engine, the controller or a storage thread ends the process (`FatalErrorHandler`), because a restart is always
safe and carrying on may not be. The exception is a committed entry that can't be applied. Every replica would meet it
again at each start, so it takes only its own journal out of service. A controller whose thread is stuck for 5 s neither leads
nor stands until it runs again (`ThreadStallDetector`).
