# A leader said "not leader" while a partition moved between its own journals
<!-- index: Fetches and metadata | a fetch that wouldn't wait for messages didn't wait for a move either -->

**Found** by running other people's client tests. kafka-go's low-level connection hands the error to the application, and then hangs. The balancer's own move of a hot partition was enough.

| During 16 such moves, in 0.3.0 | fetches refused |
|---|---|
| With another request behind the fetch | about 40 of 800 |
| With `max_wait_ms=0` | 217 of 2,400 |
| A lone long poll, while both followers pause for 450 ms | up to 8 |

**Cause.** Between the two pieces a partition has no offsets to give, and a full fetch must list it. The fetch waited for the move only as part of its wait for messages, and for 300 ms at most.
That limit suits a partition that comes from another node, where the client may be wrong and should ask again. Here no other node could serve it.
Look-ups had the same limit, and also said "not leader" if the move began while their leadership was being confirmed.

**Fix.** `PartitionLocator.staysHere` tells such a move, and gives it 2.5 s. A fetch that has nothing else to say waits for it, whatever it would wait for messages.
A look-up that such a move interrupts is made again (`ConfirmingLocator.acrossMoves`). DeleteRecords isn't, since it changes something, and admin clients repeat it themselves.

**Not chosen.**

- Listing the partition as empty, with its last offsets, would tell a client that reads to the end that it has got there.
- Waiting without a limit would hold the connection's other requests for as long as a move is stuck on a full disk.
- Keeping the leader epoch would spare clients that send one their `FENCED_LEADER_EPOCH`. But an epoch's end is found through the pieces, each of which needs its own. That error is true, and names the same node.

Tests: `MovingPartitionTest.norDoesOneThatWouldNotWait…`, `.aLookUpWaitsForASlowMove…` and `.aLookUpThatSuchAMoveInterrupts…`.
