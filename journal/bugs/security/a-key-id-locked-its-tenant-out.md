# A key's id without its secret locked its tenant out
<!-- index: Security and isolation | a connection became the tenant's before any signature was checked -->

Found by an independent test of tenants.

**How it showed.** Somebody who knew a key's id sent 1,000 heads of requests with wrong signatures, and held all the tenant's `connections` on a node. Each wrong request of 4 MB put 245 requests on its bill.

**Cause.** A signature covers the body, so it can't be checked at the head. The id was taken as proof enough to read the body at the tenant's cost, though it is in every request and many logs.

**Fix.** A connection stays unauthenticated until its first right signature, and so does a request for another login on it. [The decision](../../decisions/one-admission.md) says where its body is kept meanwhile.

**Test.** `SqsAdmissionTest.aKeysIdAlone…`.

**Cost.** A connection's first request, if it is over 16 KiB and finds no room for 4 s, is answered 503. Its retry on that connection is the tenant's.
