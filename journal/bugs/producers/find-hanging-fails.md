# `find-hanging` failed for any node that follows a partition
<!-- index: Producers | only leaders answered DescribeProducers -->

**Found by** an independent test of clients, with `kafka-transactions.sh find-hanging --broker-id`.

**Cause.** The tool asks a node about all its replicas, and Quire answered only as leader.

**Fix.** An in-sync follower answers too, once it has all that its leader had committed when the request came, as it does for a fetch.
The first try used the views that consumers read, and the tool still failed: those existed only for hot journals on nodes with a rack. Every in-sync follower now has one.

**Test.** `TransactionalTopicsTest.everyReplicaDescribesAnOpenTransaction…`.
