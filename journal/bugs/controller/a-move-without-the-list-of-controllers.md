# A move without the list of controllers
<!-- index: The controller | seeds passed on only the controllers that a file of hints named -->

Found by an independent test of the fixes to moving a cluster.

**How it showed.** A cluster on 0.2.0 was killed just after `controller set`, and started on this build at new addresses. The two controllers that were no seeds never found each other.

**Cause.** A seed tells where the controllers have called it from, but took their ids only from `controllers.known`. 0.2.0 may not have written that file since the change, and a damaged one is passed over.

**Fix.** If the file is missing or names only seeds, a node names the voters of the roster on its disk (`PeerReceiver`). Our first try covered only a missing file, and the cluster still hung.

**Left.** An outdated file that names other nodes than seeds is still preferred. That takes a crash just after a change of controllers, and a move straight after.

**Test.** `SeedsTest.theWholeClusterMovesThoughOnlyTheRostersSay…`.

**Cost.** None.
