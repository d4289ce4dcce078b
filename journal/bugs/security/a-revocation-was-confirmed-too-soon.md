# A tenant's revocation was confirmed before it was in force
<!-- index: Security and isolation | only the operator's commands asked whether the nodes had heard -->

**Found by** a review of the known issues, by reading.

**The problem.** AlterUserScramCredentials, DeleteAcls and a new denial were answered once the controllers had committed them. So were the HTTP requests. A journal that was
[cut off with its followers](a-revocation-that-a-node-cannot-hear.md) went on honouring the old rights, and the tenant had been told "done". Only `quire tenant` checked afterwards.

**Fix.** The wait that topics' deletions had now serves every command that takes access away (`AccessWithdrawals`). It is in the engine, so no interface can leave it out.

- Every node that leads must have the change. A follower serves no read on older metadata than its leader's, so followers needn't be asked.
- A journal without a leader holds it up only if the tenant has a partition there, or the journal holds groups. One in-sync member that has heard is then enough, since the last leader can't serve without it.
- A repeat finds nothing to remove, and would be told "no such login" or "no ACL matched" at once. It waits for the leaders too, without going to the controller.
- A login that changes its own password keeps its connection until it has the answer. `quire tenant rotate` prints a password that is saved, and then fails.

| rejected | why |
|---|---|
| Waiting for every journal | One journal that is down would fail every tenant's changes of passwords |
| Waiting for new logins and allowances too | A node asks a controller before it refuses a request |
| The operator's survey over HTTP, in each handler | It takes 3 s while a node is frozen, and each new interface would have to remember it |

**Cost.** A round trip to each leader for each revocation. During a failover it waits for the new leader.

**Left.** `quire tenant` still makes its survey, since it may be talking to a node of 0.3.0. A topic whose own deletion timed out is no longer in the catalog, so its journal didn't hold up a later revocation: [since fixed](a-deleted-topic-hid-its-journal-from-a-revocation.md).

**Tests.** `UnheardRevocationTest`, `SelfServiceTest.aRemovalThatFindsNothing…` and `UnheardRevocationCommandTest`. The simulator's `AccessWorkload` checks every leader at each confirmation.

**A fetch that was already waiting.** An independent test of this fix found that a parked fetch was still given messages that were written after the confirmation, in 5 of 5 runs.
A login was checked only as a request began, and once a second. Fetches and share fetches now check it again once they have gathered their records.
Test: `FormerTenantTest.norDoesItsWaitingFetchGet…`.
