# A stop in turns
<!-- index: Replication and health | a stopping node's tenants all logged in at once; spreading its journals over 2 s gave locked jobs away, and was undone -->

**Problem.** In a rolling restart, the longest wait of every node's turn came as it stopped: 0.7 to 1.3 s, with a quiet p99 of 520 to 810 ms in that second.
The handovers were quick. All 15 journals had new leaders 50 to 100 ms after their last entries. But 330 tenants then logged in twice each, and the last was in after 0.8 s.
The same journals came back one a second, and then the slowest write took 60 to 300 ms.

**Method.** `bin/failover peak` with six nodes of two cores, 2,000 tenants on their own connections, and 190,000 messages a second. One cluster had a switch patched in, and stopped four nodes one after another.
The machine's other cores were busy. Each figure is one stop.

| the generator lets each of its three threads have | journals go | longest wait, ms | worst second's quiet p99, ms | bad seconds | the stop took, s |
|---|---|--:|--:|--:|--:|
| 16 logins under way, as usual | together | 1,294 | 954 | 2 | 1.8 |
| | **in turns** | 266 | 53 | 1 | 3.2 |
| 256 | together | 514 | 266 | 1 | 1.6 |
| | **in turns** | 227 | 57 | 2 | 3.4 |

**Over half of the stall was the generator's.** It queues logins (`LoginTurns`), and tenants on machines of their own wouldn't. So count the gain by the last two rows.
The generator was left as it is, since its limit is what lets it start with tens of thousands of connections.

**Tried:** `StoppingTurn`, which is [this patch](a-stop-in-turns.patch). A quiet journal that is busy by the measure of `HandoverThrottle` waits for its place among the node's quiet journals, and takes writes meanwhile.
Hot journals, idle ones and those of a demoted node go at once, so a node with little load stops as quickly as before.

| not chosen | why |
|---|---|
| A journal a second, as on the way back | A node must be gone in 10 s, and may lead dozens |
| The controller sends the journals away | A stop would then depend on the controller's release, and it starts no handover while a node is stopping |

**Cost.** A busy node takes about 1.6 s longer to stop. The number of bad seconds stays the same, but they now miss the limit by a few ms. A kill still sends all tenants at once.

## Why it was undone

An independent test of queues stopped one node, with default settings and light writes in all its quiet journals. Of the node's 100 locked jobs, 16 went to a second worker with 40 s of their locks left, and 13 in a second run.
Without the writes, or without the turns, none did.

A journal's turn, of up to 2 s, came before its wait for running jobs, of up to 1.9 s. Its locks are saved only after both, but a stopping node waits 3 s in all. So the last two journals of ten failed over as after a crash.

A longer wait would bring a stop too near its limit of 10 s. Waiting for jobs *during* the turn is the thing to try next.

Since 0.5.0, [a stop saves its locks first](no-timer-saves-a-lock.md), so a turn that comes late can't lose one. `LocksAtPlannedStepsTest` guards that.
