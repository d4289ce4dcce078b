# A power cut renewed a transaction's timeout
<!-- index: Producers | an idle journal's time went back to the entry that had opened the transaction -->

**Found by** an independent test of transactions. With a timeout of 40 s, and all nodes killed after 35 s, consumers were held up for 70 s.

**Cause.** A journal's clock restarts at its last entry. That errs safely for retention, but a deadline was counted afresh.

**Fix.** While a transaction is open, a coordinator whose journal has been idle for two seconds appends a `Settle` that matches no serial. Older builds ignore it too. That costs one small commit in two seconds, and nothing once none is open.
Wall clocks would need no entry, but one that leaps would abort every transaction.

**Test.** `TransactionTest.aPowerCutDoesNotRenewATransactionsTimeout`.
