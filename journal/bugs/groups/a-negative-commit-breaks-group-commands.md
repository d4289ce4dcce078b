# A negative commit broke the group commands
<!-- index: Clients, groups and tenants | a group that kafkajs had reset couldn't be described or moved -->

Found by an independent test of tenants.

**How it showed.** kafkajs resets a group by committing -2 or -1. `quire group describe`, `quire group seek` and the group's page then failed with a `NullPointerException`.

**Cause.** Java's admin client gives null for a negative offset.

**Fix.** `GroupCalls` reads the commits as they are. Such a partition is listed as having no commit, and a seek includes it.

**Test.** `ConsoleLimitsTest.aGroupWithANegativeCommitIsDescribedAndMoved`. The fix costs nothing.
