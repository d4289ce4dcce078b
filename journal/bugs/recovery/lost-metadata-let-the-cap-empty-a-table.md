# Lost metadata let the cap on retention empty a compacted topic
<!-- index: Recovery from a loss | `delete` and `compact` were merged into the empty policy, to which the cap applies -->

Found by an independent test of the operator's tools.

**How it showed.** Tenants had a cap on retention. A topic was switched from `delete` to `compact` after the controllers' copies were made. Once the loss was accepted, none of its 500 keys was left, though every store was whole.

**Cause.** The rescue merges a topic's two policies into one that keeps all that either does. For these two it chose the empty policy, which removes nothing by itself. But only `compact` is exempt from the cap. An old policy that was empty did the same.

**Fix.** If either version only compacts, so does the result. What the other version keeps is spared by `min.compaction.lag.ms`, which rises to its retention.

| Option | Verdict |
|---|---|
| Exempt the empty policy | Any tenant could then keep a whole log past the cap by one word |
| Mark the policies that the rescue has made | It needs a new field, so it wouldn't help until the upgrade is finalised |
| Take the lost version's policy | A node's copy may be from another fork. `compact` alone would then clean a log, and `delete` would empty a table |
| Keep the empty policy where there is no cap | The cap may be among what was lost. The operator sets it again, and the keys go then |
| **`compact`, with a lag** | Chosen. A tenant can already ask for just these settings, and `stored-bytes` bounds them |

**Cost.** If the topic had gone from `compact` to `delete`, it refuses messages without keys until its policy is set again. The lag stays until somebody lowers it, so cleaning is late by the retention. The controller logs the new settings.

**Tests.** `OldCatalogTest.aCapTakesNoKeys…` fails without it, and `aTopicThatHadStoppedBeingCompacted…` fails without the lag. Two rows of `CleanupPolicyTest` demanded the empty policy; they now demand `compact` and the lag.
