# Two savers of the catalog write under one name
<!-- index: Storage | two nodes saved it in the same millisecond -->

**Found by** the check for exceptions that futures swallow. The simulated bucket had refused a catalog's backup that "was written again with other bytes", and nobody saw it.

**Cause.** A follower of journal 0 saves the catalog while it hasn't seen that the leader has the usual key. In a new cluster both did so in the same millisecond, and a name says nothing of its writer.

**Fix.** Each replica names its backups by milliseconds of its own. Making the follower wait instead wouldn't do, since a deposed leader can still be saving too.

**A wrong guess.** That one node's dropped saver had finished beside its successor. That can happen too, so a dropped saver now takes no further step, but the test went on failing.

**Test.** Seeds 27 and 37 of `RestorePlanTest.aRestoreAmid…` failed with that exception before.
