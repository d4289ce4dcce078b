# A redrive wrote one topic's letters into another
<!-- index: Consumer groups and queues | Any prefix was taken for the tenant -->

An independent test of queues found that redriving `workers` took the letters of `test.workers`.

**Cause.** A letter's names may be short or full, and the redrive guessed that whatever came before the first dot was a tenant.

**Fix.** The coordinator tells the group's full name, and names are compared in full. The one ambiguous case, a short name that begins with the tenant's own, now gets the header `__dlq.errors.tenant`. Letters of 0.2.0 lack it, and are read as full names.

**Tests.** `RedriveTest.redriveTakesOnlyItsGroupsCommittedLetters…`.
