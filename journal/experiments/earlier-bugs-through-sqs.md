# Earlier bugs, tried through SQS and the console
<!-- index: Reviews and checks | 204 fixed bugs were tried on the newer ways in, and 21 showed a fault there -->

**Why.** At least six of SQS's bugs in 0.4.0 had been fixed before, for Kafka's side alone. So every bug of 0.4.0's journal in `queues`, `producers`, `billing`, `security` and `reads` was tried through SQS and the console.

| verdict | rows |
|---|--:|
| Run, and broke. Each row links to its fix | 21 |
| Run, and held | 39 |
| Run, and has a limit that stays | 1 |
| Read: SQS and the console use the code that was fixed | 45 |
| Read: it doesn't apply | 98 |

**Method.** Independent tests ran 0.4.0. The rows marked † were settled later, by a developer, on a build that had most of 0.5.0's fixes. Runs used three to six local nodes on busy cores, and those that held were run once.
Rows that were only read rest on SQS's and the console's code, and mostly on the opening of each bug's file. They are weaker evidence: three of them have a bug close by, which they link to.

## SQS's sends beside Kafka's advances

Two Java producers without idempotence, or two of kafkajs, wrote batches of about 1 MB at their tenant's `bytes-in`. Three light senders wrote to the same node for 40 s, one small message at a time. Each row is one run.

| heavy producers | quota, kB/s | librdkafka: sent, longest wait | default boto3: sent, longest wait | SQS without retries: sent, throttled |
|---|--:|--:|--:|--:|
| Java | 50 | 34, 21 s | 23, 20 s | 28, 3 |
| Java | 200 | 35, 15 s | 24, 19 s | 29, 3 |
| kafkajs | 50 | 73, 18 s | 72, 19 s | 74, 2 |
| kafkajs | 200 | 20, 18 s | 17, 19 s | 20, 4 |

We expected SQS to starve behind advances of 90 s. It doesn't: like Kafka's light producers, it waits only for ordinary debts, of 20 s at most, and no send of boto3's failed. Sends through another node weren't held up.

## A request far over the limit

A request that declares over 4 MiB is refused at its head, and the node hangs up half a second later. A client that writes its whole body before it reads, as Python's do, sees only the close if the body is larger than the sockets' buffers.
Nothing is stored, and no other message waits behind it, as others did in the first bug. We left it: a signature covers the whole body, so reading on would let strangers make a node take in any amount.

## Queues

| bug | verdict | how, or why |
|---|---|---|
| [a-debt-held-up-acceptances](../bugs/queues/a-debt-held-up-acceptances.md) | **run: broke** | [Throttled deletions killed finished jobs](../bugs/queues/throttled-deletions-killed-finished-jobs.md) |
| [a-group-without-a-topic-showed-zero](../bugs/queues/a-group-without-a-topic-showed-zero.md) | run: held | A queue deleted, made again and given six jobs: the list, the page, the metrics and SQS all said 6 |
| [a-job-cost-its-whole-batch](../bugs/queues/a-job-cost-its-whole-batch.md) | **run: broke** | [A job cost its whole batch](../bugs/queues/sqs-reads-were-charged-many-times.md) |
| [a-letter-kept-the-disks-full](../bugs/queues/a-letter-kept-the-disks-full.md) | read: shares the fixed code | `OverdueLetters`, `DeadLetterInbox` |
| [a-limit-dropped-an-unseen-job](../bugs/queues/a-limit-dropped-an-unseen-job.md) | read: doesn't apply | SQS has a limit only while its dead-letter queue exists (`SqsTopics.settingsOf`) |
| [a-move-failed-the-stuck-message-test](../bugs/queues/a-move-failed-the-stuck-message-test.md) | read: doesn't apply | SQS has no locks: hiding is committed |
| [a-moved-queue-kept-its-room](../bugs/queues/a-moved-queue-kept-its-room.md) | read: shares the fixed code | `SealedRowCutter` |
| [a-moved-redrive-expired](../bugs/queues/a-moved-redrive-expired.md) | read: shares the fixed code | The console runs the command's `Redrive`. SQS has no redrive |
| [a-partial-reset-replayed-added-partitions](../bugs/queues/a-partial-reset-replayed-added-partitions.md) | read: doesn't apply | An SQS queue has one partition and can't grow. The console can't reset or grow a share group |
| [a-reservation-outlived-its-group](../bugs/queues/a-reservation-outlived-its-group.md) | read: doesn't apply | An SQS queue has one partition and can't grow. The console can't reset or grow a share group |
| [aborted-job-was-cleaned-away-uncounted](../bugs/queues/aborted-job-was-cleaned-away-uncounted.md) | read: doesn't apply | An SQS queue can't be compacted (`TopicSettings.requireFitFor`) |
| [acceptance-failed-yet-took-effect](../bugs/queues/acceptance-failed-yet-took-effect.md) | **run: broke** | [A refused release took effect](../bugs/queues/a-refused-release-took-effect.md) |
| [an-unfinished-sweep-gave-an-empty-answer](../bugs/queues/an-unfinished-sweep-gave-an-empty-answer.md) | read: shares the fixed code | It is SQS's own fix: `DelayReader.catchUp`. But [a debt for writing stopped its sweeps](../bugs/queues/a-debt-for-writing-stopped-sweeps.md) |
| [backed-off-jobs-filled-the-heap](../bugs/queues/backed-off-jobs-filled-the-heap.md) | read: shares the fixed code | `QueueBudget`, `OffsetMap` |
| [balancing-voided-locks](../bugs/queues/balancing-voided-locks.md) | read: doesn't apply | SQS has no locks: hiding is committed |
| [compaction-took-an-added-partitions-jobs](../bugs/queues/compaction-took-an-added-partitions-jobs.md) | read: doesn't apply | An SQS queue has one partition and can't grow. The console can't reset or grow a share group |
| [delayed-queue-missed-a-job](../bugs/queues/delayed-queue-missed-a-job.md) | read: shares the fixed code | `ActiveQueue.onMessages` stirs every SQS queue. But [a wake could be lost](../bugs/queues/a-long-poll-slept-through-a-message.md) |
| [delayed-queue-repeated-an-accepted-job](../bugs/queues/delayed-queue-repeated-an-accepted-job.md) | read: shares the fixed code | `DelaySweep`, `Window` |
| [deleted-group-came-back-after-a-loss](../bugs/queues/deleted-group-came-back-after-a-loss.md) | read: doesn't apply | An SQS queue has no group or coordinator: its row goes with its topic |
| [deleted-group-left-queues](../bugs/queues/deleted-group-left-queues.md) | read: doesn't apply | An SQS queue has no group or coordinator: its row goes with its topic |
| [failing-jobs-stopped-their-queue](../bugs/queues/failing-jobs-stopped-their-queue.md) | **run: broke** | [Failing messages stopped their queue](../bugs/queues/failing-sqs-messages-stopped-their-queue.md) |
| [figures-of-idle-queues](../bugs/queues/figures-of-idle-queues.md) | run: held | Five delayed jobs, no worker: the list and metrics say "waiting, unexamined" until the first count, and then delayed. But [not behind a backlog](../bugs/queues/delayed-sqs-messages-counted-as-visible.md) |
| [good-job-died-of-a-silent-last-delivery](../bugs/queues/good-job-died-of-a-silent-last-delivery.md) | **run: broke** | [A clean stop dead-lettered messages that nobody had seen](../bugs/queues/a-clean-stop-cut-sqs-requests.md) |
| [groups-that-never-enrolled](../bugs/queues/groups-that-never-enrolled.md) | read: doesn't apply | An SQS queue has one partition and can't grow. The console can't reset or grow a share group |
| [job-dated-1969-stopped-its-queue](../bugs/queues/job-dated-1969-stopped-its-queue.md) | run: held | A record with a negative timestamp was received, dead-lettered and browsed |
| [job-in-the-bucket-stopped-local-ones](../bugs/queues/job-in-the-bucket-stopped-local-ones.md) | read: shares the fixed code | `BucketProbe`, `ActiveQueue.readableFrom`. But [it held up other queues](../bugs/queues/one-sqs-queue-held-up-its-tenants-others.md) |
| [jobs-in-an-added-partition-were-not-counted](../bugs/queues/jobs-in-an-added-partition-were-not-counted.md) † | run: held | The console's list, its page and the metrics all showed 7 of 7 waiting. An SQS queue has one partition |
| [jobs-were-dropped-by-default](../bugs/queues/jobs-were-dropped-by-default.md) | read: doesn't apply | SQS has a limit only while its dead-letter queue exists (`SqsTopics.settingsOf`) |
| [letter-that-cannot-be-written](../bugs/queues/letter-that-cannot-be-written.md) | **run: broke** | [A large record got no letter](../bugs/queues/one-letter-lifted-the-cap-on-retention.md). At `stored-bytes` it held: the message waited, and had no letter once deleted |
| [letters-of-an-inflating-batch-were-slow](../bugs/queues/letters-of-an-inflating-batch-were-slow.md) | run: held | Slow, but steady: 1,000 jobs in a batch that inflates to 120 MB gave 640 receives and 624 letters in 41 s. The [receives](../bugs/queues/sqs-reads-were-charged-many-times.md) set the pace |
| [long-lock-ended-after-ten-minutes](../bugs/queues/long-lock-ended-after-ten-minutes.md) | read: doesn't apply | SQS has no locks: hiding is committed |
| [lost-metadata-reverted-queue-settings](../bugs/queues/lost-metadata-reverted-queue-settings.md) † | **run: broke** | In the simulator only: [delays, timeouts and redrive policies went back](../bugs/queues/lost-metadata-reverted-sqs-attributes.md) |
| [one-message-ended-every-node](../bugs/queues/one-message-ended-every-node.md) | run: held | With 30,000 headers (not 20 million), and a value that inflates to 30 MB: received, dead-lettered and browsed |
| [overlapping-deletion-lost-jobs](../bugs/queues/overlapping-deletion-lost-jobs.md) | read: doesn't apply | An SQS queue has no group or coordinator: its row goes with its topic |
| [partition-added-after-a-reset-lost-jobs](../bugs/queues/partition-added-after-a-reset-lost-jobs.md) | read: doesn't apply | An SQS queue has one partition and can't grow. The console can't reset or grow a share group |
| [redrive-committed-an-aborted-job](../bugs/queues/redrive-committed-an-aborted-job.md) | read: shares the fixed code | `DeadLetters.beforeOpenTransactions`, `DeadLetterBatch` |
| [redrive-repeated-and-skipped-letters](../bugs/queues/redrive-repeated-and-skipped-letters.md) | read: shares the fixed code | The console runs the command's `Redrive`. SQS has no redrive |
| [redrive-wrote-to-the-wrong-topic](../bugs/queues/redrive-wrote-to-the-wrong-topic.md) | read: shares the fixed code | The console runs the command's `Redrive`. SQS has no redrive |
| [redrives-of-two-styles](../bugs/queues/redrives-of-two-styles.md) | read: shares the fixed code | The console runs the command's `Redrive`. SQS has no redrive |
| [renewed-lock-was-short](../bugs/queues/renewed-lock-was-short.md) | read: doesn't apply | SQS has no locks: hiding is committed |
| [repeated-deletion-was-refused-yet-lost-jobs](../bugs/queues/repeated-deletion-was-refused-yet-lost-jobs.md) | read: doesn't apply | An SQS queue has no group or coordinator: its row goes with its topic |
| [reset-replayed-other-partitions](../bugs/queues/reset-replayed-other-partitions.md) | read: doesn't apply | An SQS queue has one partition and can't grow. The console can't reset or grow a share group |
| [retention-took-a-message-before-its-letter](../bugs/queues/retention-took-a-message-before-its-letter.md) | read: shares the fixed code | `OverdueLetters`, `DeadLetterInbox` |
| [short-polls-missed-old-messages](../bugs/queues/short-polls-missed-old-messages.md) | read: shares the fixed code | It is SQS's own fix: `SqsQueue.beginRound` |

## Producers

| bug | verdict | how, or why |
|---|---|---|
| [a-closing-connection-kept-its-leftovers](../bugs/producers/a-closing-connection-kept-its-leftovers.md) † | run: held | After 510 hang-ups in long polls, debts and half-sent bodies, the node held 0 bytes for clients |
| [a-debt-hid-a-hang-up](../bugs/producers/a-debt-hid-a-hang-up.md) † | run: held | Eight boto3 senders at `bytes-in`, with a timeout of 2 s, retried 44 times. 49 sends were confirmed, and each was stored once. With the default timeout, 36 of 36 |
| [a-debt-outlasts-a-short-timeout](../bugs/producers/a-debt-outlasts-a-short-timeout.md) | run: held | Beside two librdkafka producers at `bytes-in`, 326 small sends passed, and 3 got `RequestThrottled` after 8 s |
| [a-duplicate-that-outwaited-a-restart](../bugs/producers/a-duplicate-that-outwaited-a-restart.md) | read: doesn't apply | About nodes' ids |
| [a-hand-back-outruns-refusals](../bugs/producers/a-hand-back-outruns-refusals.md) | read: doesn't apply | Standard queues promise no order, and SQS's clients don't know leaders |
| [a-late-end-tears-the-next-transaction](../bugs/producers/a-late-end-tears-the-next-transaction.md) | read: doesn't apply | Neither SQS nor the console writes or lists transactions |
| [a-live-producer-forgotten](../bugs/producers/a-live-producer-forgotten.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [a-lowered-size-limit](../bugs/producers/a-lowered-size-limit.md) | read: doesn't apply | Retention and erasure lie beneath every API, and SQS can't set `retention.bytes` |
| [a-power-cut-renews-a-timeout](../bugs/producers/a-power-cut-renews-a-timeout.md) | **run: broke** | [A restart renewed visibility timeouts](../bugs/queues/a-restart-renewed-visibility-timeouts.md) |
| [a-producer-older-than-a-forgotten-name](../bugs/producers/a-producer-older-than-a-forgotten-name.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [a-producer-that-returns-to-many-partitions](../bugs/producers/a-producer-that-returns-to-many-partitions.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [a-refusal-makes-librdkafka-repeat-others](../bugs/producers/a-refusal-makes-librdkafka-repeat-others.md) | read: doesn't apply | About one Kafka client's retries |
| [a-renamed-librdkafka](../bugs/producers/a-renamed-librdkafka.md) | read: doesn't apply | About one Kafka client's retries |
| [a-repeated-question-stores-a-write-twice](../bugs/producers/a-repeated-question-stores-a-write-twice.md) | read: shares the fixed code | `RecentCalls`, in `SqsExecutor` |
| [a-request-over-32-mib-gets-no-error](../bugs/producers/a-request-over-32-mib-gets-no-error.md) † | run: has a limit | 2 MiB gets an error that names the limit, and 413 from the console. At 40 MiB, boto3 fails after 12 s with a closed connection, and so does a send to the console: see above |
| [a-retry-across-a-restore](../bugs/producers/a-retry-across-a-restore.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [a-search-outlived-its-replica](../bugs/producers/a-search-outlived-its-replica.md) | read: doesn't apply | About compacted topics' copies; the console reads through Fetch |
| [a-split-holds-transactions-open](../bugs/producers/a-split-holds-transactions-open.md) | read: shares the fixed code | `Detours`: `SqsMessage.mayDetour`. Seen to work in a cut of 7 s between two nodes |
| [a-stored-batch-refused-for-good](../bugs/producers/a-stored-batch-refused-for-good.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [a-taken-back-sequence-waits-for-its-batch](../bugs/producers/a-taken-back-sequence-waits-for-its-batch.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [a-very-late-retry](../bugs/producers/a-very-late-retry.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [adding-a-partition-denies-a-new-topic](../bugs/producers/adding-a-partition-denies-a-new-topic.md) | run: held | 40 sends just after CreateQueue on another node, and 2 at a woken node |
| [advances-outran-the-quota](../bugs/producers/advances-outran-the-quota.md) † | **run: broke** | SQS gets no advances, and doesn't starve beside them: see above. But [a throttled connection was never read again](../bugs/queues/a-throttled-sqs-connection-was-never-read-again.md) |
| [an-archive-damaged-everywhere](../bugs/producers/an-archive-damaged-everywhere.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [an-old-retry-after-a-setting-changed](../bugs/producers/an-old-retry-after-a-setting-changed.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [an-old-retry-waits-for-the-bucket](../bugs/producers/an-old-retry-waits-for-the-bucket.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [balancing-reordered-sarama](../bugs/producers/balancing-reordered-sarama.md) | read: doesn't apply | Standard queues promise no order, and SQS's clients don't know leaders |
| [batches-refused-for-their-neighbours](../bugs/producers/batches-refused-for-their-neighbours.md) | read: doesn't apply | SQS's sends aren't compressed, and a batch's entries are judged one by one (`Entries`) |
| [batches-that-come-after-the-sweep](../bugs/producers/batches-that-come-after-the-sweep.md) | read: doesn't apply | Retention and erasure lie beneath every API, and SQS can't set `retention.bytes` |
| [delivered-but-never-stored](../bugs/producers/delivered-but-never-stored.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [early-is-not-out-of-order](../bugs/producers/early-is-not-out-of-order.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [find-hanging-fails](../bugs/producers/find-hanging-fails.md) | read: doesn't apply | Neither SQS nor the console writes or lists transactions |
| [good-messages-were-blamed](../bugs/producers/good-messages-were-blamed.md) | read: doesn't apply | SQS's sends aren't compressed, and a batch's entries are judged one by one (`Entries`) |
| [kafkajs-cannot-repeat-a-transaction](../bugs/producers/kafkajs-cannot-repeat-a-transaction.md) | read: doesn't apply | About one Kafka client's retries |
| [kafkajs-drops-a-partition-from-its-retry](../bugs/producers/kafkajs-drops-a-partition-from-its-retry.md) | read: doesn't apply | About one Kafka client's retries |
| [librdkafkas-abort-waits-for-its-timeout](../bugs/producers/librdkafkas-abort-waits-for-its-timeout.md) | read: doesn't apply | About one Kafka client's retries |
| [moves-reorder-plain-producers](../bugs/producers/moves-reorder-plain-producers.md) | read: doesn't apply | Standard queues promise no order, and SQS's clients don't know leaders |
| [other-messages-under-a-stored-sequence](../bugs/producers/other-messages-under-a-stored-sequence.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [overlapping-writes-are-forwarded](../bugs/producers/overlapping-writes-are-forwarded.md) | **run: broke** | [A send was stored up to three times](../bugs/queues/an-sqs-send-was-stored-three-times.md) |
| [overload-moves-a-leader](../bugs/producers/overload-moves-a-leader.md) | read: doesn't apply | Standard queues promise no order, and SQS's clients don't know leaders |
| [pins-are-forgotten](../bugs/producers/pins-are-forgotten.md) | read: doesn't apply | Standard queues promise no order, and SQS's clients don't know leaders |
| [producer-ids-without-a-quorum](../bugs/producers/producer-ids-without-a-quorum.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [refused-for-an-archive](../bugs/producers/refused-for-an-archive.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [rehoming-loses-first-writes](../bugs/producers/rehoming-loses-first-writes.md) | read: doesn't apply | Standard queues promise no order, and SQS's clients don't know leaders |
| [retries-that-the-header-hides](../bugs/producers/retries-that-the-header-hides.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [retry-older-than-five-batches](../bugs/producers/retry-older-than-five-batches.md) | read: doesn't apply | SQS's sends have no producer id or sequence. The console's send uses Java's idempotent producer on the Kafka port |
| [sarama-never-recovered](../bugs/producers/sarama-never-recovered.md) | read: doesn't apply | About one Kafka client's retries |
| [sarama-was-taken-for-kafkajs](../bugs/producers/sarama-was-taken-for-kafkajs.md) | read: doesn't apply | About one Kafka client's retries |
| [slow-producers-cut-off](../bugs/producers/slow-producers-cut-off.md) | **run: broke** | [Slow senders were cut off](../bugs/queues/slow-sqs-clients-were-cut-off.md) |

## Billing

| bug | verdict | how, or why |
|---|---|---|
| [a-bill-for-a-misspelt-name](../bugs/billing/a-bill-for-a-misspelt-name.md) † | **run: broke** | [The console's routes showed zeros](../bugs/billing/the-console-showed-zeros-for-a-misspelt-name.md) |
| [a-copy-is-billed-at-its-old-size](../bugs/billing/a-copy-is-billed-at-its-old-size.md) | read: doesn't apply | An SQS queue can't be compacted |
| [a-deleted-tenants-last-bill](../bugs/billing/a-deleted-tenants-last-bill.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [a-deleted-topics-offsets-count-a-moment-longer](../bugs/billing/a-deleted-topics-offsets-count-a-moment-longer.md) | read: doesn't apply | SQS has no groups. The console commits through the Kafka port |
| [a-departed-shard-counts-a-moment-longer](../bugs/billing/a-departed-shard-counts-a-moment-longer.md) | read: doesn't apply | SQS has no groups. The console commits through the Kafka port |
| [a-limit-lowered-during-a-count](../bugs/billing/a-limit-lowered-during-a-count.md) | read: shares the fixed code | `LedPartitions.append` dispatches as Produce does |
| [a-lower-rate-makes-a-debt](../bugs/billing/a-lower-rate-makes-a-debt.md) | run: held | 900 kB, then a rate of 10 kB: the next send took 0.02 s |
| [a-restore-erases-new-tenants-bills](../bugs/billing/a-restore-erases-new-tenants-bills.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [a-stale-node-bills-the-last-owner](../bugs/billing/a-stale-node-bills-the-last-owner.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [a-straggler-erases-a-last-bill](../bugs/billing/a-straggler-erases-a-last-bill.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [bills-after-a-loss-or-during-a-restore](../bugs/billing/bills-after-a-loss-or-during-a-restore.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [consumers-starved-at-bytes-out](../bugs/billing/consumers-starved-at-bytes-out.md) | run: held | Beside four consumers at `bytes-out`, three SQS receivers got all 100 jobs with no 503, and the consumers took turns |
| [deleted-tenants-totals-expire](../bugs/billing/deleted-tenants-totals-expire.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [each-run-counts-usage-apart](../bugs/billing/each-run-counts-usage-apart.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [final-refusals-from-stale-state](../bugs/billing/final-refusals-from-stale-state.md) | **run: broke** | [An old `MaximumMessageSize` refused a send](../bugs/queues/a-woken-node-sent-by-old-attributes.md). A raised `stored-bytes` held, 2 of 2 |
| [group-quota-after-a-stop](../bugs/billing/group-quota-after-a-stop.md) | read: doesn't apply | SQS has no groups. The console commits through the Kafka port |
| [groups-are-counted-by-journal](../bugs/billing/groups-are-counted-by-journal.md) | read: doesn't apply | SQS has no groups. The console commits through the Kafka port |
| [groups-in-transit-did-not-count](../bugs/billing/groups-in-transit-did-not-count.md) | read: doesn't apply | SQS has no groups. The console commits through the Kafka port |
| [large-requests-paid-twice](../bugs/billing/large-requests-paid-twice.md) | run: held | 500 kB at 100 kB a second, each on a new connection: one in 5 s |
| [many-producers-passed-the-quota](../bugs/billing/many-producers-passed-the-quota.md) | **run: broke** | [Senders stored ten times their quota](../bugs/billing/sqs-senders-exceeded-bytes-in.md) |
| [no-transactional-commit-at-the-quota](../bugs/billing/no-transactional-commit-at-the-quota.md) | read: doesn't apply | SQS has no groups. The console commits through the Kafka port |
| [racing-writers-overshoot](../bugs/billing/racing-writers-overshoot.md) | run: held | 12 senders on three nodes stored 1.002 times the limit |
| [reconnecting-escapes-a-rate](../bugs/billing/reconnecting-escapes-a-rate.md) | run: held | 500 kB at 100 kB a second, each on a new connection: one in 5 s |
| [refused-writes-were-billed](../bugs/billing/refused-writes-were-billed.md) | run: held | 20 sends refused at `stored-bytes` added no bytes to the bill |
| [trickles-keep-a-large-batch-out](../bugs/billing/trickles-keep-a-large-batch-out.md) | run: held | 1 MB under a limit of 1.2 MB, beside trickles on two other nodes: 0.4 s |
| [usage-across-restarts](../bugs/billing/usage-across-restarts.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [usage-billed-twice-from-an-early-copy](../bugs/billing/usage-billed-twice-from-an-early-copy.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [usage-copied-to-an-older-keeper](../bugs/billing/usage-copied-to-an-older-keeper.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [usage-of-a-brief-run-on-an-old-disk](../bugs/billing/usage-of-a-brief-run-on-an-old-disk.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [usage-of-a-name-without-a-tenant](../bugs/billing/usage-of-a-name-without-a-tenant.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [usage-on-a-lost-disk](../bugs/billing/usage-on-a-lost-disk.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [usage-on-an-old-disk](../bugs/billing/usage-on-an-old-disk.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |
| [usage-uncopied-on-a-full-disk](../bugs/billing/usage-uncopied-on-a-full-disk.md) | read: shares the fixed code | SQS counts through `ConnectionAllowance` and `Accounts`, and the console reads `UsageRoutes`; keeping the totals lies beneath both |

## Security

| bug | verdict | how, or why |
|---|---|---|
| [a-crowd-displaced-unanswered-hellos](../bugs/security/a-crowd-displaced-unanswered-hellos.md) | read: shares the fixed code | SQS is served on the client port, after the same accepting and handshake (`SqsServer.serve`); that code itself wasn't read |
| [a-granted-right-is-refused](../bugs/security/a-granted-right-is-refused.md) † | run: held | Just after a grant through another node: 30 sends, 15 receives and 15 looks in the console |
| [a-hang-up-read-byte-by-byte](../bugs/security/a-hang-up-read-byte-by-byte.md) | read: doesn't apply | SQS serves one request at a time on a connection, and charges it once |
| [a-large-first-request-was-cut-off](../bugs/security/a-large-first-request-was-cut-off.md) † | run: held | 40 first requests over TLS, of 70 to 850 KB |
| [a-new-login-met-a-hang-up](../bugs/security/a-new-login-met-a-hang-up.md) † | run: held | Just after a login was made through another node: 7 keys and 7 passwords |
| [a-request-waited-for-its-own-debt](../bugs/security/a-request-waited-for-its-own-debt.md) | read: doesn't apply | SQS serves one request at a time on a connection, and charges it once |
| [a-revocation-outlasts-lost-metadata](../bugs/security/a-revocation-outlasts-lost-metadata.md) | read: shares the fixed code | Keys are derived from the catalog's logins (`Authenticator.find`) |
| [a-revocation-that-a-node-cannot-hear](../bugs/security/a-revocation-that-a-node-cannot-hear.md) † | read: shares the fixed code | A key comes from the catalog's login, and the leader checks the caller's rights again, so SQS has the same bound as Kafka's clients. A node that was cut off alone served no SQS request, 6 of 6, though without logins |
| [a-revocation-was-confirmed-too-soon](../bugs/security/a-revocation-was-confirmed-too-soon.md) | **run: broke** | Revoked keys stop, but SQS's fix for it [starved other tenants' calls](../bugs/queues/any-tenants-change-refused-all-sqs-calls.md) |
| [a-revoked-login-at-a-woken-node](../bugs/security/a-revoked-login-at-a-woken-node.md) | **run: broke** | [The console served an ended session](../bugs/security/a-woken-node-served-an-ended-session.md). SQS's list, delete, purge and attributes held, 8 of 8 |
| [a-revoked-login-returns-as-an-owner](../bugs/security/a-revoked-login-returns-as-an-owner.md) | read: shares the fixed code | Keys are derived from the catalog's logins (`Authenticator.find`) |
| [a-revoked-operator-at-a-woken-node](../bugs/security/a-revoked-operator-at-a-woken-node.md) † | run: held | Console sessions of three operators, revoked while their node was paused, got 401 for 15 requests of 15. Operators have no SQS key |
| [a-right-password-called-wrong](../bugs/security/a-right-password-called-wrong.md) † | run: held | Through a rolling restart, 1,030 SQS calls on new connections passed, and none got a refusal. Another 726 failed to connect or had no answer |
| [a-right-password-is-called-wrong](../bugs/security/a-right-password-is-called-wrong.md) † | run: held | It is the console's own fix. For SQS, the same run as the row above |
| [a-salt-shows-that-a-login-exists](../bugs/security/a-salt-shows-that-a-login-exists.md) | read: doesn't apply | SQS has no challenge |
| [a-stream-takes-every-allowance](../bugs/security/a-stream-takes-every-allowance.md) | read: shares the fixed code | `LedPartitions.append` dispatches as Produce does |
| [a-tab-acts-as-the-next-tenant](../bugs/security/a-tab-acts-as-the-next-tenant.md) † | read: doesn't apply | It is the console's own fix. Each SQS request is signed by itself |
| [a-tenant-ends-nodes-through-the-console](../bugs/security/a-tenant-ends-nodes-through-the-console.md) † | read: doesn't apply | It is the console's own fix, for groups' assignments, which SQS lacks. For extreme records, see `one-message-ended-every-node` |
| [a-tenant-takes-the-whole-console](../bugs/security/a-tenant-takes-the-whole-console.md) † | run: held | It is the console's own fix. Beside one tenant's 510 hang-ups in SQS, another's 123 sends took 78 ms at most |
| [an-assignment-parsed-on-the-loop](../bugs/security/an-assignment-parsed-on-the-loop.md) | read: doesn't apply | About groups' requests, which SQS lacks and the console doesn't send |
| [an-expired-node-kept-getting-clients](../bugs/security/an-expired-node-kept-getting-clients.md) † | read: shares the fixed code | SQS's clients get no list of nodes, and the door goes by the same `/health/serving`. A client whose endpoint is that node stays with it |
| [an-operator-widened-a-tenants-pattern](../bugs/security/an-operator-widened-a-tenants-pattern.md) | read: doesn't apply | About groups' requests, which SQS lacks and the console doesn't send |
| [denials-and-audit-lines-that-say-nothing](../bugs/security/denials-and-audit-lines-that-say-nothing.md) | **run: broke** | [The audit log missed SQS's logins and refusals](../bugs/security/the-audit-log-missed-sqs-and-settings.md) |
| [fetches-of-one-byte](../bugs/security/fetches-of-one-byte.md) † | run: held | 300 receives at once, of 1 MB each, just after a rolling restart, with heaps of 300 MB: all were served in 7.6 s |
| [guessing-topics-through-an-upgrade](../bugs/security/guessing-topics-through-an-upgrade.md) | read: doesn't apply | About groups' requests, which SQS lacks and the console doesn't send |
| [honest-names-that-crowd](../bugs/security/honest-names-that-crowd.md) | read: doesn't apply | About parsing Kafka's requests |
| [kafkajs-stops-at-the-quota-of-connections](../bugs/security/kafkajs-stops-at-the-quota-of-connections.md) † | run: held | Connections beyond the quota got 503, and default boto3 passed 2.4 s later, once there was room. The console wasn't run |
| [keys-without-an-order](../bugs/security/keys-without-an-order.md) † | run: held | 16,384 names that hash alike, in JSON, in attributes, in a form and for the console, were each refused within 50 ms |
| [links-outlived-their-authority](../bugs/security/links-outlived-their-authority.md) | read: doesn't apply | About links between nodes, or the operators' file |
| [look-ups-with-public-certificates](../bugs/security/look-ups-with-public-certificates.md) † | read: doesn't apply | It is the console's own fix. SQS's calls between nodes use the peer port |
| [many-surveys-at-once](../bugs/security/many-surveys-at-once.md) † | read: doesn't apply | It is the console's own fix. SQS surveys no nodes |
| [members-bytes-that-stop-short](../bugs/security/members-bytes-that-stop-short.md) | read: doesn't apply | About groups' requests, which SQS lacks and the console doesn't send |
| [names-that-held-the-coordinator](../bugs/security/names-that-held-the-coordinator.md) | read: doesn't apply | About groups' requests, which SQS lacks and the console doesn't send |
| [one-id-under-many-names](../bugs/security/one-id-under-many-names.md) | read: doesn't apply | About parsing Kafka's requests |
| [producer-ids-chosen-to-collide](../bugs/security/producer-ids-chosen-to-collide.md) | read: doesn't apply | About parsing Kafka's requests |
| [refusing-without-parsing](../bugs/security/refusing-without-parsing.md) | read: doesn't apply | About parsing Kafka's requests |
| [running-out-of-descriptors](../bugs/security/running-out-of-descriptors.md) | read: shares the fixed code | SQS is served on the client port, after the same accepting and handshake (`SqsServer.serve`); that code itself wasn't read |
| [two-revocations-at-once](../bugs/security/two-revocations-at-once.md) | read: doesn't apply | About links between nodes, or the operators' file |
| [workers-kept-the-port-from-accepting](../bugs/security/workers-kept-the-port-from-accepting.md) | read: shares the fixed code | SQS is served on the client port, after the same accepting and handshake (`SqsServer.serve`); that code itself wasn't read |

## Reads

| bug | verdict | how, or why |
|---|---|---|
| [a-batch-that-began-in-a-gap-stopped-readers](../bugs/reads/a-batch-that-began-in-a-gap-stopped-readers.md) | read: shares the fixed code | SQS calls `Partitions.read`, `findAborts` and `stableOffset`; the console uses Fetch |
| [a-crowd-of-readers-stalled-everybody](../bugs/reads/a-crowd-of-readers-stalled-everybody.md) † | run: held | At a tenth of the size, and with one tenant: 300 queues were asked at once after a rolling restart, and answered in 2.0 s. A bystander waited 0.2 s at most |
| [a-dead-follower-stalls-older-clients](../bugs/reads/a-dead-follower-stalls-older-clients.md) | read: doesn't apply | About Kafka's fetch sessions, racks or clients' metadata. SQS has none, and the console's reader makes one plain fetch at a time |
| [a-deleted-name-that-was-forgotten](../bugs/reads/a-deleted-name-that-was-forgotten.md) | read: shares the fixed code | CreateQueue is `AdminCommand.CreateTopic` |
| [a-deleted-topic-is-still-read](../bugs/reads/a-deleted-topic-is-still-read.md) | run: held | 40 receives just after DeleteQueue on another node. It calls `Broker.deleteTopics` |
| [a-deposed-leader-serves-deleted-messages](../bugs/reads/a-deposed-leader-serves-deleted-messages.md) † | run: held | After its successor had confirmed a deletion, a woken leader gave only the later message, 6 of 6. One that was cut off hung up, 6 of 6 |
| [a-fetch-is-empty-during-a-move](../bugs/reads/a-fetch-is-empty-during-a-move.md) | run: held | The console's newest 50 were right 88 times of 88 through kills, pauses and moves. SQS held through 287 moves |
| [a-fetch-repeated-old-offsets](../bugs/reads/a-fetch-repeated-old-offsets.md) | read: doesn't apply | About Kafka's fetch sessions, racks or clients' metadata. SQS has none, and the console's reader makes one plain fetch at a time |
| [a-leader-said-not-leader](../bugs/reads/a-leader-said-not-leader.md) | run: held | The console's newest 50 were right 88 times of 88 through kills, pauses and moves. SQS held through 287 moves |
| [a-leader-too-slow-to-search](../bugs/reads/a-leader-too-slow-to-search.md) | read: doesn't apply | About searches for producers' retries |
| [a-move-shows-an-open-transaction](../bugs/reads/a-move-shows-an-open-transaction.md) | read: shares the fixed code | SQS calls `Partitions.read`, `findAborts` and `stableOffset`; the console uses Fetch |
| [a-prepared-read-outlives-a-cleaning](../bugs/reads/a-prepared-read-outlives-a-cleaning.md) | read: doesn't apply | SQS shows no epochs, and its queues aren't compacted; the console reads through Fetch |
| [a-quiet-reader-taken-for-heavy](../bugs/reads/a-quiet-reader-taken-for-heavy.md) † | read: shares the fixed code | SQS reads through `Partitions.read`, beneath which reads are charged |
| [a-reply-goes-backwards-at-a-cut-batch](../bugs/reads/a-reply-goes-backwards-at-a-cut-batch.md) | read: doesn't apply | SQS shows no epochs, and its queues aren't compacted; the console reads through Fetch |
| [a-reused-name-called-unknown](../bugs/reads/a-reused-name-called-unknown.md) † | run: held | A paused leader's queue was deleted and made again. Woken, it stored a send in the new one, and showed nothing of the old, 3 of 3 |
| [a-session-that-changed-its-names](../bugs/reads/a-session-that-changed-its-names.md) | read: doesn't apply | About Kafka's fetch sessions, racks or clients' metadata. SQS has none, and the console's reader makes one plain fetch at a time |
| [a-split-keeps-clients-on-one-side](../bugs/reads/a-split-keeps-clients-on-one-side.md) † | read: doesn't apply | The bug is in clients that choose a node by metadata. An SQS client keeps its endpoint, so on a side without its queue's leader it gets 503 until the split ends or that node turns clients away |
| [a-trimmed-copy-kept-its-first-epoch](../bugs/reads/a-trimmed-copy-kept-its-first-epoch.md) | read: doesn't apply | SQS shows no epochs, and its queues aren't compacted; the console reads through Fetch |
| [a-waiting-fetch-across-a-recreation](../bugs/reads/a-waiting-fetch-across-a-recreation.md) | read: doesn't apply | About Kafka's fetch sessions, racks or clients' metadata. SQS has none, and the console's reader makes one plain fetch at a time |
| [a-woken-node-describes-old-topics](../bugs/reads/a-woken-node-describes-old-topics.md) | **run: broke** | [Sends went by old attributes](../bugs/queues/a-woken-node-sent-by-old-attributes.md). GetQueueAttributes itself held |
| [an-abandoned-request-takes-effect-late](../bugs/reads/an-abandoned-request-takes-effect-late.md) | **run: broke** | [An abandoned purge or seek took later messages](../bugs/queues/an-abandoned-purge-took-later-messages.md), and [a confirmed purge ran again](../bugs/queues/a-confirmed-purge-ran-again.md) |
| [an-empty-fetch-in-a-crowd](../bugs/reads/an-empty-fetch-in-a-crowd.md) † | run: held | 200 receives at once, without a wait, each got a message. So did 60 looks in the console |
| [an-empty-read-after-a-copied-state](../bugs/reads/an-empty-read-after-a-copied-state.md) | read: doesn't apply | SQS shows no epochs, and its queues aren't compacted; the console reads through Fetch |
| [an-old-count-of-partitions](../bugs/reads/an-old-count-of-partitions.md) | run: held | Sends just after SetQueueAttributes on another node, with no pause or one of 0.3 s: 8 of 8 |
| [closes-stall-a-healthy-journal](../bugs/reads/closes-stall-a-healthy-journal.md) | read: doesn't apply | About Kafka's fetch sessions, racks or clients' metadata. SQS has none, and the console's reader makes one plain fetch at a time |
| [consumers-that-stayed-behind](../bugs/reads/consumers-that-stayed-behind.md) † | read: shares the fixed code | The fix is in the reading of earlier pieces, beneath `Partitions.read` |
| [consumers-without-sessions-took-all-cores](../bugs/reads/consumers-without-sessions-took-all-cores.md) | read: doesn't apply | About Kafka's fetch sessions, racks or clients' metadata. SQS has none, and the console's reader makes one plain fetch at a time |
| [default-clients-and-a-frozen-leader](../bugs/reads/default-clients-and-a-frozen-leader.md) † | run: held | With default boto3, a node that led the queue was paused, and later cut off, for 28 s. The longest gap between sends was 3.2 s through its port of the door, and 1.6 s through another node |
| [deposed-leader-keeps-clients](../bugs/reads/deposed-leader-keeps-clients.md) † | run: held | The same run as `default-clients-and-a-frozen-leader`, in which one node was cut off, and not two |
| [describing-all-topics-hangs](../bugs/reads/describing-all-topics-hangs.md) | read: doesn't apply | About Kafka's fetch sessions, racks or clients' metadata. SQS has none, and the console's reader makes one plain fetch at a time |
| [errors-for-delays-restart-kafkajs](../bugs/reads/errors-for-delays-restart-kafkajs.md) | read: doesn't apply | About Kafka's fetch sessions, racks or clients' metadata. SQS has none, and the console's reader makes one plain fetch at a time |
| [existing-topics-called-absent](../bugs/reads/existing-topics-called-absent.md) | read: doesn't apply | About Kafka's fetch sessions, racks or clients' metadata. SQS has none, and the console's reader makes one plain fetch at a time |
| [librdkafka-keeps-a-dead-leader-for-look-ups](../bugs/reads/librdkafka-keeps-a-dead-leader-for-look-ups.md) | read: doesn't apply | About Kafka's fetch sessions, racks or clients' metadata. SQS has none, and the console's reader makes one plain fetch at a time |
| [moves-starve-a-listing-of-sizes](../bugs/reads/moves-starve-a-listing-of-sizes.md) † | run: held | All 3,133 of the console's listings were answered through 18 moves, three of them to a paused node |
| [no-such-topic-while-it-is-served](../bugs/reads/no-such-topic-while-it-is-served.md) | **run: broke** | [A deleted queue confirmed sends](../bugs/queues/a-deleted-sqs-queue-confirmed-sends.md) |
| [searches-at-rest](../bugs/reads/searches-at-rest.md) | read: doesn't apply | About searches for producers' retries |
| [sizes-of-a-moving-partition](../bugs/reads/sizes-of-a-moving-partition.md) † | run: held | In that run, every listing had the right size or said that it was incomplete |
| [slow-readers-cut-off](../bugs/reads/slow-readers-cut-off.md) | **run: broke** | [So were slow receivers](../bugs/queues/slow-sqs-clients-were-cut-off.md) |
| [the-stable-offset-has-the-ends-epoch](../bugs/reads/the-stable-offset-has-the-ends-epoch.md) | read: doesn't apply | SQS shows no epochs, and its queues aren't compacted; the console reads through Fetch |
