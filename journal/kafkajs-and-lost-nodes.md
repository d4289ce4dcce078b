# kafkajs and lost nodes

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
