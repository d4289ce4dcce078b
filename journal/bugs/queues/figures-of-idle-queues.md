# A queue without workers showed wrong figures
<!-- index: Consumer groups and queues | Asking for a delayed queue's figures makes it read its new messages once; what it hasn't read is named as unexamined -->

Independent tests as a user and of the console found three things.

| seen | cause | fix |
|---|---|---|
| 1,000 jobs that were due in 30 minutes counted as waiting, in 3 of 3 runs. An autoscaler would start workers for nothing | Timestamps were read only while a queue had workers | A request for the figures runs the same sweep, and waits for it: a second for one group, a tick for the inventory |
| A queue that was full of back-offs gave no reason | Only an active queue looked at its room | Active and idle queues are described by the same code |
| "Dead 30" stayed after all 30 were redriven | It is a total, and nothing showed what was left | It is labelled as a total. Beside it is the distance from the redrive's place to the dead-letter topic's end, as "at most" |

Reading the code showed the opposite error too: delayed jobs that had fallen due still counted as delayed, so that autoscaler would never have started a worker.

| option for delayed jobs | verdict |
|---|---|
| Sweep at each write | Every batch would look for queues, and a queue that nobody watches would pay |
| Keep the queue active, with a timer for its next stretch | An idle queue would no longer be only a row |
| Count with a read that changes nothing | Each scrape of the metrics would read each backlog again |
| Go by the batches' highest timestamps | One late job makes its whole batch look delayed |
| Sweep when asked | **Chosen.** The row keeps the result, so each message is read once, and a worker finds that done |

Only the chosen one was built.

**What stays an estimate.** A sweep can't pass a due message without admitting it, which takes the tenant's room. So with no worker it stops at 1,024 ready messages, or at one if room is short. It doesn't run in a queue that
compaction has noted as unattended, since any update undoes that note. The rest is reported as `unexamined`, and `waiting` is then shown as an upper bound.

**Tests.** `QueueFiguresTest` and `QueueCommandsTest`.

## The rules in 0.4.0

Delayed messages take no memory. They are summed up in at most 64 stretches of offsets, and each stretch is read again, against the tenant's
`bytes-out`, when part of it is due. Equal delays need few such reads. A great many scattered ones come late by as long as it takes to read them all.

A queue without workers reads nothing until somebody asks for its figures, as the console and `/metrics` do. It then reads what is new or has fallen due, once. Reading stops when 1,024 messages are ready,
or one if the tenant's [room](../../../docs/use/queues.md#limits-and-rights) is short, and doesn't begin in a compacted topic whose group has no worker. The rest count as waiting, and also as `unexamined` in JSON and in `quire_queue_unexamined_messages`.
