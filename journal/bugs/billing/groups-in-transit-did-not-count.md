# A failover let a tenant exceed its quota of groups
<!-- index: Bills and quotas | a failed node's groups counted nowhere until others had loaded them -->

**Found by** the design of quotas, and listed as a known issue.

**Cause.** Holdings are announced by node. A fenced node's ceased to count at once, as did what a node gave up in a hand-over.

**Fix.** What a node last announced goes on counting for three seconds after it fails or loses a journal of groups (`GroupsInTransit`). A refusal that rests on it is retriable.

**Cost.** Those groups count twice once they are loaded. So a tenant near its quota may have to wait out the three seconds for a new group or member.

**Left.** A journal that takes longer to load, or has no leader, counts for nothing meanwhile. Waiting for it would keep such tenants' other groups from growing for as long as it is down.

[An unfinished patch](groups-in-transit-did-not-count.patch) asks each journal's new leader until it has loaded and announced its groups. Its test fails: `followCoordinators` has yet to call `noteUnloaded`.

**Test.** `ClusterHoldingsTest.aDeadNodesGroupsCountForAsLong…`.
