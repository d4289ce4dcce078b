# A consumer failed for joining a classic group at the wrong moment

**How it showed.** A member of the `consumer` protocol that joined a classic group during a rebalance could get `UNKNOWN_SERVER_ERROR`, and Java's
consumer throws that from `poll`. Found by a tester of clients, with a fuzzer of groups.

**Cause.** To upgrade the group, the library reads each classic member's subscription for the group's assignor. It throws if there is none yet, which
lasts a moment in the first rebalance, or if a new member lacks it, which lasts until all have rejoined. No test upgraded a group at such a time.

**Fix.** `ClassicMembers.checkUpgrade` answers `COORDINATOR_LOAD_IN_PROGRESS`, which clients retry.

That alone made a classic Java consumer fail in its place. The retry upgraded the group between that one's JoinGroup and its SyncGroup, and the library then takes
only a SyncGroup that names the member's first assignor. So if the chosen one isn't everybody's first, the upgrade also waits until all have synced.

**Test.** `UpgradeDuringRebalanceTest`.

**Cost.** The new member waits for that rebalance to end.
