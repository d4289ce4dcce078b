# Sending clients away from a node that is adrift
<!-- index: Clients, groups and tenants | sending clients away from a node that is adrift -->

**Problem.** A node that hears no controller may have stale metadata. Stock clients ask a node that they are already
connected to, and the only way to move them is to close the connection.

| option | |
|---|---|
| Never close | A client whose only connection is to this node never learns of a new leader. |
| Close after every Metadata reply | A close itself makes a client ask for metadata. When the controllers are down every node is adrift, so clients would reconnect without end, and lose writes in flight to journals that are healthy. |
| Close after the third Metadata request with under 5 s between them | Chosen. A client whose leaders work asks once; one that is stuck keeps asking. |

This is argued from the clients' documented behaviour; the options were not measured against each other. `ConnectionTest`
checks that the client that keeps asking is sent away and that its neighbour isn't.

## The rules in 0.4.0

A leader whose followers don't all answer either may have been replaced. After about four seconds it refuses that journal's writes,
reads and groups, names no leader for them, and closes the connections that ask for them, so that clients try other nodes.
While it serves other journals, it closes a client's new connections ever later, at last after 10 s, or after 3 s if they have used none of those. A producer with `acks=0`
is told of a refusal only by the close, so it gets no such time, and with librdkafka's default `reconnect.backoff.max.ms` its other partitions on that node can wait 10 s and more.

If the network is split and clients reach both sides, each side names no leader for the partitions that only the other can serve. A client that uses both kinds
can [wait for one of them until the split ends](../bugs/reads/a-split-keeps-clients-on-one-side.md). A node that has heard no controller for a minute, and reaches under half of all
nodes, closes its clients' connections and takes no new ones. That sends them to the larger side.
