# The console showed wrong figures
<!-- index: Commands and deployment | sampled rates, hidden partitions, the lag of a group with no commit, and the last tenant's topic -->

**Found** by an independent trial of the console in a browser.

| It showed | Cause | Now |
|---|---|---|
| "Nobody is writing" in five samples of six, and five times the rate in the sixth | A tenant was charged once in 8 KiB of the node's writes | Every batch is counted (`BusiestTenants`). That is one look-up in a map of the period's active tenants |
| No sign of a tenant that read 68 MB/s | Only writes were counted | Readers are ranked from the counts that the bills take every 3 s, so a read costs nothing more |
| "1,047 partitions" affected, in a cluster of 26 | The groups' hidden topic was counted | Those are left out, and the warning says that groups are affected |
| The last tenant's topic name, after another had logged in | The address outlived the session | A page that has shown a session forgets its address when that ends. A shared link still survives a first login |
| A consumer at the end of an idle topic, with the whole topic as its lag | With no commit, a node can't know where it began | The lag is where it has committed, and the rest is shown apart as "up to" |
| Usage that stood still | It is too dear to poll | It gives its time, and has a button |
| "Wrong login or password" to a suspended tenant | Two verdicts shared a message | It is told, once its password has proved right, as on the Kafka port |

Tests: `BusiestTenantsTest`, `DiagnosisTest`, `ConsoleFiguresTest` and `TenantConsoleTest`.
