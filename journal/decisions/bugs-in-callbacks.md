# Bugs in callbacks
<!-- index: The shape of the code | every future in a node reports what its callbacks throw, and a test that meets such a report fails -->

**The problem.** A `CompletableFuture` keeps what a callback throws. About 250 places in the nodes end a chain without looking at its result, or take any failure for an outage and try again.
A queue that stopped at one odd job, and a cleaning that failed every time, left no line in a log and failed no test.

| Option | Verdict |
|---|---|
| Error Prone's `FutureReturnValueIgnored`, and a call at the end of each chain | It doesn't see a handler that discards its failure, which is about half of the places. |
| An agent that instruments `CompletableFuture` | It would help tests, but no operator. |
| Make such exceptions fatal | One tenant's batch could then end each of its journal's leaders in turn. |
| **A subclass that wraps each callback** | Chosen. A derived future has its parent's class, so only the places that make a first future changed. `LayeringTest` keeps plain ones out. |

**What counts as a bug.** An `Error`, or one of the JDK's unchecked exceptions other than those that carry a cancellation, a refused task or an I/O error. Whatever is foreseen has a type of Quire's or of a library's.
Nine classes threw `IllegalStateException` or `IllegalArgumentException` on purpose, and now throw `StepFailedException`.

**What happens.** The thread's handler of uncaught exceptions is told, and the future fails as before. A node logs one such failure every ten seconds at most. A client's request is answered with an error, or its
connection is closed. `bin/test` fails the test, and so does a cluster of real nodes whose log has the line.

**What it doesn't see.** Callbacks on a future that a library has made, until a step of ours composes it.

**What it found.** In its first run of 4,080 tests, a check in the simulated bucket that had been failing unseen: one name of a catalog's backup was written twice, with different bytes.

**Cost.** One more small object for each step of a future. A write uses no future on its usual path.

**Tests.** `WatchedFutureTest`, `PlannerTest.aBugThatACallbackReports…`, `ConnectionTest.aWriteWhoseLaterStepFails…`.
