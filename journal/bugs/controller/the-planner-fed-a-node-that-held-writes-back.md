# The planner fed a node that held its writers back
<!-- index: The controller | a leader that accepted little looked idle, and was given a fifth of all hot partitions -->

**Found by** a run on thirty machines, at 750,000 messages a second, after a zone had lost power.

**How it showed.** One node stood in for a neighbour that returned late. Its quiet writes were late, so its window held hot tenants back 94% of the time. For a minute the planner moved one to four partitions a second *onto* it.
It ended with 64 of 300, and carried 15 MB/s of about 150 offered. The cluster carried 490,000 to 640,000 with a core idle on each machine, and hot writes waited 107 s.

**Cause.** Load is what a leader accepts. Only a node that was later than its peers was kept from receiving, and a stand-in's lateness is excused. Holding back also keeps a node's delays down, so it needn't be late at all.
`Demand`, which had just been deleted, asked the same question about lateness. So by reading 0.4.0 has this too, which wasn't shown.

**Fix.** A node that has held tenants back in the last 10 s, with no late follower and while the cluster isn't full, takes no load but from a saturated node (`CapacityTable.isHoldingBack`).
Each partition that it leads counts for at least the median of the others' (`MovePolicy.asOffered`), so one that has many gives some up.

**A wrong first try** counted leaders with a late follower too. A weak node's neighbours then couldn't relieve it, and the test of a node that slows down for hours failed.

**It isn't enough.** In [the next run](../../experiments/thirty-machines-through-a-roll-and-a-lost-zone.md), a node whose host took over half its cores still went from 15 hot partitions to 33. That wasn't traced.
In that build a node reported holding back only while its quiet writes counted as late, so not once their delay had been set aside. [A full link](full-links-were-called-healthy.md) counts too now. Reporting any wait that `WriteWaits` counts is the thing to try next.

**Test.** `PeakFaultsTest.aLeaderThatHoldsProducersBackIsNotTakenForIdle`.
