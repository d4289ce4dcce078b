# A commit that named a denied topic was overtaken
<!-- index: Clients, groups and tenants | it waited to hear of a grant, and the next commit on its connection didn't -->

**Found by** an independent test of clients and logins. Release 0.2.0 doesn't have it.

**How it showed.** A restricted login's librdkafka consumer committed without waiting for two topics, one of which it may not read, and then a higher offset of the other.
That was confirmed, and read back lower, 74 times in 80.

**Cause.** To [refuse no right that was just granted](../security/a-granted-right-is-refused.md), `AccessPolicy` asks a controller before it hands a doubtful request on.
OffsetCommit is pipelined, and relies on its handler being called in order.

**Fix.** Each connection has its own `AccessPolicy` for each API, and a request waits for the one before it to reach the handler. Allowed requests that follow no waiting one cost what they did.

**Test.** `StaleAclsTest.aCommitThatWaitsToHearOfARightIsNotOvertaken`.
