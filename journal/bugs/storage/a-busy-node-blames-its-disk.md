# A node that was short of CPU blamed its disk
<!-- index: Storage | the storage thread's wait for a core passed for a hung disk -->

**Found by** an independent test of the whole service on thirty machines.

**How it showed.** "Checkpoints … have stalled, so this node makes way for other replicas. Check the disk" came four times, on three nodes, while they caught up or worked off a backlog. Their disks were busy a quarter of the time, and their threads waited for a core twice as long as they ran.

**Cause.** `DiskStallDetector` took two seconds in which the storage thread finished nothing for a hung disk. That thread has a tenth of the engine's weight, so on full cores one step can take as long.
The run kept no trace of the thread, so this cause is inferred.

**Fix.** While the store is far behind, the detector reads how long that thread has run or waited for a core. If that is most of the time, the two seconds don't count.
A store that is still behind after six seconds makes way as before, since it holds writes back meanwhile, but then says that it is short of CPU.

**Test.** `BusyDiskTest.aThreadThatWaitsSecondsForACoreIsNoStall`, and the one after it.

**Cost.** A leader whose storage thread is starved holds writes back for up to six seconds instead of two, before another leads. Only Linux counts the wait.
