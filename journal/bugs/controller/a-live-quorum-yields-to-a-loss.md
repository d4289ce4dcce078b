# A live quorum yields to a loss that was accepted without it
<!-- index: The controller | nodes join a later era only once their own controllers can be no quorum -->

**Found by** an independent test of [the first fix](empty-seeds-take-over-a-live-cluster.md). The controllers had moved to nodes that joined later, and those were out of reach. Empty seeds took the cluster over on
the operator's word. When the live nodes returned, they followed the new era and set all their messages aside. Seeds that come back from old snapshots could do the same.

**Cause.** A later era outranked everything, on both ports. All checks were made where the loss is accepted, and that side can't know of such a quorum.

| option | verdict |
|---|---|
| More checks before the loss is accepted | No fix: a quorum that nobody in reach knows of leaves no trace |
| Give a take-over a new cluster id | It covers only empty seeds, not restored ones, and the callers' stores would have to change their id |
| Have the node refuse to register | The two sides would still exchange pings, metadata and entries, and the live controller would halt at the other side's hello |
| **Let no connection stand between the two sides** | Chosen |

**Fix.** A greeting names the sender's era and controllers. `EraFence` keeps a node of an earlier era out while most of its controllers have yet to register in the later one, unless both have the same controllers.
A voter follows another roster's loss only once its own node has been let in. Old metadata no longer makes a starting node forget its controllers.

**A wrong guess.** Only the later side has to judge, since it has the list of nodes. But a caller sends before it is answered, so its greeting also says whether it has admitted the other.

**Cost.** If the controllers were replaced after the metadata that is kept, and those newer ones are gone for good, their nodes now wait until the operator starts those ids with empty disks.
Both sides serve clients until the operator chooses one. Nodes of 0.2.0 make no claim, and still yield.

**Test.** `EmptyControllersTest.aQuorumThatWasOutOfReachAtATakeOverKeepsItsNodesAndTopics`.
