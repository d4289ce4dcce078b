# Queues live in their partitions' journals
<!-- index: Clients, groups and tenants | Share groups keep their state beside the messages; how locks, limits, delays and late orders work, and the first timings -->

A topic had at most one worker for each partition, and one bad message blocked it. Kafka's share groups solve that for stock clients, but
send every acknowledgement to a second replicated log, and can skip a new group's messages or drop a dead letter.

## Choices

Only the chosen designs were built, so the others have no numbers.

| question | chosen | not chosen, and why |
|---|---|---|
| Where the state lies | A row in the partition's journal | Kafka's share coordinator: another call and another log for each acknowledgement |
| What is bounded | 4,096 unfinished messages, at any offsets | 4,096 ranges. Locking part of a range splits it, so a full queue could not even deliver again |
| Acknowledgements' window | One of their own (`TenantEntries`) | That of the batches, where they would wait behind their tenant's backlog of writes |
| When a lock starts | When its reply is sent | When it is taken. A slow disk would then use up the deliveries of messages that nobody had seen |
| Acquire modes | Both lock exactly what was asked for, and large batches are cut down | Whole batches: the engine would have to read before it locks |
| The library's `Persister` | `ShareGroupTurn` takes the same steps itself | It isn't told whether it starts or resets a queue, and its follow-ups run outside the tenant's turns |
| Late and repeated orders | Rising tickets from the coordinator | The group's epoch, which a reset doesn't raise, and a deletion takes back |
| Moves | Stop lending, and wait up to 1.9 s | Carrying locks along, since the Java client drops its acknowledgements when the leader changes |
| Delays | One horizon for the queue, 1 to 2 s ahead, that stands still during a sweep | A minute ahead, which lets a burst of delayed messages fill the queue; or a horizon for each stretch, since neighbours then can't be joined |
| A death without a dead-letter topic | Dropped only after a controller confirms the settings | Dropping at once, which loses letters just after the topic is set |

## Timings

`benchmarks/queues/run --warmup 25 --seconds 15`, one run each, on an otherwise idle 32-core EPYC. docs/use/queues.md has the table. Quire gave
33,348 messages a second on 1.34 cores beside 1,000 partitions, and 32,863 on 1.35 beside 150,000. Kafka gave 9,348 on 3.63.

Quire's nodes were mostly idle. The likely limit is the one producer, which has five batches of 16 KB in flight, so equal rates say little.
The equal cost for each message is the evidence that idle queues are free. The ceiling is yet to be found, and so is the effect on the main job's CPU.

## What failed

- The simulator repeats messages, and a repeated `AppendLetters` wrote its dead letters twice, in 2 of 3,000 schedules. The receiver now remembers recent ids.
- The simulator's checker took a cleaned batch's highest timestamp for each of its messages', and reported an early delivery and a loss. It now uses the written batch's.
- A record with a stalling leader showed two messages that reached a worker 1.7 s after the successor had confirmed their acceptance. They came
  from the client's buffer, with the old leader's count, and their acknowledgements were refused. No broker can recall a reply that is on its way,
  so the promise now says so. The record doesn't show when that reply left its node.
- In a storm of faults one partition's queue got no worker for two minutes. The live workers had one partition each, which points to departed members
  whose sessions each new coordinator had begun again; the record has no list of members to prove it. Kafka's assignor gives a partition to one worker
  unless there are more workers than partitions. One that always gives it to two would close this, and isn't built.

## Two workers for each partition

Kafka's assignor gives a partition to one worker unless there are more workers than partitions. A recorded check saw partitions wait 45 s for a worker that had been killed.
`QueueAssignor` gives each at least two. Giving every partition to every worker would survive any deaths, but 1,000 workers on 1,000 partitions would need a million places in sessions.
Ending a member's session when its connection closes would not cover a frozen machine. Neither was built.

## The rules in 0.4.0

A queue is a row in its partition's own journal (`feature.queues.state.Queues`). So an acknowledgement is one commit, shares its flush with
everything else on the node, and fails over with the messages. The row has the offset up to which messages have been examined, and the
unfinished ranges below it. Parked messages, and many that are dying or keep failing, are compressed into bundles, and taken out a few at a time (`BundleLine`).
An idle queue is only that row. Locks are in the leader's memory (`Deliveries`). Just before a seal or a handover, it commits each as a range that is due when the lock ends.
If the same node goes on with the partition, it turns those back into locks (`LocalMoves`). Before a last delivery, the leader may ask the other leaders to leave its worker alone (`WorkerIsolation`).

1. Kafka's coordinator library assigns partitions, once their leaders have committed the group's start (`ShareGroupTurn`).
   The group first enrols in the topic's first partition, which records how many partitions there are (`QueueStarts`). So a start or a reset also needs that partition's leader.
2. A ShareFetch gives the engine its acknowledgements and a claim. The engine locks offsets without reading them (`ActiveQueue`).
3. The front end reads those offsets as Fetch would, gives back what doesn't fit, and reports those that hold no message (`LoanReader`).
   A large batch is cut down to the worker's own messages.
4. The reply leaves once the acknowledgements have committed and the node is shown to lead. Only then do its locks start to run out.

Queues' state in a journal: its even share of a sixteenth of the smallest replica's heap, from 512 KiB to 8 MiB. It may be up to four shares, within 8 MiB, while the node holds little. Groups' journals take no share. A tenant gets half. A queue that has moved leaves up to about 400 bytes in the old journal, until retention removes its messages there; until an upgrade from 0.3.0 is finalised, it leaves all that it took. A queue takes about 110 bytes, and 33 for each unfinished message. Those that are dying, parked or keep failing take from a bit each, if they are neighbours, to about 3 bytes if they lie far apart.
