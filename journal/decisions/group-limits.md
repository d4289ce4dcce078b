# Limits on consumer groups
<!-- index: Hostile tenants and strangers | quotas, a budget and fair turns for groups, and holding their state once -->

**Problem.** One tenant with default quotas could stop a cluster through its groups. The pattern
`x((a{1000}){1000}){1000}` killed each coordinator in turn. Offsets with 4 KiB of metadata killed nodes, and killed them again
at each restart, since a shard was loaded whatever its size and was held twice. Members cost nothing, and all tenants waited
in one queue for the library's one thread.

## Where the limits go

1. *In front of the library, going by its replies.* The quota on groups used to work this way, by listing them. Rejected on
   reading the library: a classic group writes nothing while it forms, so its members and their metadata show in no record,
   and its timers and its matching of patterns don't say whose they are.
2. *Refuse in the hook that appends,* where sizes are exact. Rejected on reading too: the work has been done by then, and the
   library logs an error for each.
3. *Keep the library's runtime, but give it our thread, timers and background executor.* Chosen. A request becomes a task
   in its tenant's queue. The task looks at the group as the library has it, refuses or lets the library act, and measures the
   group afterwards. It costs one private field, read by reflection.

Reading the library turned up four more ways to grow without a bound, which the accounts now cover. A classic group keeps the
name of every protocol ever offered. A static member that rejoins leaves its old timer running. A classic group's assignment
grows many times over when the group changes to the newer protocol. And a group whose last offset goes with its topic stays in
memory with no record. It also showed that a stale member's join makes the library forget an empty group without deleting its
records, so we answer that request ourselves.

## Holding state once

The copy of every live record, which [compaction](group-log-compaction.md) used, became an index of where each one is.
Loading reads the log twice, and compaction reads what it copies. Copies now fall between other writes, so a record is
copied only if the index still points at it, and the trim waits for the writes that replaced the others.

With the index, a group's size is known before it is loaded. So the node defers single groups and not whole shards, which
would have taken a sixty-first of everybody's groups along. One record deletes a deferred group.

We expected small groups to take less heap too, and they don't: the index costs about what their values did. With 15,300
groups of five offsets on a node, the whole heap held 104 MB after and 102 MB before, other changes included. The node charged
them 38 MB of its 161. The gain is for large values, which are no longer held twice.

## Patterns

Multiplying all of a pattern's counts would need no parser, but refuses an ordinary pattern for a UUID. So `PatternLimits`
follows just enough syntax to overestimate, and a test compares it with the compiler on 300,000 random patterns. A count
after `(?i)` or `\Q\E` repeats what came before those, which is easy to miss.

## Measured

Three secure nodes with default heaps, on a shared machine with a load average of 15 to 50 on 32 cores. A quiet tenant
committed 150 times a second in 30 groups, beside one attacking tenant at a time, for 8 to 10 s each. The table gives the worst
p99 of its commits in one to three runs.

| the attacker | p99, ms |
|---|---|
| none | 14 |
| rewrites 1000 offsets with 4 KiB of metadata, from 12 connections | 60 |
| rewrites 1000 plain offsets, from 30 connections | 55 |
| lists groups, or describes or deletes 9000 absent ones a request | 27 |
| joins members without end, in either protocol | 19 |
| leaves 842 joins waiting, or joins with 1 MB of metadata | 15 |
| changes subscriptions of 500 topics, in groups of 99 members | 36 |
| sends the pattern above, or the costliest that pass, against 1000 long names | 25 |
| deletes a topic that has 89,000 offsets in one shard, again and again | 17 |
| subscribes to absent topics whose names have equal hashes | 22 |
| fetches 4 MB of offsets from 30 connections | 163, and then 18 |

The last was a mistake of ours. Reading takes little of the coordinator's time, so the attacker got 600 MB a second of replies
for requests of a few bytes. The load average was about 70 in that run. Replies now count against the tenant's pace.

With its quota lifted, the tenant of the large offsets was refused at about half of each node's budget. Restarted with heaps of
384 MB, the nodes deferred 21 groups, served the quiet tenant, and deleted a deferred group when asked.

With 30,000 groups on three nodes of 512 MB, and one node killed, the longest commit took 655 ms, against 668 ms before. The
coordinator's thread takes 4 to 13% more CPU for the same commits. In one run of that benchmark, at a load average of 85,
commits fell seconds behind while the earlier release's did not. That is not explained. The benchmark sends many groups' reads
and commits down each connection, where they now wait for each other, and a later run against the code from just before this
change showed no difference (p99 85 ms against 124).

## The rules in 0.4.0

**Memory.** A node estimates the heap that each group takes, and charges it to the group's tenant. An offset counts as about
280 bytes plus twice its metadata. A member counts from the moment that it is given an id. A request that adds nothing is
never refused, so a tenant at its quota can go on committing, and can delete groups. Groups that exceed a quota, as after it
is lowered, are loaded all the same, and their members can rebalance until the tenant has twice its `group-bytes`.

Whatever the quotas are, groups get at most three tenths of a node's heap, and one tenant can grow to half of that. The
last quarter is kept for small tenants and for failovers. The largest tenants are refused first, with
`COORDINATOR_LOAD_IN_PROGRESS`, which clients retry. If a node takes over more than fits, it
[defers the largest groups](../../docs/runbooks/groups-dont-fit.md) and serves the others. If it can't even index a shard, it leaves out that
shard's largest tenants, and logs their names. Their groups there, and listings that would include them, are refused until there is room.

**Time.** Tenants take equal turns on the coordinator's thread, and their members' timeouts run in those turns too. A
large commit is applied in pieces, and a tenant's turn is skipped while 128 KiB of its groups' writes await their commit.
A tenant that has a `bytes-in` quota also gets at most a third of the thread, and its groups may write 4 MiB a second on
each node, or an eighth of that quota if that is more. Eight bytes of replies about its groups count as one written.
Commits and heartbeats wait for their turn however many are ahead, within their tenant's share of the request memory.

A `classic` member's subscription and assignment may be any bytes, and are passed on as they are. The coordinator parses them in full
only when such a member joins a `consumer` group, or its group is upgraded to one. That request is refused if they are malformed, or name
a topic that isn't the caller's. Kafka's tables of their topics are [given a secret hash](../bugs/security/names-that-held-the-coordinator.md), so the time goes by
the number of names, whatever they are: about 0.1 s for the 1 MiB that such a step may read.

A pattern is measured before it is compiled, and a tenant's is matched only against its own topics. Matching runs beside
the coordinator, where tenants take turns on half a core.
