# A throttled SQS connection was never read again
<!-- index: Consumer groups and queues | reading was paused while a send waited for a debt, and its refusal didn't resume it -->

**Found by** [trying earlier bugs through SQS](../../experiments/earlier-bugs-through-sqs.md). It came with [one admission](../../decisions/one-admission.md), and was in no release.

**How it showed.** Beside Kafka producers at their tenant's `bytes-in`, a send of 20 KB got `RequestThrottled`. The next request on that connection had no answer in 40 s, two times of two.

**Cause.** Nothing is read while a request waits to be admitted. A refusal at that stage used to close the connection. It now keeps one whose body has all arrived, but left its reading paused.

**Fix.** A connection that stays open reads again once its reply has gone.

**Test.** `SqsAdmissionTest.aConnectionWhoseSendWasThrottledIsNotLeftUnread`. The fix costs nothing.
