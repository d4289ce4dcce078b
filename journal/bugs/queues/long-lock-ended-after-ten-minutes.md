# A lock of an hour ended after ten minutes
<!-- index: Consumer groups and queues | Idle connections were closed, and their locks with them -->

An independent test of queues found that a live worker lost its job after 602 s.

**Cause.** The node closed the idle connection, and a session ends with its connection. The Java client does the same after nine minutes by default.

**Fix.** A node keeps a connection while its sessions may hold locks. If one closes after nine minutes of silence, to within seconds, its sessions last until their locks end, and the next connection takes them over.

**Cost.** The jobs of a worker that dies in those 13 seconds wait for their locks to end. Keeping locks after every long silence would have delayed those of any worker that dies late in a job.

**Tests.** `ShareRequestsTest.connectionOfAWorkerIsNotClosed…`. The client's own closing has no test in the suite; eight default workers kept their locks for 620 s on real nodes.
