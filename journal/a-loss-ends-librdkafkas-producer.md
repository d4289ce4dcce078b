# Open: an accepted loss ends librdkafka's idempotent producer

**How it shows.** Found by the testers who checked the promises, in six of seven accepted losses. About a second after `journal accept-loss`, a running idempotent librdkafka producer gets a fatal
`OUT_OF_ORDER_SEQUENCE_NUMBER`, and stops for all its partitions. Java's goes on. Nothing more is lost, and the answer is true, but no stock producer is meant to be killed.

**Cause.** By the histories, the log that survives has an earlier sequence of that producer, so its next batch leaves a gap. The simulator gives that answer to such a batch.

**Not tried.** A producer whose row is older than its journal's last accepted loss could be treated like a forgotten one, which is asked to go back to its oldest unanswered batch and may then start there.

**Test.** `OldDisksTest.anIdempotentProducerGoesOn…` is expected to fail.
