# Nothing runs at cluster version 1
<!-- index: Commands and deployment | Older data opens by a full stop, and no node is registered until the version has risen -->

**Problem.** 0.3.0 could run beside 0.2.0, so most of its fixes had a second path for cluster version 1: 29 checks of the version. Three known issues, and halves of two more, lay on those paths.
A review of the known issues found that they couldn't be fixed while an older node may lead.

**Decision.** A rolling upgrade comes only from a finalised 0.3.0. `Build.oldest` is 2, and the checks are deleted. Every reader stays, and so does what old entries do when they are replayed.

A controller that finds version 1 registers nobody (`FullStopUpgrade`). An unregistered node hosts no journal, so that one rule keeps it from serving, cleaning and repairing. The only other thing that it does by itself is to mark the bucket, which now waits too.
Older controllers already refuse a build whose range lacks their version. So **a registered node of this build always has version 2 or more**, which the simulator checks in every run.

| Question | Answer | Instead of |
|---|---|---|
| When has the last older node stopped? | When each listed node has called on this build, or the operator has declared it lost | A timer. A silent node may be cut off, and still lead |
| What if an older node is heard? | The newer nodes exit, the controller's own too | Ending the older ones: one upgraded voter that wins an election would stop the whole cluster. Or waiting: the older nodes would have a controller that elects nobody |
| Register the nodes, and only hold elections back? | No | That needs no second path for `quire node lost`. But an older controller that took over could make such a node a leader at version 1 |
| Rise to 2, or to the newest? | To 2 | The newest would take the way back to 0.3.0 without the operator's word |

`quire upgrade finalize` also leaves out lost nodes. One that returns on an old build is refused as before.

**A wrong guess.** The waiting controller first kept its check of whom it reaches. No old incarnation answers, so it took itself for cut off, and the voters passed the lead round for as long as the wait lasted. It now skips that check, as after lost metadata.
So a controller whose own peer links are broken holds the upgrade up until it is restarted.

**Tests.** `FullStopUpgradeTest`, `RollingUpgradeTest.aLostNode…`, and `UpgradeTest` on the real data of all four releases. The simulator's seeds that began at version 1 now begin at 2, and finalise to 3.
Tests of version 1's backups take the newer fields out of present ones (`FirstVersionBackups`).
