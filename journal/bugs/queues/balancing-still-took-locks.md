# Balancing still took jobs from their workers
<!-- index: Consumer groups and queues | a move of the leader's own replica counted as forced, and a consent outlived the pause in deliveries -->

**Found by** a review of what [the first fix](balancing-voided-locks.md) had left. An independent test showed the first trigger, and the simulator the second.

| how it showed, with no fault | cause | fix |
|---|---|---|
| Three nodes with `journals=12` grew to eleven, and five to seven of twelve workers had their acceptances refused | A leader took any move of its own replica for a forced one | It declines, unless its node is out of service or short of space. The controller drops the new replica, and for ten minutes moves only that journal's followers |
| A move or a handover reached the controller over 1.5 s late. A job that had been lent meanwhile lost its lock, and after a handover a second worker had it at once | Deliveries went on by a timer, while the leader's consent held for its whole epoch | [They wait until the change has come, or the epoch has ended](../../decisions/no-timer-saves-a-lock.md#a-leaders-consent) |

**Tests.** `LocksAtPlannedStepsTest.addedNodes…`, `.…ReachesTheControllerLate…` and `.nothingIsLent…`.

**Cost.** A replica that was copied for a leader that then declines was copied in vain. Added nodes lead none of the journals whose jobs are long. One new request between nodes, from cluster version 4.

**Left.** A move between two journals of one node stops no deliveries. If the target changes leader in that very moment, its jobs are hidden, and run twice in turn.
