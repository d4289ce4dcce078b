# Pins were forgotten at a change of leader or controller
<!-- index: Producers | two ways in which balancing could still change a fragile writer's leader -->

**Found by** a [review](../../experiments/review-of-overload-and-fragile-writers.md), and while [listing every change of leader](overload-moves-a-leader.md).

1. A leader that died within a tick of a plain producer's first write never reported it. Now every replica that applies a batch without a producer id reports its topic a second later, unless the catalog shows it by then.
   That costs a look-up for each such batch. Idempotent kafkajs can't be told from its batches, so it is still marked only at its next write.
2. A new controller didn't know that a node had given up journals only for being late, and evened out the numbers with pinned ones. Now it gives pinned journals to a node that was at work when it took over
   only after it has seen that node away, or another leave for good. Leaders can therefore stay uneven if the controller changes just after a long absence.

**Tests.** `FragileWriterTest.followersReportAPlainWriter…`; `FragileTenantsTest.aNodeThatWasOnlyLate…`.
