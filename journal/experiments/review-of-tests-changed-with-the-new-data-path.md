# A review of the tests that changed with the new data path
<!-- index: Reviews and checks | 95fbbe20 to c8e3a86f, by somebody who wrote none of them: two limits had been raised without a reason -->

**Since the review,** the first limit of `SlowNodeTest` is back at 5. The second stays at 25: after a change of controller, trials cost 17 moves in 100 s on five slow nodes, which is a cost of the design and wasn't traced.
`OldDisksTest` passes unchanged, through [a fix of the store](../bugs/storage/a-short-tail-waited-for-a-reserve-piece.md). The other suggestions are open.

By reading, except the figures marked *measured*: a scratch copy of `SlowNodeTest` on a9353a7e. Later commits aren't covered.
Of edits to tests that were new in that range, I read those that looked like repairs, and not all.

## Looser, without a reason that holds

| test | change | why |
|---|---|---|
| `SlowNodeTest.stragglersUnderSteadyLoad…` | moves in 100 s: <5 → <25 (6acc788e) | *Measured: 17.* The commit that brought trials left it at <5; a later change of policy raised it. The journal's price of trials is 15 in **500** s, which doesn't cover 17 in 100 s after a change of controller. Fix the policy, or record this as a cost |
| `SlowNodeTest.stragglersShedTheirLoad…` | moves + handovers in 500 s <5 → moves <25; now also no handovers, and still relieved | The journal's reason (15) has lapsed. *Measured: 3*, so the old limit holds on main. Put it back, and keep the new assertions |

## Looser, with a reason that holds

| test | change | why |
|---|---|---|
| `faults.Campaign.awaitRecovery` | The next fault waits until writers are within 3 s | The test was wrong: it charged one fault's backlog to the next (6.8 s before the pause, 6.7 s in it). No limit changed, and 90 s is a new way to fail. But it is **not as strict**: no fault strikes during a backlog now, for the safety checks either, and CI's cause is only inferred. Better: strike as before, and count a stall from the later of the send and the fault |
| `SlowNodeTest.theHottestPartitionSoonLoses…` | follower's speed 0.3 → 0.1 | A changed workload, but *measured:* at 0.3 it stays a follower and is 0.72 busy from 30 to 200 s, so it no longer "stays late". Nothing asserts that: add the 0.3 case |
| `SlowNodeTest.aLargePartition…` | moves onto the leader 0 → <10; the hottest must stay | Trials are the design. The 10 has no recorded figure |
| `SlowNodeTest.aStragglerThatRecovers…` | led <0.6 → relieved and busy <0.85; share back in 30 s, not 1,400 | The first half is looser by design, and the second far stricter |
| `FragileTenantsTest.aHandoverFromALateNode…` | Replaced by two about evening out leaders | That handover no longer exists. No call-off of a *hot* journal's handover is left in these |
| `FragileTenantsTest.aNodeThatWasOnlyLate…` | Premise: leads no hot journal → led <0.6, no handovers | Follows the design. The final assertion is unchanged |
| `EvictionTest.anObjectWithOneDamagedByte…` | Deleted; `ProofTest` damages before the proof, or an object from before the mark | **The product is weaker, on purpose:** a bit that goes bad between proof and eviction used to be mended from disk, and is now lost. promises.md says so |
| `UploadTest.anUploadThatCannotBeReadBack…` | Kept for version 2; for version 3, "isn't evicted, and is made again" | An upload now counts before its proof. Safety is still asserted |
| `BucketWatch` | Verifies at `Proven`, not `Tiered`; fails any eviction of an unproven object | Follows the design. Evicted extents are always verified |
| `TieringWorkload` | Also flips bits before the proof, and spoils after it | More faults, but no flip after the proof, as above |
| `ReadChecker` / `OutOfDescriptorsTest` | The scan check left every read, for one new test | Against 95fbbe20 as strict: the test is untouched, and the check was new. A scan may end early. But scans now have one seed and no failing disk; asserting a *prefix* of the read would have kept both |
| `SqsTest.moreMessagesCanBeInFlight…` | 500 receives of exactly ten → 32 receivers until empty | Full receives were never promised. Exactly 5,000, and the counts, are still asserted |
| `HandoverThrottleTest` | Is given the verdict, not commit times | Same expectations. The measure left this class |
| `BacklogPaceTest`, `UploadPaceTest`, `CatchUpBudgetTest.copiesGiveWay…`, `StarvationMeterTest`'s `isStarved`, `CadenceTest`, `EngineLoopTest` | Deleted | Their mechanisms are gone from src. The successors exist; I compared their cases by name only |
| `PartitionHistory`, `CompactionWorkload` | SQS's sends may commit twice; queues aren't compacted | Both documented, and only in new seeds |

## As strict

| test | change |
|---|---|
| `FollowersLostInTurnTest` | Either follower may lead, but both must be in sync, and the old leader `BROKEN_LINKS`. Same 2.5 s |
| `OldDisksTest` | **Unchanged, and red** (`aFullDisk…[200]`). The proposed 200 → 400 would change a workload to pass, and I would not accept it. Fix the store, or keep 200 as `@ExpectedToFail` with a known issue |
| `BalancingTest.aRestartMoves…` | The order is reversed with the design, and now checked in full |
| `TransactionTest.aCoordinatorThatWasAway…` | 1 s more in the set-up, so that it reaches the case that it names. Same assertions |
| `ObjectUpkeepTest`, `TieringStory`, `BucketTest`, `BacklogReadsTest`, `BucketFormatFuzzTest` | Other means, same assertions and limits |
| `TieringAtScaleTest`, `LoneLeader`, `TiersTest` | Run on the new version's paths, with the same limits |
| `ModelTraffic`, `ModelCluster` | Holding back is opt-in |
| `BadInputTest` | `GET /` gets a 400 and a close; other garbage still a bare close |
| `RandomSchedulesTest`, `Situation`, `Extras`, `WatchedStore` | More seeds and checks |
| `NodeProcess` | Ticks in turns, as in the product. It reshuffled every seed. Its author saw an untraced 93 ms miss in `RestorePlanTest`, which now passes unfixed |
| `TenantSharesTest`, `TierReaderTest`, `SqsFuzzTest`, `SqsCallsTest`, `BufferLoansTest`, `FullLinkTest` | Repairs to new cases; same limits |
| About 25 others, and the formats' records | Signatures and fixtures only |

## Changed or failed after the review

- `TieringAtScaleTest.aJournalThatCannotCommit…` failed from 6dbb6b8e on, and passed with the sampler off. Its object is only pretended, so a sample finds it missing. The test now holds the samples' slot; its times and assertions are the same. Nobody else has reviewed that.
- `PeerLinksTest.aNodeThatStopsIsReported…` never saw the broken link in one full run of two. It wasn't traced or changed. It stops a node by ending its loop, which may leave a connection open that is on its way to a hot loop.
