# Groups stopped counting after 30 s without a leader
<!-- index: Bills and quotas | holdings are announced by journal, and stand until the next leader has loaded it -->

**Found by** the [earlier fix](groups-in-transit-did-not-count.md), which left it as a known issue.

**The problem.** Holdings were announced by node. A failed node's counted twice once others had loaded a part of them, so they couldn't count for long: after 30 s a tenant at its limit could make more groups, and kept them.

**Fix.** A leader announces a figure for each of its journals, with its epoch (`JournalFigures`). A journal counts as the largest of its figures, and those of earlier epochs go when the present leader says that it has loaded and announced everything. No timer is left.

Working it through showed three more ways for groups to stop counting.

| how | change |
|---|---|
| A leader lets go of its shards after a failed write, or when it loses its followers, and announced zero | A figure falls only while its journal is loaded |
| A node starts while a journal has no leader, so nobody tells it | All nodes pass on the figures of ended epochs |
| A node keeps small changes to itself, up to half of its share of the room, and dies with them. On three nodes that is a sixth of the quota | So much stays reserved until its journals are loaded. A refusal for it is retriable |

| rejected | why |
|---|---|
| No time limit, still by node | One journal that stays down would keep tenants at half their quota. It is what a cluster does until it is finalised |
| Announcing every change | Every node would hold a row for every tenant, and hear of every member |
| Storing the figures in the catalog | A commit for each change near a quota, and none without a quorum |

**Cost.** While a node's journals aren't loaded, tenants can't grow into the last sixth of a quota on three nodes, or the last sixtieth on 30. Each node asks each new leader of groups one question.

**Left.** The figures are in memory. If all nodes restart and a journal stays down, only the reserve stands for its groups.

**Tests.** `ClusterHoldingsTest`. The simulator's `QuotaWorkload` loads and drops each journal's groups with its leadership, and checks that a node which has counted them goes on counting them once.
