# Where a full node's time goes
<!-- index: Measurements | four cores with everything on: each thread beside its floor, and why the client loops can't be made much cheaper -->

Three nodes of four cores ran `benchmarks/service` on 32-core AMD EPYC virtual machines, with [scratch buffers](../decisions/buffers-that-stay-in-the-cache.md) and [rests](../decisions/resting-when-the-cores-are-full.md).
The build is `85aed6ac`, so later changes to storage and the bucket are missing. **Each column is one run**. Every message was verified. Figures are cores a node.

| | 50,000 a node, no bucket | 165,000, everything on | the floor at 165,000 |
|---|--:|--:|--:|
| Client loops | 0.69 | 1.16 | 0.68 |
| The engine | 0.59 | 0.57 | |
| Hot links | 0.26 | 0.55 | 0.47 |
| The bucket's threads | | 0.47 | |
| Storage; the flusher | 0.09; 0.14 | 0.30; 0.24 | |
| The compiler; groups; the rest | 0.07; 0.03; 0.02 | 0.12; 0.04; 0.05 | |
| The process, as the benchmark counts it | 1.84 | 3.38 | |
| µs a message | 36.8 | 20.5 | |
| Wakings a second | 16,836 | 5,890 | |
| The engine waited for a core | 0.02 | 0.15 | |
| Quiet p50; p99, ms | 1.7; 7.2 | 13; 55 | |

**The floor** is what would be left if Java cost nothing: the part of a profile at 130,000 that is in the kernel, in BoringSSL and in other native code, copies included.
That is 18 of the client loops' 31 points, and 10 of the hot links' 12. The [roofline](../../benchmarks/roofline) is far lower, since it times warm sockets and warm memory.

## Before and after, at 130,000

Everything was on, with a profiler for part of each run and MinIO on two cores. These are **single runs two hours apart, and the machine was busier in the first**. The second also has the cheaper storage and uploads,
and [three trials](../decisions/buffers-that-stay-in-the-cache.md#options) that made no clear difference: longer rests for hot links, and two kinds of buffer. Every message was verified.

| | client loops | engine | hot links | bucket | storage | flusher | the process | µs a message | quiet p50; p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `840036a7` | 0.96 | 0.65 | 0.38 | 0.29 | 0.25 | 0.25 | 2.90 | 22.3 | 8.06; 41.0 |
| `1ca471f0` | 0.90 | 0.58 | 0.35 | 0.24 | 0.16 | 0.21 | 2.54 | 19.5 | 5.12; 28.2 |

A node then made 103,000 system calls and 10,700 wakings a second, or 0.8 and 0.08 for each message. The calls weren't told apart by kind.

## Requests, not bytes

At 130,000 a node serves about 12,000 requests a second. The generator counts the writes and fetches in all, and the split is worked out from its settings.

| | a second |
|---|--:|
| Quiet writes, and the fetches that they end | 3,900 each |
| Empty polls | 2,600 |
| Hot writes and fetches | 1,300 |
| Heartbeats and commits | 500 |

Hot tenants make only a ninth of them, so gathering their requests would gain little. Each of the others is a read, a write and two TLS records on a connection that has gone cold, at [200 ns for each miss](../decisions/buffers-that-stay-in-the-cache.md).
An empty poll may not be held past its wait, so their number is the clients' choice.

## What stands in the way

- **The client loops' profile is flat.** The largest piece of Java in it is 0.5% of the node. A front end without Netty's pipeline and Kafka's codecs could save at most 0.5 of a core.
- **Threads queue for cores.** At 165,000 the nodes use 85% of theirs. In runs at that rate which the host disturbed, a client loop waited half as long as it ran. A write passes through seven threads.
- **A hot consumer that falls behind stays behind.** In three runs at 165,000 in which the host took 1 to 5%, writes were mostly carried, but hot reads were 25 to 30 s late. That wasn't traced.
- **Messages that each have their own request bind on the engine.** At 16,000 a node without TLS it ran for 0.85 of the time, and the two client loops for 0.39 each. Its sockets and waking others were a fifth of that, and the rest was journals' logic.
