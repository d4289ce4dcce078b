# An idle `--exec` worker dead-lettered jobs that it never ran
<!-- index: Consumer groups and queues | a fetch's age is now bounded by the client's own measurement, and not by a renewal -->

**Found by** an independent test of queues. It came with the rule that a command starts only under a lock of known age.

**How it showed.** A group forbade renewals, and its worker didn't know, for lack of a right or because the setting had changed. Each job that came after a quiet spell became a dead letter, and its command never ran.

**Cause.** An empty poll leaves a fetch under way, of unknown age, so the worker renewed before it started. The client drops a message whose renewal is refused, and its lock ran out.

**Fix.** The client measures its fetches. A lock can't be older than the last poll, less the slowest recent fetch. So the worker renews first only after a fetch that really was slow. If that is refused, it goes on as in a group without renewals until fetches are quick again.

| other option | verdict |
|---|---|
| Stop renewing first after one refusal | Each worker would still spend a delivery, with no fault |
| Never renew first unless the group is known to allow it | Workers with few rights would lose the protection |
| Let any worker read that setting | It changes what an ACL means |
| An error of its own for a forbidden renewal | The client has dropped the message by then |

**Tests.** `JobRunnerTest.aMessageThatCameQuickly…` and `aRefusedRenewal…`.

**Cost.** None. A job after a quiet spell starts a round trip sooner.
