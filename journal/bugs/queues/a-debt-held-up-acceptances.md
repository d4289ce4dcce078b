# A debt for reading held up acceptances and heartbeats
<!-- index: Consumer groups and queues | a throttled fetch lay unread, with all that was in it or behind it -->

Found by an independent test of clients.

**How it showed.** At its `bytes-out` quota, a queue killed 3 jobs in 70 s that its workers had accepted each time, and six moves repeated 68 of 2,161 jobs. Sarama's consumers were evicted.
So was one on a node that had no heap for its fetch session.

**Cause.** A fetch was throttled by leaving it unread, for up to 20 s. Java's acceptances travel inside its next ShareFetch, and Sarama's and kafkajs's heartbeats behind their Fetch. The reply's `throttle_time_ms` also silenced the client.

**Fix.** Only messages wait.

| what waited | now |
|---|---|
| A ShareFetch | Its acknowledgements take effect at once. It claims nothing during the debt, and ends after its usual wait, since Java sends a node one request at a time |
| A Fetch | It waits after it has been read, and is answered empty when another request comes |
| The client itself | Workers, and connections that carry heartbeats, get no throttle time for this debt. The first fix missed the latter, which a second test found |
| A worker's request, for a debt of `requests` | One is let in after each delivery, and gets no jobs |
| Everything after a fetch that had no room for a session, for 5 s, twice over | Only the next fetch waits, and for 2 s at most on a connection that carries heartbeats. Reading it first would take the memory that is lacking |

**Tests.** `HeldFetchTest`, and `QuotaTest.aDebtOfRequestsLetsOne…`. The finder's cases then repeated none of 34 and of 1,849 jobs.

**Second fix.** Sarama's members still rejoined: a lone one twice and four of them 9 times, against 1 and 5 without a quota. We had assumed that its heartbeat comes behind its fetch. As we recall its code, it sends a request only once the last has been answered, so the node sees none.
A member's fetch is now answered empty after a second, and the same case had 1 and 5 joins.

A debt of `requests` held up every client's heartbeats, and its throttle time silenced them. Now a heartbeat, and what is ahead of it, is let in as an [advance](../producers/a-debt-outlasts-a-short-timeout.md), once a second.
A member's other requests are after two seconds. Exempting heartbeats without the advance would let enough members keep the tenant's producers waiting for ever.

**Left.** If members' heartbeats alone take over half of the `requests` quota, the advance can run out, and they wait again.
