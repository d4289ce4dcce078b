# Slow SQS clients were cut off while bytes flowed
<!-- index: Consumer groups and queues | a request and a reply each had 30 s, however they were getting on -->

Found by an independent test that tried Kafka's old bugs through SQS.

**How it showed.** A send of 1 MB at 25 kB a second never got through. Nor did a receive of one, though it counted as delivered. Senders that shared a slow link were cut off after 5 s, since their wait for memory was held against them.

**Cause.** SQS's connections had their own rules for stalls, which counted from the start and ignored progress.

**Fix.** Those are deleted. `RequestPace` and `ReplyPace`, which were taken out of Kafka's connections, judge both. A request that has yet to prove its key gets more than 10 s in the same way, for as long as it keeps coming.

**Test.** `SqsAdmissionTest.aSlowButSteadySender…`.
