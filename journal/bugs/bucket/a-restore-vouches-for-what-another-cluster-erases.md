# A restore vouches for messages that another cluster erases
<!-- index: Storage | the plan looks for heirs under every prefix that it needs -->

**Found by** an independent test of restores. Two clusters were restored from one, and the second took the old prefix over. A restore from the first then succeeded, and lost 400 of its 800 messages at the second's next pass.

**Cause.** The restore looked for heirs only under the prefix that it was given.

**Fix.** The plan names each earlier prefix that a cluster outside its own descent has taken over. `--accept-missing` goes on, since the newer messages may be all that is wanted.

**Test.** `TakeOverTest.aRestoreIsRefusedIfAnotherCluster…`.
