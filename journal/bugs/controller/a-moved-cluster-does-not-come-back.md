# A moved cluster didn't come back
<!-- index: The controller | nodes and voters that were no seeds were sought only at their old addresses -->

Found by an independent test of the operator's tools.

**How it showed.** All nodes were started at new addresses, as the guide to resizing allows. If a controller was no seed, none was ever elected. Otherwise plain brokers often stayed down.

**Cause.** Each port knew one address for a node. The quorum took the roster's, unless the node was a seed. A broker's first metadata still listed its peers as running at their
old addresses, so it dropped its working links, took the peers for duplicates, and could never fetch newer metadata.

**Fix.** After a failed dial, `PeerAddresses` tries where the node last said that it is, and then the registered address again. A refusal counts towards fencing only at the registered one.
Seeds pass on where the controllers greeted them from. `MovedVoters` follows a silent voter to where the metadata has it or, with no leader, to where it calls from with the seat's whole disk.

**Wrong guesses.** The first attempt still failed with no controller among the seeds: `controllers.known` was saved only when the topology changed, so it could be missing or stale for good.
It is now saved whenever the controllers change.

**Rejected.** Following any process that greets with a voter's id: an empty twin could then share the seat. Writing the new addresses into a new roster: the old ones would become outdated, and
the move couldn't be undone.

**Tests.** `SeedsTest.theWholeClusterMovesThoughNoControllerIsASeed`.

**Cost.** A controller that restarts after a move needs a second or two to find one that is no seed.
