# Errors for delayed records made kafkajs skip messages
<!-- index: Fetches and metadata | five retriable errors restart its consumer, so it is now told nothing while records wait for memory or the bucket -->

**Found by** an independent test of clients, with a heap of 256 MiB and 900 slow readers.

**How it showed.** After half a minute of short memory, a kafkajs consumer restarted, and skipped all 7 messages that were written meanwhile to partitions without a commit. Release 0.2.0 gave it empty answers, and it didn't restart.

**Cause.** [An empty answer had become a retriable error](a-fetch-is-empty-during-a-move.md), on the belief that clients retry. kafkajs retries five times. A slow bucket gave the same error, in 0.2.0 too.

**Fix.** A fetch that looks like kafkajs's gets no error for records that only wait for memory or the bucket. Its answer has the true end, so it asks again from the same offset.
Another client that is taken for it loses nothing either. A read that has failed is still an error.

**Cost.** None.

**Test.** `FetchFromTheBucketTest.kafkajsIsToldOnlyOfTheEnd…`.
