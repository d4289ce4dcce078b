# A lost tombstone revived a pending offset
<!-- index: Recovery from a loss | loading drops the offsets that are pending at a placeholder -->

**Found by** an independent test of [placeholders in groups' shards](damage-near-an-abort-took-the-piece.md). It was in no release.

**How it showed.** The one damaged batch was the tombstone of a transaction's pending offset. After the loss was accepted, the same producer's next transaction took the first one's outcome: an aborted offset of 900 was committed,
and a committed one was dropped. The first one's offset was also committed again, over a later commit.

**Cause.** Loading relies on that tombstone to know that a pending record has ended or been overtaken.

| Option | Verdict |
|---|---|
| Compare serials, and drop the older transaction | It still undoes a later plain commit |
| Drop a pending record that a commit of its key follows | Compaction copies an older commit past it too |
| **Drop all that is pending at a placeholder** | Chosen. One that committed before the outage has written its offsets already |

**Cost.** A transaction that was open at the damage, and is decided only after the loss, commits none of the offsets that it had sent by then. Its group reads those messages again. [A narrower rule](what-lost-tombstones-bring-back.md) has since replaced this one.

**Tests.** `TransactionalOffsetsTest.aPendingOffsetWhoseTombstoneIsLost…`.
