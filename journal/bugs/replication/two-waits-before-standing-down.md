# A cut-off leader waited twice before it stood down
<!-- index: Replication and health | Java's producer kept retrying at a deposed leader for 2.3 s after each loss of the controller; the fix was undone -->

**Found** by a full run of the tests, in which [a Java producer waited 10.3 s](../tests/a-full-run-on-shared-cores.md#one-failure-on-a-quiet-machine) while no node could dial the active controller. A review of the known issues asked for the clients' logs.

**How it showed.** In `bin/faults --kinds UNDIALLABLE --aims CONTROLLER --faults 6 --nodes 5`, with the clients logging, a producer got `NOT_ENOUGH_REPLICAS` from the victim from 2.5 s after the fault until 4.6 s.
Its journal had had another leader since 2.2 s. Java retries that error at the same node, without asking who leads.

**Cause.** A leader stands down, and sends its clients away, once it hears no controller and its followers leave a question unanswered for 2.3 s. It asked only after losing the controller, though the followers had been silent since the fault.
A node that was the active controller loses it late, since it hears its own pings. It can also hear a controller again for a moment, which two of six victims did, and then both waits began again. That fits the 10.3 s.

**Tried,** in [this patch](two-waits-before-standing-down.patch). Followers that have already left a write unanswered for that long aren't waited for again (`LeadershipCheck`). In the same six faults, the last such refusal then came within 0.1 s of the loss of the controller.

| not chosen | why |
|---|---|
| Answer `NOT_LEADER_OR_FOLLOWER` whenever the metadata may be stale | With the controllers down, that would send clients away from healthy journals. And Java would only ask the same node who leads |

**Not shown.** The 10.3 s itself didn't recur, with or without the fix, so it stays a known issue. The longest stalls were 2.4 to 5.6 s before and 3.3 to 6.0 s after, on four starved cores. They also come from clients' timeouts of 3 s.

**Why it was undone.** `CommitTest` and `MoveTest` demand that a leader which has just been cut off calls itself unavailable, and with the patch it said that it didn't lead.
Those tests weren't to be changed for a gain that no stall showed. The patch has a test of its own, which fails without it.
