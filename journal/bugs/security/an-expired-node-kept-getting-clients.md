# A node with an expired certificate kept getting new clients
<!-- index: Security and isolation | It led nothing, but Metadata and the door still offered it, and Java takes the handshake for fatal -->

An independent test of the operator's tools let one node's certificate expire behind the door. Six of twelve new Java producers failed a `send` with `SslAuthenticationException`. `quire queue list` and the sound nodes' consoles failed too. A dead node does none of that.

**Cause.** Demotion took the node's journals, but it stayed in Metadata, in DescribeCluster and among the console's seeds, and it passed the door's check.

**Fix.** Once the controller has demoted it for its certificate and it leads nothing, all four leave it out, and other nodes list its groups. Certificates that expire together demote nobody, so they don't cut off the clients that are still connected.

Without a door, a client that has the node among its own bootstrap addresses can still meet it.

**Test.** `ExpiredLeaderTest`.
