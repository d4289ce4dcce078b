# A partition ran out of ids after nine losses
<!-- index: Recovery from a loss | a jump now passes over the ids that retained pieces have -->

**Found by** [a review of accepted losses](../../experiments/trying-to-use-an-offset-twice.md).

**How it showed.** A partition had moved 119 times, and been through nine accepted losses, within one message's retention. It refused writes, though it retained only ten pieces.

**Cause.** Pieces take a partition's 127 ids in turn, and a jump could take only the next. That was still the oldest piece's.

| Option | Verdict |
|---|---|
| Keep more ids free for jumps | Each is one move fewer for every partition |
| Have a route name the piece before it | Every route grows, and every move's code changes |
| **Pass over the taken numbers, and begin an audit** | Chosen. An audit already hands over across missing pieces |

**Fix.** The leader tells the controller how many numbers to pass over (`Move.takenIds`, from cluster version 2). Such a jump waits for any earlier audit, whose end in the same commit would cancel its own.

**Cost.** That write waits until every journal has reported, and no partition moves meanwhile.

**What remains.** Each loss that a write follows needs a piece. So a partition still refuses writes once it retains a piece for every id, which takes over 60 losses within one message's retention.
More ids would change every stored id.

**Tests.** `OffsetJumpTest.aJumpPassesOver…`. `aPartitionJumpsAfterAnyNumber…` shows what remains, and is expected to fail.
