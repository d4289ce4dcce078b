# A move with a lost controller disk
<!-- index: The controller | a moved cluster elected nobody if a controller that is no seed had an empty disk -->

Found by an independent test of the fixes to moving a cluster.

**How it showed.** All nodes started at new addresses. One controller that is no seed had an empty disk, or one from before it had a seat. No node became ready until all controllers were listed in `--controllers`. No data was lost.

**Cause.** After a restart, the other two may vote only once the third has answered. They follow it to a new address only if it shows the seat's whole disk (`MovedVoters`).

**Fix.** Such a voter is *displaced*. It still isn't followed, so it has no vote. But the gate counts it as it would count an empty disk at the old address: as the one bad disk, so that a majority of whole disks may go on.
Their leader then seats it anew. It must name this cluster, and be at none of the seat's earlier addresses, where a replaced machine may still run.

| Other options | Why not |
|---|---|
| Follow an empty disk too | It may be a twin of a voter that is only cut off. Once both may vote, each can form a majority with one of the others. |
| Let two whole disks go on alone | One may be an old copy, and the silent third has what it lacks. |

A twin can now open the gate while the real voter is silent. That loses a commit only if one of the other two disks is an old copy, just as when the twin is started at the voter's own address.

**Tests.** `MovedVotersTest.theOthersElectALeaderThoughOneMovedVoterHasLostItsDisk`, `SeedsTest.theWholeClusterMovesThoughAControllerThatIsNoSeed…`.

**Cost.** None.

**What the fix broke at first.** A full run of the tests failed `MovedVotersTest.aVoterThatMissedTheLastChange…`. A voter that had only missed a change of roster was taken for displaced too, so the others elected without it.
Voters that have a leader follow no new address on its own word, and in that test nothing records addresses in the metadata. Now a disk whose older roster seats it isn't displaced, and the others wait for it as before.
With sixty copies of that test side by side, 29 of 87 runs failed without this change, and none of 177 with it.
