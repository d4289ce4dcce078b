# The dead letter of a Kafka record had another SQS id
<!-- index: Consumer groups and queues | its id and time came from its place, which the letter doesn't share -->

**Found by** an independent test of clients, and by the recorded check, with no fault. A record that a Kafka producer had written to an SQS queue got a new `MessageId` and `SentTimestamp` as a dead letter.

**Cause.** A record without `sqs.id` and `sqs.sent` takes them from its topic, offset and timestamp. Its letter has others.

**Fix.** An SQS queue's letter gains whichever of the two headers its record lacks. `SqsHeaders` works them out for both readers.

**Left.** A record over 1 MiB is received as a note, which is made without its headers. So that note's id still changes.

**Cost.** About 70 bytes on such a letter.

**Test.** `SqsTest.aKafkaProducersRecordKeepsItsId…`.
