# Buffers that stay in the cache
<!-- index: Threads and CPU | a small request is about 300 misses of the cache; scratch buffers save the client loops only about 3% -->

**Problem.** With everything on, at 130,000 msgs/s, a node's client loops took a core for only about 12,000 requests a second. Without the hot tenants' bytes that is 58 µs a request, and no method stood out.

**The cause is memory.** On these 32-core AMD EPYC virtual machines, a chase of pointers takes 28 ns a step within 1 MB, and **about 200 ns within anything from 4 MB up**. The shared cache is as good as absent.
Every quiet tenant's socket, TLS state and objects are cold when its request comes, and again when its reply goes. So a request is about 300 misses, in a chain.

| of the client loops | percent | can it go? |
|---|--:|---|
| The kernel: sending, which on loopback includes the receiver's part; receiving; sleeping | 23; 6; 5 | Only with fewer turns |
| BoringSSL: the cipher; its own copies and cold state | 4; 11 | No |
| Netty: pools of buffers; the pipeline and the channel | 5; 9 | The first |
| Quire's code, the JDK's and Kafka's codecs | 28 | Little: no method has 2% |
| Copies and checksums, other calls into the kernel, and the JVM's stubs | 9 | Some |

Netty's pools hand out the buffer that has been free for longest, so each of the four or five that a request takes was cold, as were the objects that describe it.

## Options

Each was switched on and off every 2.2 s within one run of `benchmarks/service --with tls,tenants,groups`, on a busy machine. Figures are medians, in cores a node.

| | client loops | hot links | all | verdict |
|---|---|---|---|---|
| An allocator that reuses the latest free buffer, for every size and use (110,000 a node, five turns) | 1.07 to 0.99 | 0.39 to 0.39 | 2.59 to 2.46 | It rounds sizes up, so stalled clients would hold several times what they are charged |
| **A fixed few for each loop, for bytes that are gone within the turn** (100,000 a node on three cores, seven turns) | 0.96 to 0.91 | 0.35 to 0.33 | 2.35 to 2.23 | Chosen (`ScratchBuffers`). Half a megabyte for each loop |
| Each loop pinned to a core (the first run) | 1.07 to 1.05 | 0.39 to 0.41 | 2.59 to 2.63 | No CPU saved. The quiet p50 fell from 3.6 to 2.4 ms, but a node can't know that its cores are its own |
| Longer turns, which would keep the code warm | 1.07 to 0.96 at 1.5 ms | | | A wrong guess: it is the data that is cold. See [resting](resting-when-the-cores-are-full.md) |

**Switching overstates the gain.** Code that has met both kinds of buffer is compiled for both, so the turns without scratch buffers paid for them too. In another run one node of three never had them.
Its client loops took 0.85 of a core, against 0.81 and 0.84, and its hot links the same as the others'. **So the gain is about 3% of the client loops, and 1% of the node.**
On full cores, with a bucket at 165,000 a node, one pair of runs showed none: 1.16 of a core both times. Threads then take cores from each other so often that little stays warm between turns.

A third class of buffer may keep the compiler from inlining. At 130,000 with everything on, three nodes of one cluster each had one way. Client loops took 0.92 of a core as built, 0.91 with scratch buffers of the pool's class,
and 0.87 with the links on that kind of pool too. Nodes differ by 0.03 anyway, and that pool keeps chunks of 4 MiB, so the last needs more runs and a trial on a small heap. Neither is merged.

Two smaller changes ask something warm first: an account remembers that it has no debt, and a share of memory asks its pool whether anybody waits.
Those look-ups were 4% of the client loops in the profile. They weren't timed alone, since that is within the noise.
