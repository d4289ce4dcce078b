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
| The core and its record, at 0.4.0 | 2 | | The exit for want of file handles |
| SQS and the console, at 0.4.0 | 12 | | Three are whole only from cluster version 4 |
| The operator's tools, at 0.4.0 | 5 | | Consumers that wait at deleted messages after a return to snapshots. Its fix lost data, and was undone |
| The fixes to SQS and queues | 4 | 3 | |
| The fixes to limits, access and links | 2 | 1 | |
| The fixes to the bucket | 4 | 3 | |
| The fixes to producers and locks | 2 | 1 | |

No independent test has tried the mending of those last twelve. Two of the eight new bugs lost data, and both came from a guess: that an absent object was one that a loss had deleted, and that a client which asks often can't reach its aliases.

## Leads

- By reading: until an upgrade is finalised, a leader of 0.4.0 drops an added partition's count of expired jobs when a newer node starts its queue.
- A move within one node changes an alias. An overlapping idempotent kafkajs then repeated 7,716 messages, and none on 0.4.0. It was seen once.
- Some rates of SQS's receives were 25 to 40% below 0.4.0's, on a busy machine. No fix has been timed on an idle one.
- Seed 1128 once left a tombstone uncleaned, and passes since other changes shifted it. The cause wasn't found.
- A full run of the tests at a load of over 200 failed six fault campaigns on their time limits, with over 80% of the time spent waiting for a core.
