# Settled members were asked back every 250 ms
<!-- index: Consumer groups and queues | a repeated subscription passed for a step of a rebalance, and a pace of 3 s crashed a client -->

**Found** by an independent test with other people's clients. Partitions were added under Platformatic's consumers, and 17 of 18 died of a `TypeError`. On Kafka none of 24 did.
A spare member of franz-go sent 40 requests in 10 s, against 2 on Kafka.

**Cause.** A member is asked back early after each step of a rebalance, and a step was guessed from the request: it named its topics, or was answered with an assignment.
Those clients name their topics every time. Platformatic then heard of new partitions before its metadata, which it keeps for 5 s, had them.

**Fix.** A step is now a join, or a heartbeat that changes the member as the coordinator holds it. So each change earns one early heartbeat, and the group's own setting holds otherwise.
Share groups already went by their state.

That alone isn't enough: at Quire's usual 3 s, 4 of 6 of those consumers died on Kafka too. The default is now Kafka's 5 s.
A settled member so hears of a rebalance up to 2 s later, and the coordinator has two fifths fewer heartbeats.

**Not chosen.** Asking back early for as long as a member waits for another's partitions would shorten some rebalances, but one stuck member would then hurry its whole group for minutes.

Tests: `GroupProtocolsTest.aSettledMemberThatRepeats…` and `.aMemberWithoutPartitionsKeeps…`.
