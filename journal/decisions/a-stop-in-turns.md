# A stop in turns
<!-- index: Replication and health | a stopping node's tenants all logged in at once; spreading its journals over 2 s gave locked jobs away, was undone, and is back with a time that follows its connections -->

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

## The second try

[A stock client's wait](../experiments/where-a-stock-clients-wait-goes.md) turned out to be mostly its login, in a queue of others. So the turns came back (`StopTurns`), with four changes.

| | the first try | now | why |
|---|---|---|---|
| How long | 2 s, for journals with many writes | 3 ms for each of the node's connections, 2 s at most | Logins follow connections. A hundred consumers that wait for a rare message are as much of a crowd as a hundred writers. A node with few clients stops as quickly as before |
| From when | The controller's commit | SIGTERM | A slow controller can't add to the turns |
| Journals with workers | Waited for their turn, and then for their jobs | Go at once | A stopping node lends nothing, so workers would idle through the turn. And the two waits can't add up to more than 3 s |
| The active controller's own handover | Right after the last journal | After the 300 ms for which clients are told the new leaders | Each SCRAM login waits for the controller's word that the password is current. Not timed by itself |

Six nodes of two cores, with 2,000 tenants, of which 24 or 40 also had Java's clients. The rate was 150,000 a second for the first row, and 170,000 for the others. Each figure is one stop, and other programs shared the host.

| quiet journals go | bad seconds of the stop | worst second's quiet p99, ms | generator's longest wait, ms | Java's longest write; read, ms |
|---|--:|--:|--:|--:|
| Together | 2, 1, 1 | 473, 447, 383 | 799, 745, 721 | 396; 524, 193; 374, 142; 141 |
| Over 1 s | 1 | 81 | 354 | 127; 278 |
| **Over 2 s** | 1, 0, 0 | 63, 43, 40 | 213, 177, 158 | 205; 349, 143; 217, 115; 238 |

| not chosen | why |
|---|---|
| Journals with workers take turns too, and their jobs are waited for meanwhile | It keeps the stop gentle where every journal has a queue. But all those workers would get nothing for up to 2 s, where today they wait only if a job is running |
| Over 4 s | With a slow controller and slow disks, a stop already comes near its 10 s |
| A waiting fetch stays with the old leader until its partition has a message | That spreads consumers' logins by itself. But a reader would then log in after the writer, instead of beside it |

**Cost.** A node with 700 connections or more takes 2 s longer to stop. If most of its journals have workers, it stops as abruptly as 0.4.0 did. A kill still sends all tenants at once.
