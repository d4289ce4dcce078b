# The bugs of 0.4.0, and what became of them
<!-- index: Reviews and checks | fixed, tried and failed, or not reached, with how many each group of independent tests found -->

Each fixed bug has a file of its own in `bugs/`. [The known issues](../../docs/reference/known-issues.md) describe those that stay.

## Known at the release

| kind | fixed | tried, and not fixed | not reached |
|---|---|---|---|
| kafkajs | Keyed messages lost at a kill, stop or move; hanging up on other clients | Idempotent producers' repeats | Messages without keys |
| The bucket | Restores that vouched for what was gone; late backups; a second prefix or key; the take-over; eviction for a damaged object; erasing that was put off | A table that takes over ten minutes to copy | |
| Accepted losses | Previews of evicted messages; a loss taken for a group's deletion | Added nodes that are down; a hidden commit | Finished jobs that return after a moved queue's loss |
| SQS | Repeated sends, hidden messages, sleeping polls, failing messages, aborted ranges, timeouts after an outage, counts and ids | A delivery whose asked node dies | |
| Locks | Late renewals, slow stops, added nodes, `--exec` | A last delivery that no application saw | |
| Order | A move or stop of a busy node; a full link | A full disk | Balancing under a client that only lists topics; a forwarded batch whose leader changes twice; a retry that is a day late |
| Crashes and access | Long polls, large sends, recompression, unread replies, the catalog's weight, passwords in JAAS, revocations, keys' ids, the audit log, unguarded loops, direct memory | | One order of admission for Kafka, SQS and HTTP, which share only their pools, quotas and rules on stalls; tenants' salts |
| Others | Stalled connections; `--client-config`; the generator's groups and verdicts; the published rates | | A crash's unbilled seconds; all other hangs; the console's smaller faults |

## Found since

| independent tests of | bugs | of which new in the fixes | left |
|---|--:|--:|---|
| The core and its record, at 0.4.0 | 2 | | A controller's exit for want of file handles |
| SQS and the console, at 0.4.0 | 12 | | Three are whole only from cluster version 4 |
| The operator's tools, at 0.4.0 | 5 | | Consumers that wait at deleted messages after a return to snapshots. Its fix lost data, and was undone |
| The fixes to SQS and queues | 4 | 3 | |
| The fixes to limits, access and links | 2 | 1 | |
| The fixes to the bucket | 4 | 3 | |
| The fixes to producers and locks | 2 | 1 | |
| The mends of those, in the core and its record | 2 | 2 | |
| The same, in SQS, queues and kafkajs | 4 | 3 | |
| The same, in the bucket and upgrades | 7 | 4 | Abandoned messages that 0.4.0 stored |
| The fixes of those thirteen, and of retries' order | 3 | 2 | A full disk reorders Java. Its fix was undone |
| Load control and stops | 3 | 2 | Both new ones were in that fix of retries' order |
| A review of changed tests | 3 | 3 | |
| The last changes to load control and stops | 2 | 1 | A rolling restart on slow disks can still reorder Java |
| Thirty machines | 3 | 1 | Logins swamp a returning node. The planner can still feed a slow one |

Two of the first eight new bugs lost data, and both came from a guess: that an absent object was one that a loss had deleted, and that a client which asks often can't reach its aliases.

## Leads

- By reading: until an upgrade is finalised, a leader of 0.4.0 drops an added partition's count of expired jobs when a newer node starts its queue.
- A move within one node changes an alias. An overlapping idempotent kafkajs then repeated 7,716 messages, and none on 0.4.0. It was seen once.
- With 200 prompt readers of 1 MB messages, 12 and 56 SQS receives got 503 after 8 to 18 s, and none on 0.4.0.
- kafkajs's consumers read 4 to 19% again through moves, against 2 to 3% on 0.4.0.
- A request that mixes partitions which have just arrived with some to forward is left out of its node's backlog (`ConnectionWrites.awaitOldLeaders`). Leaving it out only if the node leads them all is untried.
- Stopping nodes of 0.4.0 in an upgrade once reordered 196 messages and repeated 98, without idempotence.
- With flushes of 400 ms, hot writes once waited 8.9 s, against 4.3 on 0.4.0.
- A roll with flushes of 250 ms once gave a wait of 11.6 s, and 34 repeats without idempotence.
- By reading, two changes of leader within one round of forwarding can reorder Java without idempotence.
- Seed 77000038 fails as 41000795 does: a move home comes after the checker's silence has begun.
- Seed 1128 once left a tombstone uncleaned, and passes since other changes shifted it. The cause wasn't found.
- A full run of the tests at a load of over 200 failed six fault campaigns on their time limits, with over 80% of the time spent waiting for a core.
