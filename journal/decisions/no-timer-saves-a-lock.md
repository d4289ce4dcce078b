# No timer saves a lock
<!-- index: Consumer groups and queues | a stop saves locks before anything else, and a leader's consent to a change holds until its epoch ends -->

**Problem.** Two promises about locks rested on races.

- A stop saved its locks last: after the controller's commit, and 1.9 s of waiting for jobs. The process waited 3 s for all that. With flushes of 0.5 s, [six stops of six lost](../bugs/queues/a-slow-stop-gave-jobs-away.md). So had [a stop in turns](a-stop-in-turns.md), on sound disks.
- A leader that had agreed to a move or a handover lent messages again after 1.5 s, but the controller could act on its word [at any later time](../bugs/queues/balancing-still-took-locks.md).

## A stop

| option | verdict |
|---|---|
| **Save at SIGTERM, apart from the handover, and keep the saved locks true** | Chosen. Nothing that comes later in a stop can be too slow for it |
| Save at the start of the handover's wait, instead of its end | That still comes after the controller's commit, and after any turn that a gentler stop adds |
| Wait longer | A node must be gone in 10 s, and any limit has a disk that is slower |
| Commit every lock before its message is sent | It would cover crashes too. But every delivery would wait for a flush, and after a crash all jobs would wait out their locks, of up to hours, where today they come at once |

Only the first was built. Saving early is not enough by itself, since three things can make the saved locks untrue before the process ends.

1. *A new lock.* A stopping node lends nothing.
2. *A renewal.* While a queue's locks are saved, a renewal saves its lock again, in the entry that it waited for anyway.
3. *The node's own hang-up.* A worker that disconnects gives its jobs back, and a stopping node disconnects them all. So it frees only those of a worker that has closed its session. We found this by reading, and neither report had it.

One limit is left, since the process must end: it waits until 5 s after SIGTERM for that entry to commit. The entry is on its way to the followers from the start, and a new leader keeps its whole log. It is held back only while the journal has committed nothing for 2.3 s, which is a fault.

## A leader's consent

| option | verdict |
|---|---|
| **Deliveries wait until the change comes or the epoch ends, and the leader asks for a new epoch** | Chosen. The controller already ignores what was said in an earlier epoch, and a leader that goes on in the next keeps its locks. One new request covers moves and handovers |
| A number on each consent, which the leader can withdraw | Two messages and the journal's row would need it, and a new controller would have to know the last one withdrawn. An epoch is that number already |
| Ask the controller for a sync, and then look | A consent may still be in a queue, on a broken link or in the controller |
| Insist until the change is made | The controller may have good reasons to refuse, such as a target that has filled up |

**Wrong guesses.** That the limit of 1.5 s only cost a duplicate in turn. For a handover it gave a job to two workers at once, since the new lock wasn't saved either.
And that taking back could apply alike to forced handovers: on slow disks one takes several tries, so each try now puts the taking back off.

**Cost.**
- Deliveries wait for as long as the controller takes, if that is over 1.5 s.
- A change that the controller refuses costs the journal one epoch, if a queue there was held up. Clients look up the same leader again.
- After a clean stop of the whole cluster, jobs that were locked wait out their locks. They used to come at once.
- `TakeBack` needs cluster version 4. Before that, and while no controller is heard, deliveries go on after 1.5 s as they did: queues must work without a controller, and its loss is a fault.
