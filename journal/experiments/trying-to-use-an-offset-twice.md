# Trying to use an offset twice
<!-- index: Reviews and checks | A review of the jump after an accepted loss: one loss found and fixed, two runs under load, and the tests that changed -->

**The question.** [The jump](../decisions/an-offset-is-never-used-twice.md) had run in the simulator, and with five messages on real processes. This is one attempt to break it, by someone who didn't write it.

## What broke

**Damage in a sealed piece that had yet to hand over cost the partition its earlier, intact pieces.** `DamageTrimmer` records a hole and then trims past it. A trim that passes no gap
empties the piece's list, as retention should, and the hole was recorded only if the piece was open. So the handoff listed the earlier pieces as empty, with nothing to say that they should be set aside.
It takes two lost disks and damage on the third during a move, but the fix is to record a piece's own hole even if it is sealed. `AuditKeepsIntactMessagesTest` has that case now.

**A partition without an id for its jump was refused in silence.** It takes 119 moves and nine accepted losses within one message's retention, or fewer losses after more moves under data format 8.
Its leader now logs it and `quire status` names it, with the offset to delete up to. A jump has since learnt to [skip to a free id](../bugs/recovery/a-jump-without-an-id.md).

## Under load

Five nodes, 32 partitions, about 2,000 messages a second from Java with and without idempotence, kafkajs and librdkafka. Four groups read throughout: Java in both protocols, kafkajs and librdkafka.
Acknowledgements (but for librdkafka's) and reads were recorded, and compared with each other and with a last read from the start. In each run two disks were emptied, and a third went back some seconds with `--restored`.

| | those were one journal's disks | those were the controllers', and every journal's loss was accepted too |
|---|---|---|
| Messages at the end | 100,844 | 197,142 |
| Acknowledged messages that the loss took | 4,275 | 29,000 |
| Partitions that jumped | that journal's 8 | all 32 |
| Offsets seen with two different messages | 0 | 0 |
| Messages at the end that any group had skipped | 0 | 0 |
| Messages read twice | 0 | 4,797 by kafkajs, in a run that lost commits too |
| Idempotent duplicates or reversals | 0 | 0 |
| Each group's lag at the end | 0 | 0 |

## What reading didn't break

- Fetch, ListOffsets, epoch ends, DeleteRecords and retention before, in and after a gap, including one that no message follows and one that a second loss lengthens.
- A move or a jump in the same commit as a loss, routes that the audit finds (they count as older than every loss), and a hole that is ordered while a jump seals its piece.
- Groups' shards use offsets again, but a loss changes their epoch, so they are loaded afresh.
- One, two or three disks started with `--restored`, in and out of the in-sync set. A log that no other confirms is elected only once every replica has answered.
- Idle partitions get no route and no piece. After any loss, each write pays a few lookups.

## What is left

- A loss that was accepted under data format 8 causes no jump after the upgrade, and nothing moves its groups' commits back any more. A group without epochs that sleeps through both can skip messages. The changelog has the step that avoids it.
- A topic that lost metadata forgot, and that is made again, starts at 0 like any other that takes an old name.

## The tests that changed

| test | verdict |
|---|---|
| `RandomLossesTest` | Seed 197 was the test's fault: the journal went back to its preferred leader within 26 ms of the trim, and `NOT_LEADER` was the right answer. The trim is now repeated only if the leader has changed. The test had also stopped checking that offsets are contiguous, and now checks that each holds a message or lies in a recorded gap. 300 seeds pass |
| `DiskTroubleTest`, `LostRoutesTest` | An exact offset had become "greater than". They now check the exact gaps |
| `AuditKeepsIntactMessagesTest` | Its tests of setting aside moved from listed pieces to orphans. Without the guard for listed pieces, `LostRoutesTest` still fails. A full disk and read errors are tried only for orphans, but both paths ask the same `isSetAsideWhole` |
| `RestartedPartitionTest` | It can no longer reach its bug, since new messages never take a dropped piece's offsets |
| `OutageTest` | One old disk beside an empty one now waits, so the story of the late witness needs two old disks. Its checks are the same |
| `RouteTableTest`, `RetentionAcrossPiecesTest`, `ShuttlePhase` | The limits moved by just the 16 bytes of each of two routes, and by the eight ids. The shuttle still tries as many moves |
| The others | As strict, or stricter |
