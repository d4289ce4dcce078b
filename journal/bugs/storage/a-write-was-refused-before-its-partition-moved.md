# Full disks refused a write that another journal could take
<!-- index: Storage | the write now waits while its partition moves -->

**Found by** the author of the fix for two full replicas.

**Cause.** Only a refusal told the controller that a partition wanted to leave a journal with full disks.

**Fix.** The write waits for up to 3.5 s while the leader asks for the move (`WaitForRoom`), and then follows its partition. The controller prefers a journal of the same leader, so that the client notices nothing.
With waiting alone, two of the test's three partitions were still refused, and sent to another node.

A write waits only if some journal avoids the full disks, so never on three nodes. After one wait in vain, the journal refuses at once for 30 s.

**Cost.** When the whole cluster is full, one write in 30 s of each journal is refused 3.5 s later, and holds up its connection's other answers meanwhile.

**Left.** If no journal avoids the three full disks, a new replica is still begun only after a minute (`DiskTroubleTest.threeFullReplicas…`). Beginning it at once was tried earlier, and copied journals that retention was about to free.

**Test.** `FullNodesTest.twoFullNodesRefuseNotEven…`.

**The fix was [incomplete](disks-filled-between-ticks.md).** On real nodes with two of five disks full, an independent test still had 11 and 6 writes refused at once, in two runs. By reading, `WaitForRoom` learns of a full disk only at the next tick, while the refusal goes by the present headroom.
