# The generator's groups were not the service's, and its own logins stalled it
<!-- index: Testing and measuring | shards shared their groups, and look-ups queued for new logins -->

**Found by** an independent run on thirty machines, beside stock clients.

| what | cause | fix |
|---|---|---|
| "30,000 tenants, each with a group" were 1,250 groups of 24 members | Every shard numbered its groups from 0, with `--groups` too | `SideLoads.groupNumber` |
| After a large fault, and twice without one, there was no verdict | Each look-up of a group logged in anew, all on one event loop, and gave up after 360 s. That exception ended the run before its report | `GroupClient` asks on the connection that it has, for as long as the trial lasts. A side load that gives up is a violation in the report |
| Stalls of 24 and 44 s, where stock clients saw 3.8 and 19 | By reading: each loop had 16 logins under way for all nodes together, and those at a silent node kept their places until they timed out | `LoginTurns` has a line for each node |

The README's rate of 188,000 a node didn't repeat either: three independent runs at 150,000 all missed the limits. The README and the results now give both.

**Cost.** Figures with `--idle-groups` aren't quite comparable with earlier ones, whose groups all logged in again every five minutes. None of this has been run on separate machines yet.

**Tests.** `BenchTest.eachShardHasGroupsOfItsOwn`, `SideLoadTest.aWorkerThatGivesUp…` and `LoginTurnsTest`.
