# What each release changed
<!-- index: Reviews and checks | the full lists of fixes and changes, of which the changelog keeps the upgrade steps and the headlines -->

[The changelog](../../CHANGELOG.md) has what an operator must do. These are the full lists, as they were written for each release. In 0.3.0, a fix marked † was complete only once the upgrade had been finalised.

## 0.4.0

### Added

- **The [console](../../docs/use/console.md) creates topics and queues, sends messages, gives a client's settings, and shows each quota against its use.** It shows `public.pem` to browsers that use a name which only that has.
- **A tenant can [scrape its own lag and queues](../../docs/use/monitoring.md)** at `/api/metrics`.
- **`quire queue create` and `alter`** make a queue with safe settings, and `quire queue consume --exec` runs a command for each job. `quire queue list` has SQS's queues too.
- **`quire status`, the console and the metrics say [who is busy](../../docs/operate/monitoring.md#who-is-busy):** partitions, and tenants by writes, reads, requests and time throttled. They show quiet partitions' latency apart from hot ones'. In `quire status` that is a second table, after a blank line.
- **[Several nodes can share a machine](../../docs/operate/sizing.md#several-nodes-on-one-machine),** with a systemd unit for that. Controllers now spread over hosts as well as racks.
- **[Amazon SQS's API](../../docs/use/sqs.md) for standard queues,** on the client port, so any language can use queues. It works once the upgrade is finalised. With logins, it also needs `sqs.key` in every node's `security.dir`. `quire tenant access-key` shows a login's key.

### Fixed

**Clients**

- A leader that had been deposed while it served a `read_committed` fetch of a compacted topic could show an aborted message.
- When thousands of tenants read old messages at once, their other requests, and other consumers, no longer wait for those reads.
- kafkajs no longer loses messages in a rolling restart, [with rare exceptions](../../docs/reference/known-issues.md#kafkajs-can-drop-part-of-a-send), and isn't taken for Sarama outside transactions.
- Balancing no longer reorders, stalls or ends clients that Quire doesn't know, such as Platformatic's.
- librdkafka under another `client.software.name`, as in ClickHouse, keeps its order at a change of leader and at a quota, as it does under its own.
- A leader no longer says "not leader" to fetches and look-ups while a partition moves between two of its own journals.
- A batch that is refused for a missing key or a timestamp names the messages to blame, so clients no longer report its others as invalid.
- Settled members of the `consumer` protocol are no longer asked for a heartbeat every 250 ms. The default pace is now Kafka's 5 s.

**Queues**

- A worker that takes one job at a time no longer pays `bytes-out` for the job's whole batch, which could be 64 times as much.
- Balancing no longer gives a locked job to a second worker. A partition with long jobs stays on its node.
- A job that is locked when its node restarts, or when an operator moves its partition, [stays hidden](../../docs/use/queues.md#restarts-and-moves) until its lock would have ended.
- A queue's limit on deliveries drops no job. Without a dead-letter topic, the job is [parked](../../docs/use/queues.md#parked-messages) until `quire queue redrive`, a higher limit or retention.
- A queue without workers counts its delayed jobs as delayed, and those that have fallen due as waiting. It says why it is full, and how many dead letters may await a redrive.
- Dead letters that retention waits for no longer keep full disks full after their first 2 MiB, or when the reserve is gone.
- A move no longer writes a dead letter twice.

**Quotas, logins and the console**

- A new login or password works at once on a node that hasn't heard of it yet. That node used to hang up, which stopped kafkajs.
- Java 3.8 and later keep to `bytes-in` without idempotence too, and kafka-python no longer takes its tenant's whole advance. A producer's throttle time pays only for its own advance, so a busy one no longer silences the others.
- A sign-up through the HTTP API takes a `password`. Before, it succeeded and made no login.
- The console's busiest tenants are counted exactly, and include readers. Warnings no longer count the groups' hidden partitions. A group's lag leaves out partitions where it has no commit, and shows those apart. The next login in a tab doesn't see the last one's topic.
- Removing a login or an ACL, changing a password and adding a denial succeed only once every leader has the change, over Kafka's protocol and HTTP too. If nodes that may still honour the old rights haven't heard within 10 s, the answer is `REQUEST_TIMED_OUT` or 503, and the change is saved.
- A tenant can no longer exceed its quotas on groups while one of their journals has no leader, and its groups no longer count twice in a failover.

**Recovery**

- After lost metadata, a journal with two histories on more than three nodes waits for `quire journal accept-loss`. If the restored controllers had restarted, one history was set aside unasked.
- After lost metadata, a partition with two histories no longer loses one unasked. `quire status` names both, and nothing is served until you run [`quire controller keep-side`](../../docs/runbooks/lost-metadata.md#if-a-partition-has-forked).
- Two disks that were rolled back in place, or three folders that are known to be copies, no longer go on after an outage and reuse offsets.
- A clock that is set back no longer makes a data folder pass for a copy.
- `quire journal accept-loss` names the offsets at which damage may hide a committed transaction, and [sets its messages aside](../../docs/runbooks/journal-waits.md#the-only-copy-is-damaged) first.
- After lost metadata, a journal that had been added since is no longer given up unasked because its nodes are down. It waits for two logs, or for `quire journal accept-loss`. If none of its nodes runs, that takes a finalised cluster.
- Compaction spares an added partition's jobs for a share group that began under 0.2.0 without a queue in partition 0, once no node of 0.3.0 leads any of the topic.
- A restore no longer states a time that rests on the unchecked clocks of 0.2.0.
- What 0.3.0 still got wrong beside 0.2.0, or before its finalisation, can't happen any more. An idle group could skip messages after a loss that 27be2b82 accepted, compaction could take an added partition's jobs, and accepted damage could take the start of a piece.
- A retry across a restore, or after a damaged archive of producers was given up, is no longer stored twice. If nothing can tell it from new messages, it fails.

**Storage and the bucket**

- Deleted messages leave a bucket with versions after a restart, a crash, a refusal or a suspension of versioning too. Versions that earlier releases left behind are erased. `quire tier status` shows "warning" instead of "ok" for a node that has one.
- When the bucket loses part of a journal's map, the new map no longer takes a damaged copy in place of a sound one, which was then deleted. If a listing hid the sound one meanwhile, the copy is mended from it.
- A restored partition whose topic had just become compacted no longer serves messages from beyond its restored end.
- An emptied node no longer copies the last of what its leader is about to evict.
- A cleaning on scarce disks no longer removes a key's value for one that only another journal has, so an accepted loss there leaves the key its older value. A first cleaning that would itself make the disks scarce is no longer given up for ever.

**Nodes and deployment**

- A node is no longer demoted for broken links when all disks are slow.
- A cluster forms where each machine's own name is 127.0.1.1, as on Debian and Ubuntu.
- A node starts before `bucket.credentials` has been written, and exits with 1 instead of 2 while `bucket.key` is missing, so that systemd starts it again.
- `bucket.credentials` may have names in capitals and indented lines. Quotes and no-break spaces are named instead of joining a key.
- The launcher takes `QUIRE_CORES=1.5` and line breaks in `JAVA_OPTS`, and sees a cgroup's CPU limit. Every process looks a name up again after a second, not 30.
- The Kubernetes example has a bucket, and keeps the data files private. The release archive lists its libraries' licences, and has no dead links.
- A compacted partition on scarce or full disks is cleaned [a stretch at a time](../../docs/internals/compaction.md#a-pass), once the upgrade is finalised. `quire topic describe` then shows up to 32 pieces for its cleaned messages.

### Changed

- Once the upgrade is finalised, each uploaded byte is downloaded once instead of twice, soon after its upload. An eviction then only checks that the object is still there and not cut short, so a rebuild no longer waits for downloads.
- With a bucket, `rebuild.grace.seconds` is 180 unless it is given. Set it to 600 to keep the old default.
- Topics that keep three hours or less get objects of their own. Once the upgrade is finalised, older backups no longer hold messages that have expired, so `quire restore --as-of` may lack those. Backups' manifests are compressed.
- Nodes read a small sample of the bucket back all the time, and warn of damage. Many partitions that are read from the bucket at once take turns, without errors.
- `quire bench` greets and behaves as Kafka's Java client does, obeys throttle times, and can search with `--idle-groups`. `benchmarks/service` finds the sustained rate with everything on, and replaces the scripts `cost`, `ceiling` and `tenants`.
- A busy node keeps up to 2 GiB of retired segments to write over, where it kept 896 MiB.
- A busy node with over two cores of its own makes its other threads nicer than its engine, and uses large pages off the heap unless `GLIBC_TUNABLES` is set.
- A busy node no longer works in rounds, or runs its clients on the engine's thread. Writes wait half as long, and a node that loses part of its CPU keeps up. It uses more CPU while it has cores to spare. Its loops rest between turns only while its cores are nearly full, or if it has two or fewer ([`busy.turn.us`](../../docs/reference/configuration.md)).
- A bucket costs far less CPU and causes no collections. Nodes [reach it](../../docs/operate/bucket.md#reaching-it) through BoringSSL, send CRC32C to servers that check it, and upload and rewrite several times as fast.
- Large batches no longer pass through the heap, so a busy node makes about half as much garbage. [Sizing](../../docs/operate/sizing.md#memory) lists what a node takes beside its heap.
- A new topic of over 8 partitions is spread over more nodes, and new partitions avoid a node that pinned ones make hot. `quire status` warns of such a node.
- A node that was slow gets its hot load back within seconds, instead of ten or twenty minutes, and no load moves to a node that is late itself. `quire status` shows each node's [capacity and verdict](../../docs/operate/health.md), and says when a zone is full. A dead node's quiet journals are spread over four nodes.
- In an overload, busy tenants are [held back](../../docs/internals/load-control.md#overload) until quiet ones queue for about 25 ms, and no node loses its share. `quire_held_back_seconds_total` shows when. A flood on a slow disk may now fill those 25 ms.
- Catching up, consumers' backlogs, uploads and rewriting [slow down](../../docs/internals/load-control.md#background-work) while quiet tenants' writes are late, each to a floor. `quire_background_allowed_bytes` shows their rates.
- A node that returns leads nothing while it still copies, however long that takes. Its hot journals come back first, and busy quiet ones one a second.
- `quire upgrade finalize` doesn't wait for a node that has been declared lost.

## 0.3.0

### Lost data

- A message over 4 MiB no longer ends a node's recovery, or has sound files called damaged.
- A segment that is rewritten during a checkpoint no longer leaves a hole in its replica.
- Seeds that return with empty disks rejoin by themselves, and `quire status` offers no loss while their cluster's controllers answer. Nodes whose controllers may still be a quorum don't join others that accepted a loss without them.
- Accepting damage in a journal's only copy gives up just the damaged batches, also near aborts, and among groups' offsets and those of open transactions.† `--all` includes such a journal.
- Accepting lost metadata keeps each journal that was added since, if any one of its nodes is running. Later restores pass over the backups of any that stay forgotten.
- A node notices that its data folder is a copy. Two copies of crashed nodes wait for a journal's third replica, even without `--restored`.†
- A group's offset doesn't expire while a transaction has a new one pending.
- Queues keep jobs that fail, and `quire queue describe` names them. From its fifth delivery a job comes alone. Deleting or resetting a share group no longer loses jobs when it overlaps a join.
- Under a limit on deliveries, a lock that runs out or a worker that leaves kills a job only if that worker had nothing else.† A job can therefore come once more than its limit, or three times more if its workers close properly.
- Retention waits for dead letters, which may then pass full disks and a suspension, and take their tenant to twice its `stored-bytes`.†
- A quota no longer holds up workers' acknowledgements or consumers' heartbeats. That could repeat or kill accepted jobs, and evict members.
- A share group reads from their beginnings just the partitions that were added after its first worker or reset, and compaction spares those.† Such a partition isn't cleaned while 0.2.0 leads its topic's first. Starting its queues needs the leader of the topic's first partition.
- Compaction spares a queue's unfinished jobs, until it has had no worker for a week.† It also keeps the newest 15 minutes of a partition that moves often.
- A restore checks the backups first, and names what would be missing. Run again after its end, it says that it is done. It works for more than a few hundred topics, and chooses backups without any clock.
- A restore doesn't vouch for a topic that was made and deleted between two backups,† or for messages under a prefix that another cluster has taken over. It keeps the keys of a table that was cleaned and moved between two backups.
- A restore and `tier take-over` read compacted topics and groups' offsets back, and name damage. `--accept-missing` goes on without their lost objects. A restore names a topic if the backups don't show whether its size limit or a deletion removed messages.
- Neither a busy compacted topic nor a table's first backup holds up its journal's backups, and tenants are backed up before the first topic.
- A node with another bucket or prefix uploads nothing, and one with another key is named. `tier take-over` refuses while the old cluster runs, and `tier verify` reads the backups too.
- Nothing is evicted until all of it has been read back, and every replica has the bucket.
- MirrorMaker's changes of settings arrive, and [the guide](../../docs/start/moving-from-kafka.md) compares both clusters.
- Writes with `acks=0` are forwarded to a partition's new leader.†

### Wrong answers

- `read_committed` consumers see no open or aborted transaction during a move or after an accepted loss, and what committed across a loss stays visible.†
- Consumers of a large compacted topic don't go backwards, and no deleted key comes back.
- A full link or a shortage of CPU is told from a sick node, so it seldom changes a leader.†
- Java and kafkajs without idempotence keep their order when a partition moves or a node takes its journals back, since the old leader forwards their writes.† Java also keeps it at a clean stop, maintenance and demotion.
- An idempotent retry is recognised though the topic's compression or timestamp type has just changed,† also if it is over five batches old.
- A redrive writes each letter once, to its own topic, whoever runs it, and says how far it got. Its place never expires. Delayed queues neither miss nor repeat a job. Locks last as long as the worker is told.
- A fetch of retained messages is never answered empty, except to kafkajs, and a repeated deletion doesn't say "no such topic" while a leader still serves it.
- Valid batches aren't refused for how far others in their request inflate. Sarama isn't taken for kafkajs, and balancing doesn't reorder it.
- Backups have idempotent producers' latest sequence numbers, so a retry across a restore isn't stored twice.
- A group that has been idle since a loss that 27be2b82 accepted resumes at the first message that took a lost offset.
- A `bytes-in` debt [seldom](../../docs/use/quotas.md) reorders or repeats producers without idempotence, behind a front door too. A write whose producer gave up isn't stored, unless it has `acks=0`, and a stopping node answers the writes that wait.
- A late copy of an EndTxn doesn't end the next transaction. No node refuses a right or a password that has just been given.
- The console shows compacted topics whole, marks aborted messages and resets every partition. Bills keep the hours after an accepted loss, and leave out messages deleted during a cleaning.
- ListOffsets gives the right leader epoch for the start of a partition that was trimmed while it was cleaned.
- A node that is catching up doesn't report messages as lost from the bucket.

### Crashes and security

- No message or group can end a node through a queue, a dead letter or the console, and one tenant can't take the whole console.
- A revoked restricted login stays restricted when it is added again.† Denials of impossible topic names are refused.
- An operator's consumer that shares a pattern with a tenant's doesn't get the tenant's member assigned other tenants' partitions.
- Removing an authority from `ca.pem` closes the links between nodes that rest on it.
- A bug in a callback is logged as "Unexpected failure", and its request is answered or its connection closed.
- All of the console's tabs clear at a log-out. The audit log names topics that are deleted by id, and has refused orders.
- Many producers together keep to `bytes-in`, and large requests get all of it. A crowd of TLS hellos delays logins instead of cutting them off. Consumers take turns at `bytes-out`. A failed node's groups count against quotas while others load them.

### Hangs

- One cut link no longer holds up transactions, new queues or dead letters.† A coordinator's loss aborts its transactions, and a restart doesn't renew their timeouts.
- kafkajs can repeat an aborted transaction, and survives its tenant's limit on connections. A tenant at its quota of groups can commit in a transaction. `find-hanging` works.
- Up to millions of failing jobs keep no new job out.† Dead letters of batches that inflate greatly don't take minutes.
- Deleted groups, and deleted tenants' accounts, don't pile up in memory, and a node that catches up frees its old states. The space of deleted records is freed, and an idle table doesn't stay over `retention.bytes`. Uploads work on slow links, and erasure goes on past a key that can't be deleted.
- Local messages are served, and found by time, in an outage of the bucket.† Reads that wait for it don't hold up their tenant's writes. One partition's missing objects don't make its whole journal's unreadable.†
- A Produce request may have 100 MiB, as in Kafka, or an eighth of the heap. Small writes don't keep a large batch out near a storage quota.
- A compacted topic that has made the disks scarce is cleaned in steps. Messages near 8 MiB don't stop a partition's cleaning,† and neither aborted ones nor `retention.bytes` have it cleaned over and over.
- In a new cluster, a group's first commit isn't refused when a write follows it. A cut-off coordinator doesn't hold up transactions' offset commits. A `consumer` member can join a classic group whose partitions have gone.
- Controllers elect a successor though flushes take over a second, and one that loses its links is replaced sooner. A node with a slow disk gives up its hot journals after 20 s, and disks that all slow down alike demote nobody.
- Consumers for which a node has no fetch session take turns, for up to 5 s each, instead of stalling its writes.
- A node whose read error passes starts again by itself, and one whose heap 0.2.0 overfilled catches up a journal at a time. A catalog of over 256 MiB reaches new nodes.
- Accepting lost metadata, and moving a whole cluster, work after a controller has been replaced, and a move works though one has lost its disk. A moved controller can be restarted, and a cluster can move as it upgrades. A node whose certificate expires hands over, and new clients aren't sent to it.
- The door doesn't lock out a busy address, repeats a failed reload, reads its trust store again, and ends a killed door's HAProxy.
- A follower that has restarted or paused rejoins though producers fill its leader's link. They are slowed meanwhile. A write waits for a move when its journal's disks have only just filled.
- New nodes spend less CPU on warming up, so writes resume sooner after an outage on shared cores. A node starts though its voter's file or cluster version can't be read.
- An idempotent Sarama recovers from a change of leader. A partition that has moved often takes writes after nine accepted losses.† `read_committed` consumers get past a restored batch that was partly deleted.
- Each pattern of a group is matched with its own member's rights. The console takes SHA-512 logins.

## 0.2.0

### Added for tenants

- [Transactions](../../docs/use/transactions.md), in both of Kafka's protocols, with the quota `transactional-ids`. Streams' and Flink's exactly-once modes run.
- [Queues](../../docs/use/queues.md): share groups, with back-off, delayed delivery, dead letters and `quire queue`. Groups' settings can be changed.
- [Compacted topics](../../docs/use/topics.md#compacted-topics), so Kafka Streams with state, Kafka Connect, schema registries and [MirrorMaker 2](../../docs/start/moving-from-kafka.md) run.
- A consumer that sets `client.rack` reads hot partitions [from a follower in its own zone](../../docs/use/clients.md#reading-in-your-own-zone).
- Topics accept [most of Kafka's settings](../../docs/use/topics.md), a replication factor of 1 or 2, and explicit assignments. `max.message.bytes` up to 8 MiB, `compression.type`, `LogAppendTime` and the bounds on timestamps are honoured.
- [Admin tools](../../docs/use/compatibility.md#admin-tools) can describe topics in pages, list reassignments, producers and the resources that have settings, and ask for the offset with the largest timestamp. Groups report their settings, and nodes their `advertised.listeners` and `broker.rack`.
- Each tenant has [its own namespace](../../docs/use/names.md): its clients say `orders` for what operators see as `acme.orders`.
- A tenant [manages its own logins and ACLs](../../docs/use/access.md) with `kafka-configs` and `kafka-acls`, and reads its quotas and the brokers' settings. Existing logins are owners. Replies report authorised operations.
- [A console to work in](../../docs/use/console.md), for tenants too: lists with sizes and lag, messages, resetting groups, redriving dead letters, usage, and why requests were refused.

### Added for operators

- [Old messages go to an S3 bucket](../../docs/operate/bucket.md). The cluster [backs itself up](../../docs/operate/backup.md) there, and `quire restore` builds a new one from that. `quire tier` checks on the bucket.
- [Bills by the hour](../../docs/operate/billing.md) for any period of the last 400 days, as CSV or JSON: `quire tenant usage --from TIME --to TIME --csv`. The command no longer fails while partitions move.
- A cluster can have [10,000,000 partitions](../../docs/operate/sizing.md#very-many-partitions). It takes no new topic once it has 1,500,000.
- Later releases can be [rolled out node by node](../../docs/operate/upgrades.md#upgrading), and back again until `quire upgrade finalize`. `quire upgrade status` shows what each node runs.
- The controllers [look after themselves](../../docs/operate/resizing.md#replacing-a-controller): one that is down for 30 s is replaced, and they spread over the racks. `quire controller set` changes them live, and `--controllers` only lists seeds. Any node may now become one, so open port `P+2` between all nodes, or set `controller.replace.seconds=0`.
- A node that is slow, loses packets, can't read its disk, has a stuck thread or an expired certificate, or is out of the front door's reach is [demoted](../../docs/operate/health.md) within seconds. `quire status` and `quire_node_condition` name its condition.
- `quire door run` runs [the front door](../../docs/operate/front-door.md), and follows nodes as they come and go without dropping clients. `quire door config` prints HAProxy's configuration.
- Metrics of the groups and queues that lag most, and alerts for certificates and zones.
- Partitions [move away from full disks](../../docs/runbooks/full-disk.md), and replicas are evened out within each rack after growth.
- `quire node set` changes rate limits and the log level on running nodes.
- `quire operator add --read-only` makes [a login for Prometheus and the console](../../docs/operate/security.md#read-only-operators) that changes nothing and reads no messages.
- `quire tenant create --client-settings DIR`, and `rotate`, write ready settings for Java and librdkafka.
- `--client-config` takes whatever a Java client does: any trust store, any spelling of `sasl.jaas.config`, and `bootstrap.servers`, over which `--bootstrap` wins.
- Sizes and times take units, such as `10MB`, `1GiB` and `7d`, in settings, quotas, `topic --set` and options. Bare numbers mean what they did.
- `quire node --restored` says that a data folder has come from a backup, so that nothing goes on from it unconfirmed.

### Changed

- A new cluster has 1,021 group shards, and [a coordinator on every node](../../docs/internals/placement.md#the-pool-of-journals) that it has at its first group. One that has groups already keeps its 61 shards, on thirty nodes at most.
- A busy node [works in rounds](../../docs/internals/architecture.md#threads), which takes a sixth to two fifths less CPU and adds about 2 ms to a write. Quiet nodes and lone clients wait no longer. Where CPU is short, hot partitions' writes wait up to 20 ms more at each step.
- A node always uses the G1 collector, unless `JAVA_OPTS` names another, and gives an idle heap back without a full pause.
- `quire bench` gains `--growth` and `--stock-hot`. `bin/compare` pins its nodes and keeps their data in memory.
- A small deleted topic is erased in place, without rewriting the files that it shared. Scrubbing and sorting speed up with the size of the store.
- A request that names another tenant's topic or group among its own is refused for that one alone, as in Kafka.
- A node that has heard no controller for a minute, and reaches under half of all nodes, turns clients away and reports `IN_MINORITY`. That ends a revoked login's use of the small side of a split.
- After an accepted loss, offsets are never used again. An affected partition jumps to an offset of about 10^14 at its next write, and consumers of every client read on past the gap. A moved partition keeps its messages from before a hole.

### Fixed

- Batches of several megabytes, and pauses of the process, hold up quiet tenants' writes and reads of old messages for less time.
- With one of three nodes dead, a clean restart of a second no longer stops all writes. A full disk or a torn write under most controllers needs no operator.
- A leader that is replaced for a slow or full disk no longer refuses writes that its successor then stores, which made producers without idempotence repeat them.
- After a lost answer, idempotent kafkajs's overlapping sends for one partition are each stored once. So is a retry with new timestamps that is compressed, late, or outlives its original.
- A partition that moves to a leader with bad links no longer waits while that leader is handed its journal back again and again.
- A node whose monotonic clock runs fast, or keeps leaping, no longer shortens retention.
- Automatic moves no longer make kafkajs lose or repeat messages, or reorder those of producers without idempotence. A topic that such a producer has written to keeps its partitions on their nodes.
- Journals with two copies in one rack or zone are named by `quire status`, and mended by moving a follower. Replacing a follower no longer refuses writes.
- `consume --until-end` fails if its topic is replaced by another of the same name, and `cluster up --set` if a running node lacks the setting.
- Byte order marks, text around PEM blocks and IPv6 hosts in brackets are understood. A mistake in a file is reported with its line.
- A commit, a join or a topic's creation after a second of silence no longer waits 200 ms, nor is such a commit refused because writes follow it, unless it could undo another connection's change.
- Bills live in the journals. Bytes in are exact through any crash, and are counted before any tenant is created. Retries and an operator's reads aren't billed, and reusing a name erases no bill.
- A new leader waits for the old one to answer librdkafka, so a busy node's handover seldom reorders a producer without idempotence.
- Overload no longer reorders or duplicates the messages of a producer without idempotence, such as librdkafka's default one. A write waits for its request's timeout instead of being refused after 2.3 s, and isn't stored once its client has hung up.
- One fetch no longer spends minutes of a small `bytes-out` quota, and no quota holds a request for over 20 seconds.
- A new tenant no longer gets the topics that already bear its name, such as an operator's, unless you say so.
- A node on ARM, or whose temporary folder is full or `noexec`, no longer carries out an abandoned deletion after a pause, or calls sound Snappy and Zstandard batches invalid. Native libraries come unpacked in `lib/`.
- A controller no longer confirms changes on top of log entries whose flush had failed.
- `controller accept-loss` no longer lets new controllers take over a live cluster that still calls their addresses, and exits 0 only once the controllers have gone on.
- A journal no longer goes on from one disk, which may be an old copy, while a replica that could confirm it is away. It waits for that replica or an operator.
- `tenant import` no longer puts quotes, spaces or a third cell into a password, or makes a tenant of a header. It checks the whole file first, and names the line of a mistake.
- Deleting a tenant no longer interrupts other tenants' groups, which could lower their asynchronous commits.
- Joins and commits on full disks get an error that clients retry. A Java consumer of the newer protocol used to stop for good.
- The members of a group that can't be loaded are told to give up their partitions, so an expelled one stops reading.
- Sarama lists every group after a node's restart. A client that may ignore a refused listing has its connection closed instead.
