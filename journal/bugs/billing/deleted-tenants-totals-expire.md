# Deleted tenants' totals took memory for good
<!-- index: Bills and quotas | they now expire with the archive's hours; the name's row in the catalog stays -->

**Found by** [a run with tenants that came and went](../../experiments/what-grows-under-churn.md): about 750 bytes for each on a node, in the journals' ledgers and the catalog.

**Fix.** A deleted tenant's totals last as long as the archive keeps its hours. Once a day, when a leader drops archived hours, it names the payers whose tenants are gone (`RetirePayers`). The first such entry notes the journal's count of hours, and a later one
forgets the payer, if enough have been closed since and nothing has been billed to it. Its number is then used again.

- Time is counted in hours that the journal has closed, so a clock that jumps by a year deletes nothing. A journal that is seldom used keeps totals longer, but also gets few new ones.
- A payer that stores anything, or has a row in an hour that the ledger still has, is kept.
- An empty piece can outlast its payer, and then has none. A test with random tenants showed that replicas could disagree on that: a payer that was forgotten and came back to the same number, between two checkpoints, got its old pieces back after a restart. So a number has a generation.

| rejected | why |
|---|---|
| Forgetting totals once their hours are archived, after two days | A script that bills by totals once a month would miss tenants that left |
| A command to forget a tenant | Nobody would run it |
| Dropping the catalog's row too | The name would get its first id again, and with it any groups that were made before the tenant was created. Repairs of lost metadata also rely on that row |

**Left.** That row, for each name. The bound on totals is 400 days of deletions, so an operator with very many should shorten the archive's retention. Totals that are restored from a backup begin their time again.

**Tests.** `UsageLedgerTest.aDeletedPayer…` and `…tenantsThatComeAndGo…`, and `BillingTest.aDeletedTenantsTotals…`.
