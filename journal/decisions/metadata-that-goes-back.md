# Metadata that goes back
<!-- index: The controller | noticing it, and never using an id twice even when nobody does -->

One controller was stale, the other two lost their metadata, and the journals survived. The quorum formed without a word,
gave a new topic a lost topic's number, and the new topic served the other tenant's message. A node that was ahead of the
controller was never noticed either: it believed itself registered, so it never said hello, and its journals took no writes.

## Noticing
- **Empty disks.** The vote gate now wants a majority of disks that have lost nothing. An empty disk that joins a cluster
  which is under way counts as lost, and one that joins at the founding doesn't, so a crash during the founding needs nobody.
- **Old copies** look whole to the gate, so only the nodes can tell. A version is not enough, because the old controllers
  make the same versions again. Each active controller therefore draws a random id, the metadata lists which id made which
  versions, and a node remembers the last pair that it saw. The file that holds it is not flushed. What matters most is
  covered by the store, which is: a node also reports its journals' epochs and its highest topic number.
- A node that knows more may only mean that the controller has been deposed, so the controller confirms that it leads before it halts.
- The halt is not committed. A commit would raise the old history above the right disks that the operator may yet bring
  back, and a stray disk from a copy of the cluster could stop the controllers for good.

## Never using an id twice
These were weighed, not built:

| Option | Why not |
|---|---|
| Ask the nodes for their highest ids | Those that know may be down. |
| Add a fixed gap when loss is accepted | Accepting twice from the same backup gives the same ids twice. A loss that nobody notices gets no gap. |
| Random topic numbers | "Deleted" is decided by comparing with the next number, and epochs must rise. |

If nothing that survives knows how far the lost history got, only a clock or chance can help. So every new active controller
moves the counters up to a value that follows the wall clock, or by a random jump where the clock is behind them. Epochs
jump only when loss is accepted, since clients and operators read them. Partitions that a topic gains get a number of their
own, because growing twice from the same metadata would otherwise repeat their ids.

The jump broke something that the tests didn't catch. The count of deleted topics was worked out from the next number, so every
failover looked like a deletion and had every node sweep its disk. The name of a marker file gave it away. It is now counted.

## Going on
The old table is wrong about who is in sync, and perhaps about who holds each journal. Trusting it would have had the real
holders drop their replicas. So every node with a log is a replica until the logs have been compared, and the three longest stay.
At first any two logs were enough to compare, which [lost messages](../experiments/reviewing-recovery.md) when both were on nodes that the journal had left.

A running node on the lost history exits rather than take the new metadata in place. Topics would have had to shrink and
return from the dead under the group coordinator and open fetches, for a case that a restart already handles.

The messages of forgotten topics are deleted, since nothing says whose they are. The nodes' catalog caches could often tell,
and recovering topics from them is not built.

## What is left
If old controllers run unnoticed, a journal can use an epoch in both histories, and its logs can't be compared. The era names
the journals that were running at that moment without the returning node, which then copies them afresh. One that went on
earlier, and is not running when the loss is accepted, is not named.

## The rules in 0.4.0

Epochs can't show whether a shorter log is old or of another history. So every node that reports a log stays a replica, even beyond three (`UnverifiedElection`), and the new leader compares each.
One that has diverged halts the journal (`LogDivergence`). The others join the in-sync set, and then those that are too many are dropped (`MoveFinisher`).

Journals that only the lost metadata knew get rows again, for as long as any journal is unverified (`ForgottenJournals`). A node's logs show them, and so does the count of journals that precedes each seal (`JournalCount`),
since a partition reaches an added journal only through a seal in an older one. Such a journal goes on from the longer of two logs, or else waits for an operator.
It also keeps the longer retentions and the revoked logins that it finds in the nodes' catalogs (`CatalogRescue`).
What doesn't fit into it is committed first. Nodes that were away are asked before they are registered, until every journal is verified, and after that if their disks show the lost history.

Restored voters use the quorum's terms again, so each command also names the history that it follows (`quorum.ratis.Provenance`). A voter with
another one sets its files aside and fetches the log afresh. The terms jump at each accepted loss, so that it can't be elected first.

Each node keeps an image of the catalog on its disk (`CatalogCache`), so a restart pulls only the parts that have changed. Tenants and retentions
that have changed since are flushed beside it at once (`CatalogAmendments`).
