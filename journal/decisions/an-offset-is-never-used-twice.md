# An offset is never used twice
<!-- index: Recovery | After an accepted loss a partition jumps to a floor from the clock, at its first write -->

**The problem.** After an accepted loss, new messages took the lost offsets. A consumer that had read the lost ones skipped as many new ones, unless it knew about leader epochs.
Six classes in the group coordinator marked commits, moved them back and made members rejoin, and seven tests were still expected to fail, because
[no answer to such a fetch is right](../bugs/recovery/consumers-without-epochs-after-a-loss.md). A moved partition also gave up everything before a hole, since offsets could have no gap.
One of "contiguous" and "an offset always holds the same message" has to give way, and clients already cross gaps in compacted topics.

## Where the gap lives

| option | verdict |
|---|---|
| Inside a piece | The index, the scrubber, catch-up and repair all take a gap for damage. Rejected |
| Contiguous offsets in storage, shifted at the front end | No controller is needed, but every batch is rewritten on its way out, set-aside files show other offsets than clients saw, and holes in old pieces need gaps anyway. Rejected |
| Between pieces | A jump is a move within one journal, and reuses its seal, handoff and recovery. **Chosen** |

None of the rejected ones was built. The price of the third is that a partition's first write after a loss needs a controller.

Gaps are a list on the open piece, which travels in handoffs. They can't be fields of the earlier pieces' rows: an empty piece is dropped, and a partition that looked unwritten has only that.

## Who must jump

Giving every affected partition a route at once would cost 150,000 routes after lost metadata, mostly for idle partitions. So the metadata has one row for each loss, with its version, and each route
has the version that made it. A route that is older than its journal's loss must jump, and any new route is younger.

- **Comparing offsets with the floor** needs no versions, but a floor from a wrong clock would then silently mean no jump. With versions the partition jumps anyway, by 2^36 if the floor is of no use.
- **One floor for every moved partition** was simpler, but gives gaps to tenants whose journals lost nothing. Only a move that is unfinished when its source loses something is in doubt, and that one jumps as it is continued.
- **A partition that is added again** after lost metadata has a new id, and at first passed for a new topic's. Its group still had a commit in it, so after lost metadata the topic's age decides.
- **Groups' shards** don't jump. Nobody keeps a place in one.

## The floor

It is 4,096 offsets for each millisecond since 2026: 1.3 × 10^14 after a year, and 6.1 × 10^15 after 47, which is still below 2^53. A counter can't do it, since two restores of one backup remember the same counter.
The first design added a random jump whenever the clock wasn't above the last floor, as topic numbers do. But `accept-loss --all` accepts hundreds of losses in one millisecond, which would have put the floor
weeks ahead of the clock, and a later restore below it. Equal floors are safe, since nothing can be written and lost within a millisecond.

## What clients needed

Java, librdkafka 2.0 and kafkajs 2.2 all cross the jump, and wait beyond the end before it (`OffsetGapTest`). So did librdkafka 2.14 in one run, also as a consumer that ran through the restore. Two things that the first design lacked:

- **The start stays before the gap.** Otherwise a partition that lost everything starts at the floor, a consumer at a lost offset is out of range, and `auto.offset.reset=latest` skips the new messages.
- **The end stays before a gap that no message follows.** A move or a refused write leaves such a gap, and a consumer that reads "until the end" would never get there.

Lag can't be had from Kafka's offsets any more, and tenants can't use the operators' HTTP API. ListOffsets therefore answers one private kind of time with a count of messages.

## What is left

- Damage in the only copy still gives up what lies before it in that one piece, since a piece is contiguous. It is set aside, and earlier pieces now stay.
- A partition has 127 ids for pieces. Moves leave eight of them to jumps; after that, writes wait for an old piece to expire.
- A journal that goes back unnoticed uses offsets again before anybody accepts anything. `quire node --restored` prevents that.

## The rules in 0.4.0

A move whose source has a loss before the handoff jumps at once. A read in a gap gets the next batch. The partition's end leaves out a gap that no message follows, and its start
stays before a gap until a message after it goes. Moves leave eight of a partition's 127 ids for jumps. Beyond those, a jump passes over the ids of retained pieces, and begins an audit to hand over across that step. A partition that retains a piece for every id takes no writes until an old piece expires.
