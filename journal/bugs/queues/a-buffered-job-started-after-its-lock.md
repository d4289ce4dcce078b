# An `--exec` worker started a job whose lock had long ended
<!-- index: Consumer groups and queues | Java's client can hold one message more than it was asked for -->

**Found by** an independent test of queues, with no fault. In about 2% of the bursts that met an idle worker, a job ran on two workers at once.

**Cause.** A poll that finds nothing just as a reply arrives makes the client fetch again. That second message lay in the client, unrenewed, while the first job ran. The worker took every message after a job for newly fetched.

**Fix.** A lock is dated from the last poll that showed the client to hold nothing. After each job the worker polls once without waiting, so that a busy queue shows that too. A renewed message is dated by its own renewal.

**Test.** `JobRunnerTest.aMessageThatLayInTheClient…`.

**Cost.** One more call to the client for each job, and no request. The message that lay there has still used up a delivery, since the client offers no way to renew it.
