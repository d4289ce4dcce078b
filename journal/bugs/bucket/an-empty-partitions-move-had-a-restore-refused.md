# The move of an empty partition made a sound restore refused
<!-- index: Storage | nothing showed that its piece had taken no message before it was dropped -->

**Found by** an independent reading of the restore's proof. One of 40 simulated clusters with many moves then showed it.

**How it showed.** A partition's messages had all expired, and it was moved between its two journals' last backups. The restore said that messages which hadn't expired were removed.

**Cause.** An empty piece is dropped as soon as it has a successor. The last backup that had it showed it open, so it might have been written and trimmed since.

**Fix.** [The list of dropped pieces](a-partition-came-and-went-between-backups.md) tells where it ended. That shows that it wasn't.

**Test.** `UnwrittenPartitionsTest.oneWhoseMessagesHadAllExpired…`.

**Cost.** None. Backups from before cluster version 4 are still refused.
