# A tenant took the whole console
<!-- index: Hostile tenants and strangers | hanging up freed its place, though the work went on -->

Found by an independent test of tenants.

**How it showed.** A tenant asked for a slow page eight times a second, and hung up after 0.3 s. Another got 503 for 29 of 42 requests.

**Cause.** A request counted against its tenant's six until its connection closed, but held one of the node's 32 places until its work ended.

**Fix.** It counts until both have happened. The last twelve places go only to tenants that have none, so that six slow tenants can't take all either.

**Test.** `TenantAdmissionTest.aRequestThatItsTenantHangsUpOnCountsUntilItsWorkEnds`.

**Cost.** On a busy node, a tenant's requests are served one at a time.
