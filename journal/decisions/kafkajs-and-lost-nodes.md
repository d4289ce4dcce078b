# kafkajs and lost nodes
<!-- index: Clients, groups and tenants | why settings alone don't get kafkajs past a frozen node -->

**Found by** `StockClientsTest`, which freezes each node in turn and allows a client 25 s. With a 3 s request timeout and
a 2 s connection timeout, Java and librdkafka took 3.7 to 6.4 s. kafkajs did not make it. The nodes' logs showed the
journals moved within 3 s, so the time was going in the client.

| tried | result |
|---|---|
| `requestTimeout: 3000`, `connectionTimeout: 2000` | Failed. The producer timed out five times on the same node: a timeout doesn't make it fetch metadata. |
| Also `metadataMaxAge: 3000`, no consumer retries, a 6 s session | Failed. The producer moved on after one timeout. The consumer took about 12 s to give up, then restarted against its frozen bootstrap node again and again: it tries the next one only if TCP fails, and a frozen process's kernel still accepts. |
| Replacing the client after any failed request, starting from the next node | 3.7 to 8.9 s. |

A frozen node can't help its clients, so there was nothing to fix in the broker. We publish the third (`impatient.js`),
and say that no settings are enough. The test's limit and workload stayed as they were.

After a plain kill, a kafkajs consumer with default settings took 30.4 to 30.9 s when the dead node was its coordinator,
and 0.9 s otherwise. It doesn't look for the new coordinator until it has crashed, and then joins as a new member, so the
group waits out the old member's 30 s session. The broker could cut that short only by evicting a member that may be alive.

## A consumer that would not stop

Later the test failed once because the wrapped consumer, having received and committed everything, did not exit within
60 s of SIGTERM. It had started while node 3 was down. After the node's return, a fetch was rightly refused 3 ms after
two journals went back to that node. Going by the other clients' logs, SIGTERM came about 0.4 s after that.

The refusal makes kafkajs 2.2.4 fetch metadata. If the list of nodes has changed, it waits for its open long polls and then
makes new fetchers, without checking whether it was told to stop meanwhile. Those get an empty result at once and ask again,
never yielding to the event loop, so not even a timer could rescue the process. `client.js` guarded its plain consumer
against this, but the wrapper did not.

To reproduce it we started consumers while a node was frozen, resumed the node, ran `quire topic move`, and sent SIGTERM
30 ms after the refusal.

| wrapper | list of nodes | result |
|---|---|---|
| Disconnects at once | changed | 5 of 5 were still running after 5 s, each using a whole core. |
| Disconnects at once | unchanged, no node frozen | 5 of 5 exited in 0.5 s. |
| Disconnects when a fetch starts, or after a crash | changed | 5 of 5 exited in 0.6 to 0.9 s. |

The wrapper now does the last, also when it drops a consumer after a timeout, where the source shows the same race. The
broker and the test's limits and workload stayed as they were.

## What the wrappers are for

kafkajs goes on asking a coordinator that has died until it runs out of retries. It then rejoins as a new member, and
waits for its old self's `sessionTimeout`, 30 s by default. It never leaves a frozen bootstrap node at all. The wrappers
replace the client instead, and shorten the session.

A node that is stopping disappears from the list of brokers as soon as it has passed on its journals.
