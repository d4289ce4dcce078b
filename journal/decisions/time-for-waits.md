# The time by which waits end
<!-- index: Clients, groups and tenants | idle time is saved by an empty entry, and delays go by the median of the nodes' clocks -->

A wait should never end early, and be late by an outage at most, even if one node's clock is wrong. Two kinds broke that.

## Timeouts, locks and back-offs

They go by journal time, which no wall clock can disturb, but which [went back to the last entry](../bugs/queues/a-restart-renewed-visibility-timeouts.md) when all replicas stopped.

| option | verdict |
|---|---|
| Each feature appends an idle entry of its own | That is how transactions had it, and why queues were missed |
| Every idle journal appends one each second | No question to ask of the features, but an idle cluster would flush for ever |
| Save the time at a clean stop | It does nothing for a power cut |
| Credit the outage by the wall clock | A wait could then end early, and retention would inherit the leap |
| One place, which asks the features whether a wait is running | **Chosen.** An empty `OpenPartitions` means nothing to any release, so it needs no cluster version |

Queues keep a set of the pieces that may have a wait, and drop a piece when a search finds none. A mark of the latest due time would be simpler, but a message that was hidden for 12 hours and then deleted would keep its journal writing for all of them.

## Delays

A delayed message's due time is its record's timestamp, which Kafka's clients can read and write too.

| option | verdict |
|---|---|
| The leader stamps the due time | The next leader's clock may be the wrong one. It would also mean rewriting the batch |
| Count from the batch's journal time | It means nothing after a move, stands still in an outage, and does nothing for share groups |
| The median of the nodes' clocks | **Chosen.** Bills had it already |

The median as bills took it was not good enough. Each answer counted as of its arrival, so one that was a second late set the time back by a second for a minute, and a delay that began then would end early with no wrong clock at all.
An answer now counts as the time nearest to the node's own that it allows, so right clocks are never corrected.

None of the rejected options was built.
