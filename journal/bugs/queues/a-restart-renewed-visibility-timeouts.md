# A restart of all nodes renewed visibility timeouts and back-offs
<!-- index: Consumer groups and queues | an idle journal's time went back to the receive, even after the timeout had ended -->

**Found by** three independent tests: of clients, of SQS against the outside world, and the recorded check. Eight of eight messages that had been counted as visible were hidden for their whole timeout again,
after a power cut or a clean stop of all nodes. A timeout can be 12 hours.

**Cause.** A journal's clock starts again at its last entry. [That had been mended](../producers/a-power-cut-renews-a-timeout.md) inside the transactions' coordinator, for transactions alone. Share groups' back-offs and saved locks had the bug too.

**Fix.** `IdleTime` does it for every journal, and the coordinator's copy is gone. While any part says that a wait ends after the last entry, an idle leader appends an empty `OpenPartitions` each second. [The decision](../../decisions/time-for-waits.md) has the options.

**Cost.** One small commit a second in a journal that has a wait and no other writes. No format changes. An outage still makes a wait late by its own length and a second, and by the idle time too while the disk is exhausted.

**Tests.** `IdleTimeTest`, of which four cases fail without the fix, and `TransactionTest.aPowerCutDoesNotRenewATransactionsTimeout`.
