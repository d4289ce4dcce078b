# A listing of groups while shards move

**Problem.** A client lists groups by asking every node and adding up the answers. Each node answered for the shards that it
led, so a shard with no leader was simply missing, and so was one whose new leader hadn't yet heard of its election.

**First fix.** A node catches up with the controller before it answers, and refuses retriably while any shard has no
leader. All nodes must refuse, because the client asks again only those that did, and any node may get the shard.

**That wasn't enough.** We listed 18 groups continuously on three secure nodes, and restarted a node eight times. Two of
994 listings lacked groups, both while journals were being handed back to a returned node. The receiver had answered just
before a handover. The giver, caught in it, had refused, and answered the client's retry just after.

**A second fix that failed.** We took handovers to be announced in the metadata, and had a node that might be about to get a
shard list twice, 750 ms apart. The same run then lacked groups in 2 of 201 listings, for two other reasons. A stopping
node's journals moved 14 ms after the announcement. And a client that couldn't reach a killed node kept its other answers for
eight seconds, until the node was back and truthfully said that it had no groups.

**Other options.** Have the giver go on listing the groups that it last had: it would list deleted ones, and a restarted
node has none. Have a node fetch its shards' groups from whoever leads them: exact and prompt, but it needs a new call
between nodes. It is the thing to build if the waiting below proves a nuisance.

**Chosen.** All three cases have one node in common: the journal's first replica, which the shard leaves or returns to. That
node refuses until its shards are back. It stops refusing 60 s after its last change of leadership, when a client would have
given the listing up, and it doesn't refuse if it has been drained.

**The result, and the price.** The same run then lacked no group in 320 listings. But after a node restarts, listings wait
until its journals have returned, which took about seven seconds here. One that begins in the second that a node takes to stop
waits for that node to come back. Three more listings ran into the client's limit of 20 s, and failed with an error.

**What remains.** A listing can still miss a shard that moves within the moment between two nodes' answers, if the balancer
or a drain moves it, or if it returns to a node that took over a minute to catch up. It can also miss one if a second node
fails while it stands in for the first.
