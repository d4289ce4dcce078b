# The simulator runs the front end
<!-- index: Testing and measuring | Produce and Fetch meet a real engine in simulated time -->

**Problem.** The simulator called `Broker` directly, and the front end's tests mostly use a fake broker. So a real `ProduceCall` or `DelayedFetch` met a real engine only in whole nodes, on
the real clock, where a failure can't be replayed. That is the code that a new data path changes most.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where time comes from | `FrontEndClock`, which `Loop` hands out, and `PartitionLocator` and `Accounts` for what belongs to no loop | `Loop` alone: accounts, old leaders and waits for metadata are shared by loops, and are called on the engine's thread. A static clock that tests replace: schedules run side by side, and each node has its own origin |
| The JDK's timers | The same calls behind that interface, so no timer changes its thread or precision on a node | Moving them to the loop's timers, which round to 8 ms. It would be simpler, but changes behaviour |
| The socket | Netty's `DuplexChannel` in a `ClientSocket`, with a channel and an event loop of the simulator's | `EmbeddedChannel`, which has an event loop and a clock of its own, and runs pending tasks inside `close` |
| Which seeds | From 20,000,001 on | All: the front end adds threads and messages, which would change every history |
| How the checker knows a batch | Its first record's value has the attempt's number. An idempotent batch's tries are one attempt, since a valid checksum covers that number | A proxy that rewrites batches between the front end and the engine: reads would no longer be compared with what a client sent |

A node loads one implementation of the clock, so its calls can be inlined, and a request allocates what it did before. That is by reading; it wasn't timed.

Seven sets and maps were walked in the order of identity hashes or of `Set.copyOf`, which differs between runs. They now keep the order of insertion.

**Found.** The first 40 schedules showed that [a forwarded write could be stored twice](../bugs/producers/a-repeated-question-stores-a-write-twice.md).

The first 200 then passed, in about ten minutes of one core. Three planted bugs were caught early.

| Planted bug | Seed | Shows as |
|---|---|---|
| `overtake-a-waiting-write` | 20,000,003 | A batch overtook an earlier one of its connection |
| `miss-a-commit-between-polls` | 20,000,004 | A consumer never gets a committed offset |
| `leak-an-abandoned-fetch` | 20,000,006 | A buffer is held when no client is left |

Two more met only the first few seeds, which didn't catch them: a fetch that is answered without proof of leadership, and a write that is forwarded while it is in doubt.

**Not covered.** Logins, TLS, rate quotas, `read_committed`, reads from followers, compression, and the profiles of Sarama and kafkajs. The clients read metadata from the nodes' state, and ask for no offsets.
An exception that `Connection` answers by closing shows only if a client then never finishes. Nothing checks the order of a plain producer across connections.
