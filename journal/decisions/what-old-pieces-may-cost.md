# What a tenant's old pieces may cost
<!-- index: Moving partitions | turns at trims, bytes that quotas missed, endless returns home, and a cut between two leaders -->

A [review](../experiments/reviewing-partitions-that-move.md) listed ways in which a tenant could use moves to take more than its share. Each now has a test that fails without its remedy.

**Searches for a trim** ran 500 at a time, in the order of their messages. They now wait by tenant, and the maintenance thread gets 32 at a time. A question that is repeated replaces the one that waits, which bounds the queue by the
number of pieces. We considered an answer for each tenant, but thousands of tenants that are due together would then make as many entries.

**Reading ahead** fetched at least 64 KiB for a consumer that took one small batch at a time. To charge it to the quota we would have had to tell used bytes from wasted ones after the reply had gone. Instead a consumer earns
two bytes ahead for each that it is given. So a tenant can still make the nodes move three times its quota, but no more.

**The search for a repeated batch's original** is charged to `bytes-out`. That alone would stop nothing, since such a debt holds up only fetches. So the tenant's writes wait as well, but only for the debt as it stood after the
search. Otherwise a busy consumer could keep its own producers waiting for ever.

**Returns home** were counted from the list of pieces, which a tenant with short retention keeps empty. A count in the route would survive a failover, but has no clock by which to forget. The controller therefore remembers recent returns in memory, and doubles the time between them. A tenant that
heats up whenever it is home now moves at most 14 times in the model's hour. A new controller starts afresh, which no tenant can bring about.

**A cut between two leaders** blocked every trim inside an old piece, and the freeing of its bytes, for as long as it lasted. Any replica could have located the trim. But a follower's clock can be ahead of its journal's, and only the leader can free
anything. So a question to a silent leader also goes to one of its followers, who passes it on. That needed no new message, because these could always come late or twice.

## The rules in 0.4.0

**Sizes** are those of whole partitions in DescribeLogDirs and for the `stored-bytes` quota, and are
reported by the open piece's leader. For the quota, the node that counts names one piece of each partition: the open one, or
in the middle of a move the one that was just sealed. So a move neither counts a partition twice nor hides it. DescribeLogDirs
waits a moment for a partition that is between two pieces. If its move takes longer, the request is refused, so that the client asks again. A bill
counts each piece in the journal where it lies, so no move changes it. A journal's size, on the other hand, is what lies in
that journal, sealed pieces included, and so is the measure by which a nearly full disk chooses whom to refuse.

**Producers** that arrive in a handoff count toward their tenant's share of the journal's table, and keep their ages,
so they [can't push out a smaller neighbour's](../../docs/internals/producers.md). A sealed piece keeps its own rows for a day.
Once its partition has moved again, they are the first to go when the table is full. Rows that a piece has [archived](../../docs/internals/producers.md) stay in its journal, for up to a day after the piece itself.
