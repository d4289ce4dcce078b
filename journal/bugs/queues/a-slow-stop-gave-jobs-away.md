# A slow stop gave locked jobs away
<!-- index: Consumer groups and queues | locks were saved at the end of a handover, which a stop didn't wait for; a later renewal wasn't saved -->

**Found by** a review of the known issues, and shown by an independent test. The lost renewal was found by reading, in an independent test of clients.

**How it showed.** Flushes took 0.5 s, `safe-to-stop` said yes, and the job's leader exited with 0 after SIGTERM. A second worker had the job 20 s into a lock of 600 s, in six stops of six.

**Cause.** Locks were saved after the controller's commit and 1.9 s of waiting for jobs, and the node waited 3 s in all. Two more ways led to the same.

- A lock that was renewed after it had been saved kept its old end in the journal.
- If the journal's log was closed at that moment, because it was slow to commit, the locks weren't appended, and the handover went ahead.

**Fix.** [A stop saves its locks first](../../decisions/no-timer-saves-a-lock.md), lends nothing more, and doesn't take its own hang-ups for workers that have gone. A renewal of a saved lock is saved. A handover is put off while locks are yet to be appended.

**Tests.** `LocksAtPlannedStepsTest.stop…` and `.renewalWhile…`. The closed log has no test of its own.

**Cost.** Deliveries stop at SIGTERM, a controller's commit sooner than before. A node whose journals can't commit its locks takes up to 2 s longer to stop.

**Other nodes' jobs.** An independent test of this fix stopped the *controller* on slow disks. The other nodes heard no controller for 4 s, hung up on workers that kept asking for metadata, and took that for the workers' leaving.
A node that hears no controller now keeps a lost connection's locks too. The cost is that a worker which really crashes then has its jobs wait out their locks. Test: `LocksAtPlannedStepsTest.nodeThatHearsNoController…`.
The first form also kept the locks of a reply that was never sent. Those don't run out, so seed 910043 left eight jobs in flight for good. They are released now.
