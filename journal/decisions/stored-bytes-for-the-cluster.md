# A limit on stored bytes for the whole cluster
<!-- index: Clients, groups and tenants | counting a tenant's bytes without visiting idle tenants -->

**Problem.** Each node held a tenant to `stored-bytes` over the partitions that it led. A tenant with 8 MB on each of three
nodes and a limit of 11 MB was refused, for good, as soon as one node stopped, because the other two then led 12 MB each.
The check was in the front end, before the engine could recognise a repeat, so the retry of a committed batch was refused too.

**Options.** Only the last was built.

- *A ledger at the controller*, fed by pings. Each new controller would need a row for every tenant in every journal, 150,000
  at the target, and every active tenant would add to the pings.
- *Totals by topic in each journal's state.* That adds a map update to every batch on every replica, and nodes would still have
  to exchange the totals.
- *The node that admits a write asks.* It counts the replicas that it has in sync, and asks the leaders of the tenant's other
  journals. Nobody keeps anything for another node, so a failover has nothing to rebuild. With three nodes no message is sent.

The next two paragraphs tell how it began. [A node now waits for an allowance](../bugs/billing/racing-writers-overshoot.md).

**When it counts.** At a tenant's first write, after letting in a 64th of the limit divided by the number of nodes, and when a
batch doesn't fit. With 100 GiB and thirty nodes that is once in 53 MiB, so a quiet tenant is counted about once in a node's life.

**Which way it errs.** A journal that doesn't answer counts as empty, and the first write doesn't wait for the count, since that
would put a round trip into every failover. So a tenant can overshoot. In the simulator, writers on six nodes stopped within a
tenth of a 100 KB limit. A refusal is final only on a count that is about a second old; on an older one it is retriable.

**The meaning changed.** The tenant above stores 24 MB, so a limit of 11 MB now refuses it with or without the third node. On
real nodes with a limit of 24.5 MB it wrote before and after the node stopped.

## The rules in 0.4.0

**Stored bytes** are counted by the nodes that take a tenant's writes, from time to time, so a tenant can go over its limit by
a 64th of it. A write waits for a count if it is the tenant's first on its node, or is more than the last count allowed that node. If writers on several nodes
compete for the last of the room, the nodes take turns, large batches first, and a write that has waited two seconds gets a retriable error. A journal that can't be reached counts as empty. So the loss of a
node never refuses a tenant that is within its limit, and the retry of a batch that was stored is acknowledged in any case.
A tenant that makes room can write again after about a second, or up to eleven if it has tens of thousands of partitions.

**Archives** of [forgotten producers](../../docs/internals/producers.md) are not stored bytes. A tenant has 100 GiB for them, shared evenly by its partitions. Those partitions that have outgrown their
share take on only about 2,000 idempotent producers a second between them, which the nodes share evenly. Further ones wait, and so do the tenant's writes behind them in that journal, with a retriable error after two seconds.
