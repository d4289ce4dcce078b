# A disk on the edge of full changed in-sync sets without end
<!-- index: Replication and health | a follower that was dropped for its disk served no hold -->

**Found by** a search for the cause of [6,993 changes of in-sync sets](../../experiments/runs-for-restarts.md) in half an hour, on thirty nodes that shared a disk 96% full with a flood of writes.

**Cause.** A follower that lags sits out a hold that doubles with each relapse. One whose disk was full rejoined as soon as it had room. In the simulator, a disk that was full for one second in three changed one journal's row 238 times in five minutes.
That is ample for the old run, whose logs are gone, so it stays an inference.

**Fix.** It serves the same hold, of 1 to 30 s. A journal that can't commit without it still takes it at once.

**Cost.** After a disk has filled several times in a row, its journals have two copies in sync for up to 30 s longer.

**Test.** `FullNodesTest.aDiskThatAnotherProgramKeepsFillingAndFreeing…`.
