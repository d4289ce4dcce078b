# Overload moved a leader, and reordered kafkajs
<!-- index: Producers | a leader resigned for its own lag; now only the health table judges slowness -->

**How it showed.** One run of `bin/faults housekeeping` at 4da07153, on ten cores, with other clusters on the machine's other cores. In the overload phase, kafkajs with overlapping `send`s had 17 messages reordered. Of the run's 43,714, none was lost or repeated.

**What the logs show.** Journal 41, which held two of a kafkajs tenant's hot partitions, passed to node 1, and to node 3 five seconds later. No node was demoted or fenced.

**Cause.** A leader resigned once it alone had held up commits for 1.2 s in all. On disks that take 5 MB a second, one flush can last that long, and which replica
finishes last is chance. The controller put the node on probation, and then gave its journal back: two changes of leader. The logs don't name the resignation, but no other path moves a leader
without a line of its own. `OverloadTest.aLeaderThatTrailsItsOverloadedFollowersKeepsItsJournal` changed leader four times that way.

**Fix.** The rule is deleted. What it was for, a leader whose disk hangs, is now the condition `stalled_disk`, judged against the median node. It takes about 1.8 s, where the rule took 1.3.
It can't be `slow_writes`, which load excuses, which leaves pinned hot journals in place, and which a third of the nodes at most can have.

Every path by which a running leader can change:

| path | guard |
|---|---|
| The leader's own lag | Deleted |
| Demotion | Against the other nodes. A flush is now compared with their longest of the last few seconds, since overloaded disks take turns |
| Fencing | Silence or stale metadata. Patience is tripled if most nodes are silent |
| A late node gives up its hot journals | Never a pinned one |
| That node takes them back, ten minutes later | **A second bug:** it took pinned ones too. Now it doesn't, [even if the controller has changed](pins-are-forgotten.md) (`FragileTenantsTest.aNodeThatWasOnlyLate…`) |
| Evening out leaders otherwise | Pinned ones only after a long absence or a decommission |
| Return to the preferred leader | Only follows one of the others |
| Growth; evening out replicas; spreading over zones | Never the leader's replica of a pinned journal |
| A partition heats, cools or gets a new home | A pinned one keeps its node |
| A disk that is full or short of space, an entry that can't be applied, a stop, an operator's order | Faults, or asked for |

**Cost.** A leader whose flushes take up to 1.5 s now slows its journals for the four seconds that a verdict needs.

**A mistake.** At first such a leader was only `slow_writes`, and so kept its pinned hot journals. In a random schedule, flushes of 830 ms then stalled a partition that was moving in for over 10 s.
Flushes that stay far longer than every other node's now count as `stalled_disk` too (`NodeHealthTest.aVerySlowDisk…`).

That was schedule 28060, which passes on its own build with that one change. It also showed partitions moving into the kept journal after the demotion, since that alone still had three copies in sync.
A journal whose leader holds up commits now takes none (`NodeHealthTest.noPartitionMovesInto…`).
