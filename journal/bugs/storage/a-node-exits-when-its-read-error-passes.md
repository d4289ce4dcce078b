# A node exited when its read error passed
<!-- index: Storage | it stayed down unless something started it again; it now restarts in its own process -->

**Found by** the review of [bad sectors at a start](a-bad-sector-at-start.md), and listed as a known issue.

**Cause.** A node that can't read the end of its log builds its engine on the rest, in memory only. If the error passes, that engine lacks entries which the disk has, so the node exited. Only a service manager brought it back.

**Fix.** `ProcessRestart` replaces the JVM by a new one with the same arguments and process id, so signals and service managers still reach it. For the disk that is a crash, which recovery already handles. Without Linux's `/proc`, it exits as before.

**Considered.** Closing the node and building another in the same JVM would need every thread and file to end cleanly after a failure, which nothing else relies on. Waiting to build the engine would keep the node's voter out of a cold start.

**Cost.** None while the disk is sound.

**Test.** `ReadErrorAtStartTest`, on real nodes. It replaces a simulated test that was expected to fail, since the simulator has no processes.
