# SQS's API on top of queues
<!-- index: Clients, groups and tenants | a receive commits "hidden until then", so there are no locks; any node answers, on its client port -->

**Problem.** Only JVM clients have a share consumer, and a planned restart repeats every running job, since locks live in a leader's memory.
SQS's API has an SDK in every language, and the job frameworks speak it.

**Chosen.** [The manual](../../docs/use/sqs.md) has the rules. An SQS queue is a topic of one partition with one queue row, and no new kind of entry. A message in flight is a range that is
"available, delivered n times, due then", which backoff had already. Its receipt is its offset and n. So kills, moves, backups and restores needed no new code.

## Options, and wrong guesses

- **Locks, renewed by the node that was asked,** as share groups have. They die with a leader, which is the problem. A commit for each receive costs a third commit for a job, and receives that wait together share it.
- **Hiding before reading** would hide messages whose read fails or waits for the bucket. So a round peeks, reads, and then hides what is still ready.
- **Exact due times** give each message a range of its own. They are rounded up to 100 ms.
- **The messages of share groups between nodes** carry sessions and members. SQS has its own few (`SqsMessage`), fenced by the leader's epoch, with recent calls remembered against duplicates.
- **Retrying everything after silence.** A late change of visibility can undo a newer one, and a late purge takes later messages. So those two get 503, unless the epoch has changed.
- **Trusting the asked node's check of a key.** A node that is cut off from the controller would serve a revoked login. The leader refuses a call that was checked with metadata older than the last change of rights.
- **An empty answer from a leader's memory.** A deposed leader would call a queue empty. A receive without a wait confirms the leadership first.
- **Long polls at the leader** would send a message for each renewal, and keep idle queues in memory. They wait on the asked node, which leaves one watch with the leader.
- **Messages for a client that has left** are given back, with their count, and only once. Otherwise each closed long poll would bring a message nearer to its dead-letter queue.
- **64 receives on their way to a leader, whatever they bring.** With messages of 1 MiB that is twice what a link keeps waiting. A receive now weighs what recent replies did.
- **Counting wrong keys as failed logins.** Keys can't be guessed, and a lockout would let anyone who knows a key's id shut its tenant out. The connection is closed, and the audit log told.
- **Status 400 for throttling,** as SQS has it. Every SDK retries a 503.
- **120,000 messages in flight** need 4 MiB if each is a range of its own. At first a queue stopped at its journal's own share, 18,496 messages with a heap of 1 GB: it never came near enough to the end of that to borrow.
  Then it stopped at 59,450, at a cap of 2 MiB for a tenant. That cap bounded nothing that the journal's 8 MiB doesn't, so a tenant now has half of that, as it has of a smaller share. Two tenants can fill a journal where it took four.
  Three real nodes then held 86,283 with heaps of 1 GB, where four shares of the heap bind, and 120,000 with 2 GB.
  `SqsInFlightTest` moves and restarts a row of 120,000 ranges. Counting ranges rather than messages would allow more on small heaps, but then a deletion, which splits a range, could be refused for lack of room.
  The test also showed that a moved queue's row stays with its sealed piece, and counted against the room there until retention took the piece. [It is now cut short](../bugs/queues/a-moved-queue-kept-its-room.md).
  Those figures were from before a cluster's first consumer group. Its journals then took shares of the heap that no queue could use, which left 104,000 and 50,000. They now take none, and the shares still add up to the same sixteenth.
- **An empty answer at that limit** broke the promise to a receive without a wait. It gets `OverLimit`, as AWS's model has it. A long poll waits.

The HTTP has no pipelining and no chunked requests, which no SDK sends. With `auth=none`, requests from browsers are refused, or any web page could purge a developer's queues.
The first simulated schedules found no bug in SQS's code, but [one in catching up](../bugs/replication/a-cleaned-copy-whose-id-was-taken-again.md).

[The results](../../docs/performance/results.md#sqss-api) compare it with ElasticMQ.

## Later checks

Each is one run on shared cores.

| check | result |
|---|---|
| Long polls on 30,000 empty queues (`benchmarks/sqs quire --case "--idle --queues 30000 --warmup 60 --seconds 40"`), by CPU time | 0.19, 0.18 and 0.18 cores on the three nodes |
| Simulated seeds 30000001 to 30000150, of which 45 had all features at once | None failed |
| `bin/faults --sqs --together --bucket`, four nodes, seed 1: nine faults, 2,059 confirmed sends beside 84,320 writes | Every promise held |
| The same with `--racks` and nine other faults, seed 2, while the nodes waited twelve times as long for a CPU as they ran | Nothing was lost or wrong, but **`WRITES_RESUME` broke:** writes stalled for up to 24 s, and for 12 s before the first fault |
| That seed once more, with waits of eight times as long | Every promise held, and the longest stall was 6.6 s |
| Seed 3 without `--racks`, while the four nodes got two cores in all, and waited eleven times as long as they ran | Nothing was lost or wrong, but **`WRITES_RESUME` broke:** hot writes fell 61 s behind before the first fault |
| That seed as a control, once other work had ended, with waits of twice as long over the whole run | Every promise held, through 819 moves. The longest stall was 3.3 s, and writes resumed 24 s after a power cut of all nodes |
| Three real nodes with 30 journals for groups | 120,000 in flight with heaps of 2 GB, and again after the queue had moved away with them and back; 86,283 with 1 GB |
