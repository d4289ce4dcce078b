# Bounding admin work
<!-- index: The controller | one small request could depose every controller in turn -->

**Problem.** A commit held whole requests, up to 5,000 commands, whatever they wrote. An 11 KB request that altered a topic of
1,000 partitions 1,100 times made a commit of 4.5 MB. The controller resigned over it, and the node sent it to each successor.

**Options.** Refusing large requests at the node can't work alone, since a command's size says little about its commit's. Splitting
a request over commits at the controller would need receipts for half-done requests. So the controller carries out only the
*start* of a request, until it has written its share of 256 KiB, and the receipt and the answer cover just that. The node sends
the rest as a new request. A request is still done once at most, and no command can make a commit too large.

A node has one request out for each tenant, and the controller serves first the tenants that have had least. A commit that
moves leaders carries no tenant's commands.

**Pacing.** Fair turns alone would leave the controller committing without pause for one tenant, and every node applies each
commit. A tenant with a limit on partitions may therefore make twice that many changes at once, and at least 2,000, and earns
them back in ten seconds. At first a node accepted 10,000 waiting commands whatever the pace. Refusals are paced too, since they
are written in receipts, so a call far over the quota timed out rather than being refused. Now the two bounds are one number.

**A second way to starve others.** A deleted topic's name could be reused only once every leader had heard of the *latest*
deletion, so a stream of deletions kept all names waiting. It is now tracked name by name.

**Measured** on three secure nodes on a shared machine, with 5,000 messages a second of other traffic, in three runs:

| | |
|---|---|
| 24 clients of one tenant creating, altering and deleting in a loop | about 55 topics a second |
| An operator's call for 100,000 topics | all created, in 4.0 to 4.6 s |
| A quiet tenant's creations beside all that | p99 22, 24 and 71 ms; the slowest 112, 968 and 224 ms |
| Quiet tenants' writes | p99 15, 16 and 53 ms. A second loaded cluster shared the machine in the last run |
| Changes of controller | none |

We didn't find what delayed that one creation. Without the other traffic, the slowest in two more runs took 81 and 299 ms.

## The rules in 0.4.0

**Changes to topics** take turns by tenant, on each node and at the controller. A tenant may ask for 2,000 at once, or twice its
`partitions` quota if that is more, up to 200,000. A larger call is refused whole with `POLICY_VIOLATION`, and one that finds too
many still waiting with `THROTTLING_QUOTA_EXCEEDED`. A tenant that has such a quota earns those changes back over ten seconds, and
beyond that its calls are answered more slowly. A change to a topic with hundreds of partitions counts as several. An
operator's call about several tenants' topics takes one turn, and may hold 200,000 changes if the request itself is within the
[limits on requests](../../docs/internals/isolation.md#what-a-request-costs).
