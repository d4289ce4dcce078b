# A move with a lost controller disk
<!-- index: The controller | open: a moved cluster elects nobody if a controller that is no seed has an empty disk -->

Found by an independent test of the fixes to moving a cluster. **It is open.**

**How it shows.** All nodes start at new addresses. One controller that is no seed has an empty disk, or one from before it had a seat. No node becomes ready until all controllers are listed in `--controllers`. No data is lost.

**Cause.** After a restart, the other two may vote only once the third has answered. They follow it to a new address only if it shows the seat's whole disk (`MovedVoters`).

| Option | Verdict |
|---|---|
| Follow an empty disk too | Unsafe. It may be a twin of a voter that is only cut off. Once both may vote, each can form a majority with one of the others. |
| Count its answer for the others' gate, but give it no vote until a new roster seats it | It looks sound, but changes the gate's argument and its model. Not attempted yet. |

**Test.** `MovedVotersTest.theOthersElectALeaderThoughOneMovedVoterHasLostItsDisk` is expected to fail.
