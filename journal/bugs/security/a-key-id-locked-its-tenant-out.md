# A key's id without its secret locked its tenant out
<!-- index: Security and isolation | a connection became the tenant's before any signature was checked -->

Found by an independent test of tenants.

**How it showed.** Somebody who knew a key's id sent 1,000 heads of requests with wrong signatures, and held all the tenant's `connections` on a node. Each wrong request of 4 MB put 245 requests on its bill.

**Cause.** A signature covers the body, so it can't be checked at the head. The id was taken as proof enough to read the body at the tenant's cost, though it is in every request and many logs.

**Fix.** A connection stays unauthenticated until its first right signature, and so does a request for another login on it. [The decision](../../decisions/one-admission.md) says where its body is kept meanwhile.

**Test.** `SqsAdmissionTest.aKeysIdAlone…`.

**Cost.** A connection's first request, if it is over 16 KiB and finds no room for 4 s, is answered 503. Its retry on that connection is the tenant's.

**The fix brought a bug.** An independent test of it saw sound first sends get 400, "must contain the parameter QueueUrl": 3 of 400 with no fault, and about 200 after a pause.
The timer that gives up waiting for memory could run after it had been cancelled, and dropped a body that had just found room. `Loop.after`'s timers now never run once they are cancelled. Test: `LoopTest.aTimerThatIsCancelled…`.
