# Default clients and a frozen leader

**Open.** The brief promises that writes resume within 10 s. A client with default settings misses that when its leader is frozen, powered off or cut off.

**How it showed.** In each of three pauses of 48 s, Java's producer waited 30 s, and librdkafka's the whole pause. The journals had moved within 3 s.

**Cause.** The client has sent a request, and waits for the answer on a connection that nobody closes. It resends only after its own timeout:
`request.timeout.ms` in Java, and `socket.timeout.ms` in librdkafka. Learning of the new leader doesn't make it take the request back.

**Why no node can fix it.** The only node that could close the connection is the one that isn't running. The others hold no part of it, and
Kafka's protocol lets a broker neither speak unasked nor set a client's timeouts.

**What helps.** The [published timeouts](../docs/clients.md#when-a-node-goes-silent) bring the wait to 4 to 6 s. A proxy in front of the nodes, which checks
them with real requests and resets a silent one's connections, brought it to about 3 s for Java and librdkafka in a trial with HAProxy. But a frozen proxy
then holds its clients in the same way, so that only moves the problem, and Quire has none.

**Test.** `FrozenLeaderTest`, expected to fail. It fails for real if the cluster doesn't fail over at all.
