# A failover let a tenant exceed its quota of groups
<!-- index: Bills and quotas | a failed node's groups counted nowhere until others had loaded them -->

**Found by** the design of quotas, and listed as a known issue.

**Cause.** Holdings are announced by node. A fenced node's ceased to count at once, as did what a node gave up in a hand-over.

**Fix.** What a node last announced goes on counting for three seconds after it fails or loses a journal of groups (`GroupsInTransit`). A refusal that rests on it is retriable.

**Cost.** Those groups count twice once they are loaded. So a tenant near its quota may have to wait out the three seconds for a new group or member.

**Second fix.** A journal that took longer to load, or had no leader, counted for nothing meanwhile. Now each node asks the journal's new leader, which answers only once it has loaded and announced its groups.
A draft had a new field for that answer. Silence does as well, and needs no new format.

**Left.** The wait ends after 30 s. Holdings aren't announced by journal, so all the node's groups count meanwhile, also those that have been loaded. Without an end, one journal that stays down would keep tenants at half their quota.

**Tests.** `ClusterHoldingsTest.aDeadNodesGroupsCountUntil…`. `…CountHoweverLong…` shows what is left, and is expected to fail.
