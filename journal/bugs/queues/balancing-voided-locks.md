# Balancing gave a locked job to a second worker
<!-- index: Consumer groups and queues | A change for balance is declined while locks are out; locks follow a partition within its node, and hide their jobs across nodes -->

A review of changed tests found that [a test's workload had been changed](a-move-failed-the-stuck-message-test.md) so that it no longer met this. With default locks and no fault, a job of 20 s
went to a second worker after 4.3 to 4.8 s, once 300 KB a second had turned its partition hot. Kafka left it alone. An independent test as a user found the same in a rolling restart:
six jobs of 40 s, under locks of ten minutes, were started 18 times before any had ended.

**Cause.** Locks were only in the memory of one journal's leader. A move or a handover waited 1.9 s for them, and then went ahead.

**Fix.** It has three parts.

1. Just before a seal or a handover, the leader commits each lock as a range that is due when the lock ends. That is what a back-off is, so no format changes, and 0.3.0 honours it too.
2. If the same node leads the next piece, it turns those ranges back into locks, with their workers and waiting fetches. Acknowledgements wait meanwhile. Such a move no longer stops deliveries at all.
3. A change of node that is only for balance is declined if locks outlast the wait. The leader tells the controller, which treats the partition as pinned, or calls the handover off.

| option | verdict |
|---|---|
| Only decline the move | A hot partition would stay among quiet ones, and its deliveries would stop at each try |
| The leader picks another target by itself | Between hot journals of one node that relieves nothing, and adds a piece at each try |
| Never move a partition that has workers | Busy queues of quick jobs, which a wait serves well, would never be spread |
| Keep the queue's object, and convert its clock | Back-offs, bundles and unwritten changes all have times. Rebuilding from the row converts only the locks, and if anything fails midway the jobs are hidden already |
| Send locks to the other node | Java's client drops its acknowledgements when the leader's id changes |
| Decline to hand a journal back after a restart too | The restarted node would never be ready while long jobs run |
| Count the hidden delivery | Two handovers in each rolling restart would use up a limit of 2 |
| A flag on the request to yield | A new controller wouldn't know why a journal awaits its preferred leader. The leader knows whether it has been the preferred one |

Only the chosen design was built.

**What reading the old code showed.** A drain was skipped if no queue was active, so a worker that arrived between the leader's word and the route got a lock that the move voided. It is now skipped only if the partition has no queue.
A request that came at the very end of the pause after a drain was vouched for, and deliveries then resumed under it. It now prolongs the pause, once.
A dead letter that was on its way at the seal was written again by the next piece, with no fault. Every move now waits for those too (`DyingMessagesTest.moveWritesNoLetterTwice`).

**Left.** If the controller takes over 1.5 s to commit a move that the leader has vouched for, or the target's leader changes in that moment, new locks may be out. Their jobs are hidden, and run twice in turn.
A leader whose replica is being moved doesn't decline. Until an upgrade is finalised, the controller isn't told, so a hot partition with long jobs may stay in its quiet journal, and its deliveries stop for 1.9 s each minute.
The first two were [fixed in 0.5.0](balancing-still-took-locks.md).

**Cost.** Queues with long jobs aren't spread over nodes. A job whose worker dies during a restart comes only when its lock would have ended.

**Tests.** `LocksAcrossMovesTest`, and `QueuesTest.stuckMessage…` with its first workload. The simulator's checker now refuses a second delivery under a lock unless some journal's epoch has changed.

## The rules in 0.4.0

Balancing never voids a [worker's lock](../../../docs/use/queues.md#restarts-and-moves). Before a partition or a journal goes to another node, its leader stops deliveries and waits 1.9 s for the locks that are out (`Drains`).
If some remain, it declines, and tells the controller. That treats the partition as pinned for ten minutes, or makes the leader the journal's preferred one again and picks other journals (`Stays`).
`leader.moves.enable` doesn't override this. A leader declines a handover only if it has been the preferred one and keeps its replica, so a restarted node always gets its journals back.
