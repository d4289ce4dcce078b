# A full link, or scarce CPU, demoted a healthy node
<!-- index: Replication and health | queues were taken for silence, so leaders changed and messages were repeated -->

**Found by** an independent test of the core. Forty plain librdkafka producers filled one leader's card of 200 Mbit/s. Leaders changed 15 to 50 times, and up to 3,888 messages were stored again.
A recorded check on saturated cores had seen the same verdict, `broken_links`, reorder 203 messages.

**Causes, and fixes.**

| cause | fix |
|---|---|
| Entries waited seconds in the leader's own connection. That counted as its followers' silence, and after 2.3 s as being cut off, so writes were refused in doubt | The kernel says whether bytes wait and flow (`SendBacklog`). Meanwhile neither is counted |
| The node's acknowledgements to other leaders waited behind the same entries | They take the control connection while that one is full |
| Each tenant could add one batch of any size to a full window | Batches over 64 KiB share one bound, in turns |
| Consumers of fresh messages didn't count as load | They do |
| Waits for a core looked like illness | Nodes report them, and twice the longest is excused |
| A controller that was itself paused couldn't see who had been silent. This one is from reading, and no test shows it | It excuses all links after a pause |
| A starting node answers no entries until it has loaded its replicas | Its time to connect runs from the end of that |

**Mistakes on the way.**

- At first any full link excused its nodes. A second tester slowed one card to 20 Mbit/s, which then throttled the cluster for 25 to 105 s.
  Now a node is demoted if its links to two others are full while most nodes carry a quarter more, unless it is catching up or short of CPU.
- A full link was excused only down to 0.8 of the load that the node had borne. That failed three minutes into a run of ten: on a steadily full link, the counted load swings between 18 and 30 MB/s as followers leave and rejoin. It is a quarter now.

**Measured** on three nodes with plain librdkafka, one run each, at various stages of the fix:

| case | result |
|---|---|
| One leader's card of 100 Mbit/s full for ten minutes | No change of leader; none of 355,350 messages misplaced |
| Six busy loops on each core for ten minutes | The same, of 313,980 |
| Two or all cards full; messages of 8 MB; sixty consumers on one card; sixteen loops on one node's core. Each 40 to 120 s | The same |
| One node loses 10% of its packets | Demoted after 6.3 s, and after 8.4 s under ten times the load |
| One node runs a third of the time | Demoted after 6.0 s |

**Cost.** Two fields of `Vitals`, from cluster version 2. Each tick reads one file of the kernel's, and asks about up to three sockets for each peer.
Two stalled journals can hold up other journals' large batches for 2.3 s. A node that a neighbour starves keeps its journals, and its tenants stay slow.

**Left** at the time were consumers whose load rose slowly, and late nodes' hot journals. [Both are fixed](consumers-fill-a-link.md).
Under lasting saturation, the slowest writes waited about 50 s where a fair share would have given 8, [for two reasons](a-full-link-dropped-followers.md).

**Tests.** `SaturationTest`, `SendBacklogTest`, `InFlightWindowTest.largeBatches…`, `LargeStartTest.aNodeIsNotDemoted…`.
