# Two nodes with one id
<!-- index: The controller | the running node is asked, since only it can prove that it lives -->

A second process with a running node's id waited in silence, took over at the real one's next restart, and locked it out.

The controller can't just refuse whoever claims the id of a node that it lists as running: a node that has been dead for a
second is still listed, and its replacement must get in. Tying the id to a disk or an address would need a command for every
replacement. So a voter that hears such a claim asks the listed node, and refuses the claimant only if that node answers,
is in touch with the controller and isn't stopping. The question is also how the real node learns of it, for its log and `status`.

Exiting is not enough, because the service file starts the duplicate again every second. Voters remember the refused address,
and keep the id from it until the real node has been gone for 20 s. They all do so, rather than the active controller alone,
because the real node may be that controller. None of this is needed for safety, which rests on incarnations.

## The rules in 0.4.0

A new node may have a lost one's address. These headers make the wrong node answer 421:

| header | who answers 421 |
|---|---|
| `Quire-Node: N` | Any node with another id |
| `Quire-Cluster`, with the `clusterId` of `/api/cluster` | Also a node of another cluster, and one on an empty disk. That one answers normally if its own controllers have named that cluster to it, or if it is one of the empty controllers that the cluster's nodes are calling |
| `Quire-Has-Controller: true`, from a caller that has just had a `current` report | Also such an empty controller, since that cluster can't have lost it |
