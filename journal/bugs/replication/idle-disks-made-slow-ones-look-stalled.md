# Idle disks made equally slow ones look stalled
<!-- index: Replication and health | a flush is now compared only with disks that were in use meanwhile -->

**Found by** an independent test of the core. The disks of seven nearly idle nodes all slowed to 2 s, and three nodes were demoted.

**Cause.** A flush that hangs was compared with the median node's longest recent one. A node that flushes nothing has none, so the median was 0.

**Fix.** Nodes report how much they have flushed. Only a disk that has been in use since the suspect's flush began is a witness (`DiskActivity`). A write to any of the suspect's journals makes its other replicas witnesses, so a disk that really hangs is found as soon as it matters.
The load that nodes already report wouldn't do, since it rises with replies to idle consumers too.

**Cost.** One field of `Vitals`. Until a cluster from 0.2.0 is finalised, every node is a witness, as before.

**Test.** `NodeHealthTest.disksThatAllSlowDownAlike…`.
