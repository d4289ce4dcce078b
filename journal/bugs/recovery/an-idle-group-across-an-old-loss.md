# An idle group skipped messages after a loss that 27be2b82 accepted
<!-- index: Recovery from a loss | its stored commit has an epoch after all, so the coordinator asks where that ended -->

**Found by** a reading of the upgrade's steps. It was listed as a known issue.

**How it showed.** A group had committed offset 5. Release 27be2b82 accepted a loss from offset 2 on, and gave those offsets to new messages. The cluster was upgraded before the group resumed, and it went on from 5.

**Cause.** That release's coordinator [moved such commits back](consumers-without-epochs-after-a-loss.md). The code went once losses no longer reused offsets, but the old commits stayed.

**A wrong guess.** It was held that no fix exists, since a client without epochs leaves nothing to tell an old commit from a new one. But 27be2b82 stored the partition's epoch in the missing one's place, and later releases only hid it.

**Fix.** `ReusedOffsets` asks the partition's leader where the commit's epoch ended, and answers with that if it is lower. The stored commit stays. An upgrade from that release stops all nodes, so the rest of the old code, which recalled
running members, isn't brought back.

**Cost.** Nothing, unless a cluster's only accepted losses are from that release. There, reading a commit from before the loss waits for the partition's leader. For a partition that has moved, so does one from before its present leader.

**After a later loss.** At first nothing was moved back once a later release had accepted a loss too, since a commit in that loss's gap must read back as it is. Now the commits that bear 27be2b82's mark still are.
If one of those lies in the gap, it reads back as the gap's start, which leads to the same next message. Asking the leader about its gaps would be exact, but a partition has none until it has jumped.

**What remains.** Nothing is moved back while the partition's leader runs 0.2.0, which knows no such question. Waiting for its upgrade would stop the group for as long as a rolling upgrade lasts, and a coordinator of 0.2.0 would answer anyway.
`OldCommitsTest.anIdleGroupResumesThereThough…` is expected to fail. After a later loss, a commit with its client's own epoch is left to that client, which can ask the leader itself.

**Tests.** `OldCommitsTest.anIdleGroupResumes…` and those after it.
