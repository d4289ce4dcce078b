# Empty seeds took over a live cluster
<!-- index: The controller | a zone returned empty, and the command that status offered emptied the other two -->

Found by an independent test of the operator's tools.

**How it showed.** All three seeds were in one zone, and the controllers had spread to nodes 1, 4 and 5. The zone returned with empty disks. At a seed, `status` said that every
controller's disk was empty, and offered `accept-loss --cluster-id`. That succeeded, and 120 of 120 acknowledged messages became unreadable. Without the command the seeds never
rejoined. Nor did two empty seeds beside an informed one, and the runbook for lost metadata failed when the surviving controller was no seed.

**Cause.** A node with an empty disk took its seeds for the controllers. Empty seeds outvoted an informed one, and nothing asked whom the calling nodes take for controllers.

**Fix.**
- `ClusterDiscovery` dials the controllers that greetings name. An empty seed counts for a cluster that misses it: one that calls it, or that has another seed and lists its id as down.
  It still takes most of the seeds, and the answer of a seed or a controller. The node's voter then presumes that cluster's controllers, not the seeds.
- A take-over needs proof of absence: most of the callers' controllers have answered without the cluster's disk, and none with it. Silence proves nothing.
  That alone wasn't enough: a test of this fix emptied a paused quorum through a broker that had missed the change of controllers. So all but one of the nodes that the callers know of must have called too.
  Even that missed controllers that had joined after the broker stopped, so the id is offered only if some caller has been registered since its start.
  While such a cluster calls all the voters, no loss is accepted at all.
- A node whose seeds belong to another cluster gives the other controllers that it knows 15 s to answer before it calls its own disk foreign.

**Rejected.** Letting empty seeds simply abstain. A new cluster with one reused address would then join the live one that calls there.
Requiring a majority of the named controllers. That leaves two empty controllers and one survivor unable to meet, which is just when the runbook is needed.

**Tests.** `SeedsTest`, the five cases with empty disks, and `EmptyControllersTest.noTakeOverIsOffered…`.

**Cost.** A greeting grows by ten bytes, which 0.2.0 skips. A node that isn't registered after a second dials its seeds and their controllers once a second.
Seeds that are wiped in order to begin a new cluster rejoin the old one if one of its controllers still runs.

**What no node can tell.** Empty seeds that nobody calls, because all have new addresses or the rest of the cluster is out of reach, found a new cluster. The old one's disks stay as they are.
Nor can a quorum be known of while it is out of reach, if its nodes all joined after every caller was cut off, or if the operator gives an id that wasn't offered.
Its nodes then [stay apart from the take-over](a-live-quorum-yields-to-a-loss.md).
