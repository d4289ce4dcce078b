# A move without the list of controllers
<!-- index: The controller | seeds passed on only the controllers that a file of hints named -->

Found by an independent test of the fixes to moving a cluster.

**How it showed.** A cluster on 0.2.0 was killed just after `controller set`, and started on this build at new addresses. The two controllers that were no seeds never found each other.

**Cause.** A seed tells where the controllers have called it from, but took their ids only from `controllers.known`. 0.2.0 may not have written that file since the change, and a damaged one is passed over.

**Fix.** If the file is missing or names only seeds, a node names the voters of the roster on its disk (`PeerReceiver`). Our first try covered only a missing file, and the cluster still hung.

That left an outdated file that names other nodes than seeds, which a seed also has if it was down during the change. So a voter that waits for a silent one now asks its seeds where that node has called from (`RosterFollower.askSeedsAbout`).
The answer is only a lead: the voter must still show its seat's disk there.

| Other options | Why not |
|---|---|
| Prefer the roster to the file | A seed that has had no seat has no roster, and one that has left may have an older one. |
| Name both in greetings | A node with an empty disk counts a majority of the named controllers before it offers to take their cluster over. |
| List every node's address in greetings | 0.2.0 refuses a greeting of over 1,024 bytes. |

**Tests.** `SeedsTest.theWholeClusterMovesThoughOnlyTheRostersSay…` and `SeedsTest.theWholeClusterMovesThoughEverySavedList…`.

**Cost.** The question for a node's standing, and its answer, each end in one more list. Earlier releases skip it.
