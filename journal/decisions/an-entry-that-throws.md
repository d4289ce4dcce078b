# An entry that throws
<!-- index: Replication and failover | it stops its journal, and not its nodes -->

**Problem.** An exception on the engine ends the process, because a restart is safe. That reasoning fails for a committed
entry: all three replicas apply it, and apply it again after each start, so one bad entry would keep three nodes and their
ninety replicas down for good. No input is known to make one. `UnappliableEntryTest` plants a batch with a wrong offset,
and that stopped the leader's node.

**Options.** Skipping the entry would keep the journal going, but replicas that differ in whether it throws would then
differ in what they hold. Catching exceptions around everything that a journal does would also catch those that leave the
node's shared log or window half changed. Applying touches only the journal's own state, so that is where we catch.

**Chosen.** The replica stops before the entry, and takes no role until it is restarted.

- The state's position now moves last, so a checkpoint of a half-applied state still has the entry ahead of it.
- A batch is indexed only once its offset has been checked. Before, a wrong one could have shadowed a good one.
- The replica resigns once, in case the fault is its own memory, and doesn't call itself unfit, which would put the whole
  node on probation. If it is elected again it keeps the title. Resigning each time would pass the journal around for ever.

**Not done.** `accept-loss` can't discard the entry, so a journal whose replicas have all met it waits for a fixed version. Three ways out were traced through the code, and none was built:

| way out | why not |
|---|---|
| On the operator's word, the leader steps over the entry, and the others copy its state | That state may hold part of the entry, such as a piece without its transactions' rows. It would answer wrongly from then on, on all three replicas. A skipped batch also makes every later one of its partition throw |
| Go back to the last checkpoint, and cut the log before the entry | Checkpoints go on for the node's other journals, so within 5 s the last one has the half-applied state too. Holding them back would stop those journals |
| Apply each entry to a copy of the state first | The state machines change in place, so that costs a copy for each entry |

Waiting loses nothing, whereas the first would. If no fixed version can be waited for, empty disks and `accept-loss`, or a restore, get past it.
