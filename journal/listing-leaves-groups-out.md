# A listing of groups left groups out

**How it showed.** 48 of 4,500 listings during faults succeeded without some groups, a clean rolling restart among them.

**Cause.** Each node listed the shards that it led, and a client keeps the early answers while shards move. [Looking twice](listing-groups.md),
200 ms apart, covered only requests that arrived that close together, and a node that refuses is asked again much later.

**Fix.** A node can fetch a shard's groups from its coordinator (`ShardListings`, over two new kinds of message), which answers only once its
followers have confirmed it. The Java client merges answers by name, so every node gives it every shard. Each answer is complete or refused, and no clock is involved.

**What can't be done.** librdkafka and kafkajs join the answers end to end, and would show each group thirty times. Fixed shares don't help: a share
whose node is down must go to another, and no node knows which nodes a client is asking, or since when. So for them no rule is free of both timing and
lasting repeats. They get the shards that the node leads, is to get back, or has served in the last minute. A listing that takes longer can still miss
one, and so can one during which a stand-in restarts, or a node that the client doesn't know is elected. That is a known issue.

**Repeats.** After one restart, both librdkafka and kafkajs listed 40 groups as 53. A node can't know whether the new coordinator's answer had a shard that
has left it, so it now refuses librdkafka for that minute if the caller has groups there. An operator's are then refused for most of a rolling restart. A group that moves between two
answers can still show twice. Refusing every client in this way was tried, and would cover kafkajs, which doesn't name itself. But the differential test
then waits out that minute after each restart, and its one run, on starved cores, hardly agreed with Kafka, for reasons that weren't traced.

librdkafka's older call, `rd_kafka_list_groups`, keeps only the outcome of the last answer. A node refuses after 2.5 s, so if a paused one answers later still, that call
overlooks the refusal and leaves groups out. We read this in an old version of its source, and didn't try it.

**Tests.** `GroupListingTest` and `FrontEndCallTest`.

**Cost.** With N nodes, a Java client's listing is N times the work and the bytes, and is refused while any node can't reach a coordinator. Other
clients are refused, or can see a group twice, for a minute after it has moved. A listing no longer waits 200 ms, nor for a woken node's journals to return.
