# The manual's rolling restart couldn't change `bucket.key`
<!-- index: Commands and deployment | Its wait for health never ends while two keys are in use -->

An independent test of the operator's tools followed the manual. After the first node, `quire cluster health --wait` waited for ever, since that node had another key than most. A restored cluster does the same until its take-over.

**Fix.** The procedure now says what to wait for in those two cases. The cluster stays DEGRADED on purpose: a node with an odd key backs up no catalog, and a restored cluster erases nothing that is old, so neither should be forgotten. Making both mere warnings was the other choice.

There is no test, since only the manual changed.
