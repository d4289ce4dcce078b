# A deleted topic's offsets count a moment longer

Found by a tester of [final refusals](final-refusals-from-stale-state.md), by reading, and still open. A tenant at its `group-bytes` quota deletes a topic and commits
at once. If the coordinator hasn't yet removed that topic's offsets, it answers `GROUP_AUTHORIZATION_FAILED`, which clients don't retry. A later commit succeeds.
`StaleGroupQuotaTest.aDeletedTopicsOffsetsRefuseNoCommitForGood` shows it.

Watching for deletions across the sync, as for [absent topics](existing-topics-called-absent.md), would close only part of it. The offsets go later, a turn's worth at a time
and in each shard, and those whose removal fails stay until the next loading. A fix must know, for each tenant, whether any removal is unfinished, and must not put off true
refusals for ever when one is dropped. That has not been tried yet.
