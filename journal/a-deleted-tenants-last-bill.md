# A deleted tenant's last bill was erased

**How it showed.** Among 300 tenants, one wrote 3 MB and was deleted. After a clean restart and a new tenant's first write, `quire tenant usage` gave it 0, and exited 0. Found by a tester of the operator's tools.

**Cause.** Accounts and shares forgot deleted tenants whenever their rows had doubled, counting from 64 in every run. Nothing asked whether the totals had been read. The tests of last bills had too few tenants to get there.

**Fix.** Totals stay for as long as their name has a row in the catalog, and a deleted tenant's row stays for good (`Accounts.isGone`). They still go when the name is given to another tenant, who must inherit nothing.

**Test.** `UsageCopiesTest.aDeletedTenantsLastBillOutlasts…`

**Cost.** Each deleted tenant keeps its account on the nodes that it used, about 50 bytes in each of their shares, and its line in `quire tenant usage`.

**Still open** (`.soDoesThatOfAName…`). Topics can be used under a name that no tenant has, and its totals are still forgotten once it has no topic. Nothing in the catalog bounds such names, and without logins any client can make
them, so keeping them all would let it fill every node's memory (`QuotaTest.theAccountsOfTenantsThatAreGoneDoNotPileUp`).
