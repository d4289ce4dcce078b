# The console acts as its user, and its lists come from a survey
<!-- index: Clients, groups and tenants | Details and changes go through the Kafka port with the user's login. Lists and lag metrics join what each node leads -->

**Problem.** Tenants could see nothing, and nobody could find a lagging group. A second implementation of names, ACLs and quotas would drift from the Kafka port's.

| question | chosen | rejected |
|---|---|---|
| One topic, group or queue | A Kafka client inside the node, with the user's login, in code that the command line shares (`quire.admin`) | Calling the broker directly, which repeats routing and every check |
| Lists with sizes and lag | Each node reports what it leads, in one answer, and the same `Caller` filters the join | A Kafka client, which would ask about 150,000 partitions and 30,000 groups by name |
| Lag metrics | One node runs that survey when scraped, and shows the 20 worst | Series for each partition; or a survey on every node |
| Sessions | A token in a header | Cookies and the browser's own Basic login, which it also sends for other sites |

The survey visits idle partitions, which nothing else periodic does. It runs only while somebody asks, and rests for ten times as long as it took, up to 20 s. Its cost to quiet tenants wasn't measured.

**What acting as the user costs.**
- The node keeps the password while the session lasts.
- The Kafka port sees the node's address. An ACL that names a host would be judged wrongly, so such a login gets only the lists.
- A tenant's batch may inflate to 128 MiB, and Kafka's consumer would open it on the node's heap. So reads are single fetches, and each batch is measured first.

**Found by looking.** A screenshot lacked a refused Metadata request, which is how most clients meet a missing ACL. The test had passed on another case's refusal.

## Speed

`benchmarks/console`, at `3f0002ab`. Four nodes with `-Xmx1g` and the generator shared five cores of a machine with a load of about 50, without TLS, under
`quire bench --rate 2000 --touch-all --groups 30000 --commit-interval 30s`. One run of seven requests each, so these are rough.

| page | median | longest |
|---|--:|--:|
| All topics, by size | 78 ms | 1,785 ms |
| All groups, by lag | 134 ms | 664 ms |
| All tenants | 253 ms | 1,037 ms |
| One tenant's topics | 318 ms | 482 ms |
| Its usage | 80 ms | 401 ms |
| Messages | 177 ms | 370 ms |
| A group | 205 ms | 318 ms |
| A scrape | 111 ms | 989 ms |

## Beside Redpanda Console

By its [documentation](https://docs.redpanda.com/current/console/) and README. It wasn't run.

| | Redpanda Console | Quire |
|---|---|---|
| Brokers; topics with sizes, settings, partitions and consumers | Yes | Yes |
| Groups' offsets, reset by group, topic or partition | Yes | Yes, after a preview |
| Finding messages | By key, time or JavaScript filters | By offset, time or text |
| Encodings | Text, JSON, hex, Avro, Protobuf and more | Text, JSON, hex |
| Editing topics and ACLs; deleting groups | Yes | No |
| Schema Registry and Connect | Yes | No |
| Share groups and redrives; a tenant's usage and refusals | Not in the pages that were read | Yes |
