# A good job died of a last delivery that nobody read
<!-- index: Consumer groups and queues | Silence kills a message only if it was all that its worker had, from any node -->

An independent test of queues found it, and [the first fix](jobs-were-dropped-by-default.md) left it for groups with a limit or a dead-letter topic.

**Cause.** A client fetches from all its nodes at once. A last delivery could lie unread while the worker did another node's jobs and closed, or share a poll with a job that ended the worker. Each node saw only its own reply.

**Fix.** Silence now kills only under an isolated lease. A message whose previous delivery ended in silence is a suspect. When a fetch finds one, its leader asks every other leader to lend that member nothing, and whether
it holds locks there. Fetches end empty until it holds none. The fetch that then gets the message is a new one, so the application was polling and its buffer was empty. Any other last delivery that ends in silence isn't counted.

| option | verdict |
|---|---|
| Guess from a session's fetches whether its application is attentive | That was the first fix. It can't see other nodes, and N last deliveries could take N times two minutes. Deleted |
| Never count silence | A job that ends its workers would never die |
| Repeat a silent last delivery a few times | It only lowers the odds, and every such job exceeds its limit |
| Ask the other nodes afterwards whether the worker had anything | A busy worker always has, so a poison job in a busy queue would never die |
| Isolate every last delivery | After an outage downstream, thousands of released jobs would each make a worker drain |
| Isolate only after silence | **Chosen.** A job that always fails in the same way has exactly its limit |

**What it missed at first.** An independent test of the change still lost 54 of 240 jobs under a limit of 2, if they were written in transactions. A fetch that had long waited was lent a marker, claimed again, and passed for a new one.
Only a request's first claim now counts. One job in 600 died without transactions too, probably since a fetch was still on its way while the worker did another node's job. So a worker isn't idle until 300 ms after its last verdict.

**What no node can tell.** After an empty poll, Java's client goes on fetching in the background. A worker that then closes, or sleeps through the lock, sends exactly what one does that took the job and failed on it.
That takes an idle worker that stops within the instant of a last delivery. With a limit of 1 the group has asked for no second delivery, so silence still kills. Until an upgrade is finalised, a worker is isolated on one node only.

**A second look** built nothing. `messageThatEndsItsWorker…` and `idleWorkerThatCloses…` give a node the same requests and demand opposite results, so a fix must make the client say more.

| idea | why not |
|---|---|
| Don't count a clean close | A job that throws out of a try-with-resources closes cleanly too, so it would never die |
| Lend an empty offset beside the job. Java should acknowledge that as a gap only if the application polled, so its close would show whether it saw the job | Not tried, and the best lead. It would help only Java's clean closes, and a commit callback might report an offset that no message has |

**A third look** gave a proper close spare deliveries. The second look had missed that a client does say one thing more: it ends its session with a final epoch, which a crashed one doesn't.
A job that throws closes its worker in the same way, but it does so every time, whereas an idle worker's close meets a last delivery by chance. So such a close counts, but kills only three deliveries after the limit.
A good job now needs four such coincidences in a row, each with an isolated worker. A release, a crash or an expired lock on a spare delivery kills at once.

| option | verdict |
|---|---|
| Count the pardons in the leader's memory | A queue without workers is dropped from memory, so a lone worker's poison job would never die |
| Let the count of deliveries pass the limit | **Chosen.** It is stored already, every release reads it as a limit that was lowered, and workers and dead letters see the true number |
| Spare deliveries after crashes and expired locks too | Not done. Those are failures of a worker, which the limit is there to count, and each costs a process or a whole lock |

An idle worker that crashes or stops polling at that instant, and a limit of 1, still kill. Such a job is now [parked](a-limit-dropped-an-unseen-job.md) where it used to be dropped.

**Cost.** A job that closes each of its workers comes three times more than its limit. One round of messages to the other leaders for each such delivery, and that worker fetches nothing ahead meanwhile. A job that is released until its last delivery, and then ends in silence, comes once more than its limit.
Three kinds of message, from cluster version 2.

**Tests.** `LastDeliveryTest`, and `QueuesTest.jobOutlivesWorkersThatClose…` with Java's client.

## The rules in 0.4.0

From its fifth delivery on, a message comes alone in its node's reply, at a slightly random time. So one that kills its workers takes no other with it.
A last delivery comes alone too, unless it is also the first.

A node can't see what a client does with a reply. One poll can return several nodes' replies, and a worker that closes may leave one unread. So **silence**, which is a lock that runs out or a
worker that goes away, kills a message only if its worker had just asked, and had nothing else from any node:

- After silence, a last delivery waits for a worker that holds nothing. No node gives that worker more until it has answered, or has asked in vain for 30 s.
- After a release, a last delivery goes out at once. If it ends in silence it isn't counted, and is made again in that way.

An idle worker may close just as that reply arrives. So a message whose workers close properly gets up to three deliveries beyond its limit, each made in that way.
An idle worker that crashes or stops polling at that moment still looks like one that the message has ended, and with a limit of 1 any silence counts.
So a dead letter or a parked message may be one that no application has seen.

Each partition is given to at least two workers, so one that dies without leaving holds up nothing. It stays in its group for
`share.session.timeout.ms`, and each change of the group's coordinator starts that time again. A partition waits that long only if all its workers die together.
