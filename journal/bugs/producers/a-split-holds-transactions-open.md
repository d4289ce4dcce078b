# One cut link held up transactions and queues
<!-- index: Producers | leaders called each other only directly -->

**Found by** a [recorded check](../../experiments/recorded-check-of-transactions-bills-and-zones.md), as markers that never came. An independent test of the core then cut one link for 40 s: a transactional write, a new share group and a dead letter all waited it out.

**Cause.** Two leaders can both keep their journals while they can't reach each other, and nothing else carried their calls.

**Fix.** `Detours` probes the way to a peer twice a second while such messages use it. If a probe goes unanswered it tries third nodes, and sends through the first that answers, until the direct way does again. Replies come back the same way. It needs cluster version 2.

**Tried first.** A message that relayed only decisions. It left the other three callers, and each would have needed its own. Sending every call both ways would repeat dead letters.

**Cost.** Four tiny messages a second between two nodes while they exchange such calls, and none otherwise. A call that is sent in the first second of a cut still waits for its own retry.

**Tests.** `TransactionTest.aCommitIsShownThough…` and `aTransactionBeginsThough…`.
