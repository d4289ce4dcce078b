# One capacity for each node
<!-- index: The controller | a late node's share is halved and given back by trial, in place of steps that lasted twenty minutes -->

**Problem.** In 0.3.0, at 65% of the sustained rate on six nodes, a node that had half its CPU for 30 s lost all hot load for twenty minutes, while the status said HEALTHY.
Its zone's other node carried double. When that slowed too, hot partitions fell 44 and 52 s behind; with no earlier relief the same fault cost 0.7 s.
`Lateness` took a step in 15 s and gave one back in 600. Its second step emptied the node without asking who had room. Nodes that were long well kept the third of places that
could be relieved. And a starved node accepted less, so it looked idle.

**Chosen.** [Load control](../../docs/internals/load-control.md) has the rules. Deleted: `Lateness`, its steps, timers and cap; the step's journey through pings; handing over a late node's hot journals,
with the two sets that kept such a node from taking pinned ones back; the question whether lateness was the node's own fault; and `HandoverThrottle`'s own measure of lateness.

## Options, and wrong guesses

- **The verdict in the row, or in pings.** Pings need no commit. But the row already reaches every node, the status and the next controller, and a recovery is ten small commits at most. The row won.
- **Capacity in bytes, or in shares.** A node that has never been late has no known limit in bytes, and bytes say little of requests and logins. Shares need no such figure.
- **Halving the capacity itself** at each cut would take a node whose load can't move to the floor. Half of what it *carried* is a measurement, and repeats harmlessly.
- **That alone passed a very hot partition round,** 43 times in ten minutes of the model. Its followers carry only a share or so, and were cut in turn. The old excuse for such a partition came back.
- **A fixed threshold for the trial** let noise walk five stragglers up until they were late again: 201 moves in 500 s. With a pace that falls as the node nears lateness it was 15. Relief that never ended made under 5, so this is the price of trials.
- **Remembered demand** at first outlived a general drop in traffic, and made 11 moves for partitions that had fallen silent. It now ebbs with the other partitions.
- **All nodes are full** at queues of 25 ms, at first. On crowded cores a cluster that kept up had 15 to 30 ms, and a node with half its CPU then got no relief. In overload they were 60 to 300 ms, so it is 50.
  Commit delays can't show it, since one slow follower raises those of four leaders in six.
- **Freezing everything in a full cluster** was wrong too. One seed had a healed node idle at 5% for 40 s, while the others were full *because* it was idle.
- **Quiet journals by total weight.** One hot journal outweighs all of a dead node's quiet ones, so those all went to the followers that had got fewer hot ones. Each kind is now shared out by itself.

`NodeHealthHistory` keeps its evidence and its excuses unchanged, so that no sick node is demoted later. One exception is new: for the first minute in which all nodes are full, that load isn't learnt as one that a node has borne.
Otherwise the weakest node was demoted while it worked off its backlog.
