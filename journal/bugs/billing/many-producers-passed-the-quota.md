# Forty producers wrote seven times their quota
<!-- index: Bills and quotas | a request was charged only once it had been read -->

**Found by** an independent test of tenants.

**How it showed.** With `bytes-in` at 100 kB a second, 40 producers of 500 kB messages had 63 MB acknowledged in 90 s.

**Cause.** Whenever the debt was paid, every connection was let in before the first request was whole and charged. Debt beyond 20 s is forgiven.

**Fix.** A Produce request is charged as soon as it is let in. One that is never completed is paid for too.

**Test.** `QuotaTest.aWriteThatIsStillArriving…`.
