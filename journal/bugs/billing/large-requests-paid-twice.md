# Large requests got half their quota
<!-- index: Bills and quotas | the node and the quota's keeper both collected the debt -->

**Found by** an independent test of tenants.

**How it showed.** With `bytes-in` at 100 kB a second, a message of 500 kB went through every 10 s.

**Cause.** The node waited off its debt, while the keeper halved the node's share for the same debt.

**Fix.** `RatePool` leaves out the debt that the nodes report they are waiting off.

**Test.** `ClusterRatesTest.requestsThatAreEachWorthSeconds…`.
