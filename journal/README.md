# Journal

Why Quire is built this way. An entry tells how things stood when it was written; [the manual](../docs/README.md) tells how they stand now.

- [Decisions](#decisions): each problem, the options with their numbers, and the wrong turns. Start here.
- [Experiments](#experiments): measurements, reviews and checks of the promises.
- [Bugs](#bugs): how each was found, its cause and its fix.

`bin/journal-index` generates this list from the entries.

## Decisions

### Clients, groups and tenants

- [admin-requests-and-default-quotas](decisions/admin-requests-and-default-quotas.md): what each of Kafka's remaining admin requests can truthfully say, and how far the default quotas could rise
- [boringssl](decisions/boringssl.md): a faster TLS library, which made logins cheaper and messages hardly at all
- [calls-that-take-effect-once](decisions/calls-that-take-effect-once.md): numbered sends, receives that can be withdrawn under any leader, and room booked on links
- [embedding-the-group-coordinator](decisions/embedding-the-group-coordinator.md): where Kafka's library assumes Kafka's broker
- [fetch-sessions-per-connection](decisions/fetch-sessions-per-connection.md): long polls on 150,000 mostly idle partitions
- [forgotten-producers-are-archived](decisions/forgotten-producers-are-archived.md): a retry was still stored twice if its producer's messages were deleted, or too many to search
- [front-end-memory](decisions/front-end-memory.md): whom the front end pauses when memory runs short
- [group-log-compaction](decisions/group-log-compaction.md): keeping the groups' log short without compacted topics
- [group-shard-count](decisions/group-shard-count.md): 61 shards, not 64
- [group-shards-and-their-journals](decisions/group-shards-and-their-journals.md): 1,021 shards that cost nothing until used, and a group journal for each node that the cluster has at its first group
- [group-time](decisions/group-time.md): groups run on their journal's time, and offsets keep their topic's id in every version
- [hours-of-bills-go-to-a-topic](decisions/hours-of-bills-go-to-a-topic.md): A year of hourly bills fits no heap, so closed hours are archived in an ordinary topic. Stored bytes count where they lie
- [kafkajs-and-lost-nodes](decisions/kafkajs-and-lost-nodes.md): why settings alone don't get kafkajs past a frozen node
- [kafkajs-is-shown-aliases](decisions/kafkajs-is-shown-aliases.md): how a retry is kept from leaving out a partition, with no guess about the connection
- [listing-groups](decisions/listing-groups.md): why a listing missed groups during handovers, why the cure made it wait out every restart, and why nodes now look twice
- [producers-that-start-anywhere](decisions/producers-that-start-anywhere.md): when a producer needn't start at sequence 0
- [queues](decisions/queues.md): Share groups keep their state beside the messages; how locks, limits, delays and late orders work, and the first timings
- [quiet-commits-wait-only-if-they-could-undo](decisions/quiet-commits-wait-only-if-they-could-undo.md): A quiet commit waits only if it could undo something
- [quotas-for-the-whole-cluster](decisions/quotas-for-the-whole-cluster.md): A keeper gives each node a share of a rate and has excess repaid; nodes announce groups as a tenant nears its limit
- [reading-from-followers](decisions/reading-from-followers.md): A follower catches up to a point that its leader has confirmed before it looks, and refers consumers back instead of refusing
- [refusing-a-listing](decisions/refusing-a-listing.md): how a stale node says "I don't know"
- [request-order](decisions/request-order.md): which of a connection's requests may run together
- [self-service-and-who-is-busy](decisions/self-service-and-who-is-busy.md): Tenants help themselves, and operators see who is busy
- [sqs-api](decisions/sqs-api.md): a receive commits "hidden until then", so there are no locks; any node answers, on its client port
- [stored-bytes-for-the-cluster](decisions/stored-bytes-for-the-cluster.md): counting a tenant's bytes without visiting idle tenants
- [tenant-ids](decisions/tenant-ids.md): why a new tenant sees nothing of a deleted one that had its name
- [tenant-isolation](decisions/tenant-isolation.md): keeping tenants apart on every API
- [tenants-namespaces](decisions/tenants-namespaces.md): How each tenant gets a namespace of its own, and what that costs
- [tenants-run-their-own-access](decisions/tenants-run-their-own-access.md): Owners, restricted logins and ACLs, judged on each request by intersecting bit sets
- [the-console-acts-as-its-user](decisions/the-console-acts-as-its-user.md): Details and changes go through the Kafka port with the user's login. Lists and lag metrics join what each node leads
- [the-coordinator-of-transactions](decisions/the-coordinator-of-transactions.md): Requests are judged again after each conditional entry, and pending offsets are ordinary records beside Kafka's library
- [time-for-waits](decisions/time-for-waits.md): idle time is saved by an empty entry, and delays go by the median of the nodes' clocks
- [topic-settings-that-quire-satisfies](decisions/topic-settings-that-quire-satisfies.md): fewer replicas, Kafka's file settings, and rewriting batches without losing their retries
- [turns-in-a-fetch](decisions/turns-in-a-fetch.md): a backlog starved beside a partition with fresh data
- [usage-lives-in-journals](decisions/usage-lives-in-journals.md): Usage lives in the journals
- [waits-with-many-groups](decisions/waits-with-many-groups.md): 30,000 groups before and after the coordinator's rewrite, second by second
- [when-a-node-closes-on-a-client](decisions/when-a-node-closes-on-a-client.md): sending clients away from a node that is adrift
- [where-an-epoch-ends](decisions/where-an-epoch-ends.md): truthful leader epochs without a table of them
- [whose-producers-are-forgotten](decisions/whose-producers-are-forgotten.md): sharing the producer table between tenants

### Commands and deployment

- [no-more-cluster-version-1](decisions/no-more-cluster-version-1.md): Older data opens by a full stop, and no node is registered until the version has risen
- [several-nodes-on-a-machine](decisions/several-nodes-on-a-machine.md): what already kept a machine's nodes apart, three places that didn't, and the loss of a whole machine

### Consumer groups and queues

- [no-timer-saves-a-lock](decisions/no-timer-saves-a-lock.md): a stop saves locks before anything else, and a leader's consent to a change holds until its epoch ends

### Hostile tenants and strangers

- [beside-a-full-quota](decisions/beside-a-full-quota.md): a light reader was charged for others' stalls; two new cases of bin/neighbours
- [bounding-strangers](decisions/bounding-strangers.md): one guard for four ports, and a TLS record that held an event loop for a quarter of a second
- [checking-credentials](decisions/checking-credentials.md): operators fail closed, certificates fail to the old ones
- [group-limits](decisions/group-limits.md): quotas, a budget and fair turns for groups, and holding their state once
- [ids-that-count-no-neighbours](decisions/ids-that-count-no-neighbours.md): topic ids are random, producer ids rise with time, and made-up salts have both shapes
- [messages-of-8-mib](decisions/messages-of-8-mib.md): reads reserve by a topic's highest limit; quiet neighbours' old reads still miss their p99
- [one-admission](decisions/one-admission.md): the three ways in share their memory, quotas and rules for stalls, and one test drives them all
- [screening-requests](decisions/screening-requests.md): counting a request's items, and pricing its keys, before Kafka's parser sees it
- [shares-of-the-front-end](decisions/shares-of-the-front-end.md): one tenant's half-sent requests and unread replies stopped the others

### Moving partitions

- [clients-during-a-move](decisions/clients-during-a-move.md): writes waited 30 ms at a move, but a consumer with other partitions waited 530
- [fragile-writers-keep-their-node](decisions/fragile-writers-keep-their-node.md): Fragile writers keep their node
- [only-known-clients-are-moved](decisions/only-known-clients-are-moved.md): a list of those that cope replaces the list of those that don't; a look-up pins too
- [reading-old-pieces](decisions/reading-old-pieces.md): reading ahead by byte position, and telling a dead replica from a busy one
- [sealing-and-continuing](decisions/sealing-and-continuing.md): pieces' ids, publishing routes, and what a seal freezes
- [the-pool-of-journals](decisions/the-pool-of-journals.md): when journals are made, and how many nodes follow each leader
- [trimming-across-pieces](decisions/trimming-across-pieces.md): retention and the stored-bytes quota for a partition that lies in several journals
- [what-old-pieces-may-cost](decisions/what-old-pieces-may-cost.md): turns at trims, bytes that quotas missed, endless returns home, and a cut between two leaders
- [when-partitions-move](decisions/when-partitions-move.md): measuring heat, choosing journals, slow nodes, and new homes after growth
- [whose-lateness-is-it](decisions/whose-lateness-is-it.md): telling a slow node from one that a tenant has filled

### Recovery

- [an-offset-is-never-used-twice](decisions/an-offset-is-never-used-twice.md): After an accepted loss a partition jumps to a floor from the clock, at its first write
- [an-operator-says-what-no-node-can-tell](decisions/an-operator-says-what-no-node-can-tell.md): An operator says what no node can tell
- [auditing-pieces-after-a-loss](decisions/auditing-pieces-after-a-loss.md): one repair loop for lost pieces and lost routes
- [given-up-replicas-are-set-aside](decisions/given-up-replicas-are-set-aside.md): A replica that an accepted loss gives up is set aside
- [old-disks-wait](decisions/old-disks-wait.md): Two old disks wait for the third replica

### Recovery from a loss

- [an-outage-waits-for-every-member](decisions/an-outage-waits-for-every-member.md): no timer says that a disk is current; `quire node lost` and `quire node trust-copies` end the waits

### Replication and failover

- [an-entry-that-throws](decisions/an-entry-that-throws.md): it stops its journal, and not its nodes
- [balancing-leaders](decisions/balancing-leaders.md): why the first balancer never settled, and why journals have homes
- [balancing-replicas](decisions/balancing-replicas.md): swapping replicas by load, and relieving stragglers
- [catch-up-by-partition](decisions/catch-up-by-partition.md): a replica that is far behind copies partitions, not the journal
- [journal-time](decisions/journal-time.md): retention runs on elapsed time, with no wall clock
- [overload-pushes-back](decisions/overload-pushes-back.md): Overload pushes back instead of refusing
- [who-changes-the-in-sync-set](decisions/who-changes-the-in-sync-set.md): only leaders shrink it, and only a pair of disks is believed
- [writes-outlive-their-leader](decisions/writes-outlive-their-leader.md): a leader that is replaced while connected asks its successor which writes were kept, instead of refusing them all

### Replication and health

- [a-gentle-return](decisions/a-gentle-return.md): what a bad second consists of, a floor that outruns all of a node's journals, and which loops stay
- [a-stop-in-turns](decisions/a-stop-in-turns.md): a stopping node's tenants all logged in at once; spreading its journals over 2 s gave locked jobs away, was undone, and is back with a time that follows its connections
- [one-budget-for-background-work](decisions/one-budget-for-background-work.md): catching up, backlogs and uploads give way to one fixed aim, and each has a floor

### Restarts

- [a-door-that-follows-the-cluster](decisions/a-door-that-follows-the-cluster.md): former HAProxy workers keep their clients, and a keeper resets them when a node fails
- [catalog-cache](decisions/catalog-cache.md): a restart shouldn't pull the whole catalog
- [clients-that-come-early](decisions/clients-that-come-early.md): most of a stall was clients backing off
- [commits-of-a-restart](decisions/commits-of-a-restart.md): which requests can wait to share a commit
- [recovery-in-a-cold-jvm](decisions/recovery-in-a-cold-jvm.md): opening the store sooner after a crash
- [start-up-class-archive](decisions/start-up-class-archive.md): loading classes from an archive
- [timing-a-failover](decisions/timing-a-failover.md): a metric that includes detection, when idle nodes say nothing

### Storage

- [a-restore-is-an-accepted-loss](decisions/a-restore-is-an-accepted-loss.md): each journal loads its own manifest, and the audit finds the routes
- [a-restore-proves-what-it-vouches-for](decisions/a-restore-proves-what-it-vouches-for.md): objects must cover each piece, and pieces each partition; whatever can't be shown is named
- [aborts-without-an-annex](decisions/aborts-without-an-annex.md): a partition lists its newest and longest aborts, and scans for the rest; no annex, and no stored fence
- [cheap-uploads](decisions/cheap-uploads.md): one checksum that a trial shows the server to check, large writes, and the SDK's signer without its client
- [compaction](decisions/compaction.md): compaction writes a copy through the journal, and lists it as a piece with a negative number
- [erasing-deleted-topics](decisions/erasing-deleted-topics.md): a deadline for a deleted topic's messages to leave the disks
- [expired-objects-and-backups](decisions/expired-objects-and-backups.md): a class for three hours, and only the latest backup holds what has expired
- [finding-dead-bytes](decisions/finding-dead-bytes.md): knowing how live a file is without scanning partitions
- [index-runs-or-rocksdb](decisions/index-runs-or-rocksdb.md): why the index is our own
- [listing-a-journal-for-its-backup](decisions/listing-a-journal-for-its-backup.md): a few pieces at a time, and again those that change, so the manifest is still of one position
- [millions-of-partitions](decisions/millions-of-partitions.md): What stopped a node for seconds at millions of partitions: whole checkpoints, starting, and passes that all journals make at once
- [objects-in-the-bucket](decisions/objects-in-the-bucket.md): one row type for directories, block tables and the map, and checksums that cover the place
- [objects-off-the-heap](decisions/objects-off-the-heap.md): pooled buffers from the log to the socket and back, BoringSSL and CRC32C, and passes that read ahead
- [one-log-per-node](decisions/one-log-per-node.md): one flush for all of a node's journals
- [one-place-for-a-cluster](decisions/one-place-for-a-cluster.md): one flag in the metadata, and a mark of each run in the bucket
- [opening-earlier-releases-data](decisions/opening-earlier-releases-data.md): Old states and entries are converted as they are read, and one new checkpoint ends the upgrade
- [pacing-backlog-reads](decisions/pacing-backlog-reads.md): slowing consumers' backlogs by what producers feel
- [padded-flushes](decisions/padded-flushes.md): growing, padding or reusing files, and direct I/O
- [periods-that-outlast-a-leader](decisions/periods-that-outlast-a-leader.md): every periodic duty, and what a change of leader or a restart does to it
- [proving-an-upload-once](decisions/proving-an-upload-once.md): one whole read soon after the upload, a committed mark, and one small GET at the eviction
- [reading-from-the-bucket](decisions/reading-from-the-bucket.md): reads run apart from their fetches, and caches hold decoded nodes in the heap
- [restoring-from-backups-of-different-moments](decisions/restoring-from-backups-of-different-moments.md): backups wait for the copies that they name, each states how complete it is, and an operator takes over the old prefix
- [reusing-segments](decisions/reusing-segments.md): what even traffic really cost, and reuse and direct I/O in thirty nodes
- [sampling-and-crowds-in-the-bucket](decisions/sampling-and-crowds-in-the-bucket.md): four random blocks every ten minutes, deflated manifests, and first records before read-ahead
- [sharing-the-last-of-a-disk](decisions/sharing-the-last-of-a-disk.md): who is refused first as the disks fill
- [state-machines-on-a-journal](decisions/state-machines-on-a-journal.md): A feature brings its own kinds of entry and a numbered section, and producers prove it
- [the-buckets-last-costs](decisions/the-buckets-last-costs.md): one GET for a proof and a derived checksum; the rest is near the floor of TLS and the kernel
- [the-pace-of-checkpoints](decisions/the-pace-of-checkpoints.md): a third as many checkpoints saved no CPU and lengthened a restart, so the pace stays
- [upkeep-of-a-large-store](decisions/upkeep-of-a-large-store.md): erasing in place, and scrubbing and sorting at rates that follow the store
- [uploading-and-evicting](decisions/uploading-and-evicting.md): one local start for all replicas, a map without overlaps, and a queue of retired objects inside the map

### Testing and measuring

- [a-hot-set-that-moves](decisions/a-hot-set-that-moves.md): which tenants need clients of their own, so that the generator adds no delay
- [a-random-stream-for-each-part](decisions/a-random-stream-for-each-part.md): A random stream for each part of the simulator
- [a-repeatable-search](decisions/a-repeatable-search.md): small steps, pinned nodes, data in memory and one generator
- [all-features-on-the-same-partitions](decisions/all-features-on-the-same-partitions.md): one fault campaign has transactions, a table, a queue and large messages share four moving partitions
- [differential-test](decisions/differential-test.md): the same random requests to Apache Kafka and to Quire, and how it was blind at first
- [fault-test](decisions/fault-test.md): what it is made of, and how we know that it can fail
- [load-generator](decisions/load-generator.md): a generator that can't flatter either broker
- [moves-in-the-simulator](decisions/moves-in-the-simulator.md): aiming faults at a move's steps, counting what was reached, and two bugs
- [schedules-with-extras](decisions/schedules-with-extras.md): seeds from 10,000,001 on have large messages, all features at once, version 1, and checks after a loss
- [tests-side-by-side](decisions/tests-side-by-side.md): why bin/test has a runner of its own, and what a job is given
- [the-benchmark-behaves-as-javas-client](decisions/the-benchmark-behaves-as-javas-client.md): so that its batches take the path that most tenants' do; BoringSSL makes it 7% cheaper
- [the-simulator-runs-the-front-end](decisions/the-simulator-runs-the-front-end.md): Produce and Fetch meet a real engine in simulated time
- [what-no-node-can-fix](decisions/what-no-node-can-fix.md): the known issues that stay, each with the two histories that a node can't tell apart, or the promise that a fix would break

### The controller

- [admin-receipts](decisions/admin-receipts.md): admin requests that arrive twice
- [bounding-admin-work](decisions/bounding-admin-work.md): one small request could depose every controller in turn
- [changing-the-controllers](decisions/changing-the-controllers.md): rosters, tickets and vouchers; full disks and torn writes under a voter
- [controller-transport](decisions/controller-transport.md): Ratis over plain sockets, and how a lost leader is noticed
- [controller-vote-gate](decisions/controller-vote-gate.md): a controller may not trust its own disk
- [floors-go-to-replicas](decisions/floors-go-to-replicas.md): Why nodes' copies of the metadata may differ in their floors, and how the catalog left the controller's thread
- [metadata-that-goes-back](decisions/metadata-that-goes-back.md): noticing it, and never using an id twice even when nobody does
- [no-sound-node-is-cut](decisions/no-sound-node-is-cut.md): half a node's CPU costs 10 to 19 bad seconds of 60 instead of 54; what each of the balancer's loops gains
- [one-capacity-for-each-node](decisions/one-capacity-for-each-node.md): a late node's share is halved and given back by trial, in place of steps that lasted twenty minutes
- [one-judgement-of-health](decisions/one-judgement-of-health.md): nodes measure, one table compares them, and the verdict is in the node's row
- [reusing-a-topic-name](decisions/reusing-a-topic-name.md): when a deleted topic's name may be given out again
- [two-nodes-with-one-id](decisions/two-nodes-with-one-id.md): the running node is asked, since only it can prove that it lives

### The shape of the code

- [bugs-in-callbacks](decisions/bugs-in-callbacks.md): every future in a node reports what its callbacks throw, and a test that meets such a report fails
- [formats-that-can-evolve](decisions/formats-that-can-evolve.md): structures that grow at the end, measured against protobuf
- [one-interface-for-batches-without-sequences](decisions/one-interface-for-batches-without-sequences.md): forwarding, the retry gate and advances stay, in a package that an idempotent batch never enters
- [reading-what-people-write](decisions/reading-what-people-write.md): One module reads what people write
- [renames](decisions/renames.md): the old and new names of classes and packages
- [seams-on-the-node](decisions/seams-on-the-node.md): services, journal parts, one table of calls, one read barrier
- [untangling-storage](decisions/untangling-storage.md): which way the log and the index depend on each other, and what replaced the shared parts
- [untangling-the-broker](decisions/untangling-the-broker.md): what replaced the shared context, and how equal traces showed that behaviour stayed

### Threads and CPU

- [a-loop-for-hot-links](decisions/a-loop-for-hot-links.md): hot connections leave the engine's thread when it is full; hot entries gather when CPU is short
- [a-run-of-tls-records-at-once](decisions/a-run-of-tls-records-at-once.md): after a login, records are decrypted where they were read and encrypted from where they lie
- [a-simpler-pacer](decisions/a-simpler-pacer.md): what each of the links' loops gains, why a window of bytes in flight lost, and a pacer with half the constants
- [a-starved-engine-goes-first](decisions/a-starved-engine-goes-first.md): slow acknowledgements, not late moves, stalled the campaign with a bucket
- [a-thread-for-every-loop](decisions/a-thread-for-every-loop.md): rounds and guest loops are gone; hot loops also encode; crowded nodes take a fixed rest
- [a-window-that-sizes-itself](decisions/a-window-that-sizes-itself.md): how much one tenant may have uncommitted
- [backlogs-and-the-event-loop](decisions/backlogs-and-the-event-loop.md): why a replay delayed its neighbours
- [buffers-that-stay-in-the-cache](decisions/buffers-that-stay-in-the-cache.md): a small request is about 300 misses of the cache; scratch buffers save the client loops only about 3%
- [cheaper-background-work](decisions/cheaper-background-work.md): searches of the index, shared confirmations, shorter checkpoints and fewer surveys
- [event-loops-per-node](decisions/event-loops-per-node.md): how many event loops serve clients
- [fewer-wake-ups](decisions/fewer-wake-ups.md): resting between turns when the machine is short of CPU
- [giving-memory-back](decisions/giving-memory-back.md): shrinking the heap of an idle node
- [holding-hot-tenants-back](decisions/holding-hot-tenants-back.md): one window size follows the fixed aim; in a surge quiet writes wait for a core, so only a window of a batch or two helps
- [less-inlining](decisions/less-inlining.md): so that a new node spends its CPU on clients, not on compiling
- [one-engine-thread](decisions/one-engine-thread.md): one thread for all of a node's journals
- [one-meaning-of-late](decisions/one-meaning-of-late.md): tenants give way only to most commits, a delay that isn't theirs is set aside, and each loop was switched off by itself
- [pacing-bulk-bytes](decisions/pacing-bulk-bytes.md): keeping hot journals out of the queue on a full link
- [resting-when-the-cores-are-full](decisions/resting-when-the-cores-are-full.md): a node's loops rest for up to 1 ms once it uses over 60% of its cores; no fixed rest suits both loads
- [shortening-the-tail](decisions/shortening-the-tail.md): long turns were traced to checkpoints, shedding and the kernel's scheduler; each is now spread out or asked to wait
- [starved-nodes-and-rounds](decisions/starved-nodes-and-rounds.md): a node measures its wait for a core outside rounds too; profiles of thirty nodes, single messages and bulk
- [threads-on-a-crowded-machine](decisions/threads-on-a-crowded-machine.md): a node with one shared core or less rests for 4 ms, and its threads don't interrupt each other
- [what-binds-the-engine](decisions/what-binds-the-engine.md): seven cores lead 310,000 messages a second; the engine pays by the batch, in cache misses, and several nodes gain more than several engines could
- [what-the-slowest-writes-wait-for](decisions/what-the-slowest-writes-wait-for.md): first G1's marking cycles, and then a core for the engine; G1 stays, and other threads become nicer
- [who-owns-a-batch](decisions/who-owns-a-batch.md): large batches stay off the heap, in memory that its owner can take back; half the garbage, and 2% of the CPU
- [working-in-rounds](decisions/working-in-rounds.md): a busy node flushes once in 0.9 ms, and whole client loops move onto the engine's thread while it has time

## Experiments

### Clients, groups and tenants

- [queues-transactions-and-groups-timed](experiments/queues-transactions-and-groups-timed.md): every timed run, a producer stuck at ten transactions a second, and a generator that measured its own queue

### Measurements

- [a-quiet-tenant-beside-each-attack](experiments/a-quiet-tenant-beside-each-attack.md): three of our own safeguards made the quiet tenant wait
- [a-restart-at-peak-load](experiments/a-restart-at-peak-load.md): four reasons why a returning node stalled hot partitions
- [baseline](experiments/baseline.md): the commit that later work is measured against
- [choosing-a-collector](experiments/choosing-a-collector.md): ZGC, Shenandoah and deeper inlining were tried; an idle heap shrinks concurrently
- [cost-of-security](experiments/cost-of-security.md): what TLS and logins cost
- [cost-of-the-safeguards](experiments/cost-of-the-safeguards.md): the standard workload's CPU before and after
- [cost-with-a-shorter-tail](experiments/cost-with-a-shorter-tail.md): three pairs of runs against 27be2b82, one search each on thirty nodes, and neighbours
- [each-pacing-loop-on-and-off](experiments/each-pacing-loop-on-and-off.md): rounds and guest loops earn their place; the backlog's pace showed no gain; no request stands out against 27be2b82
- [failover-with-the-pool](experiments/failover-with-the-pool.md): a benchmark that waited for empty journals, and stalls before and after partitions could move
- [faults-at-peak-on-own-cores](experiments/faults-at-peak-on-own-cores.md): restarts, sick nodes, a lost zone, a surge and a long return at 65% of the sustained rate, and what binds each
- [figures-for-moving-partitions](experiments/figures-for-moving-partitions.md): balance, delay at the target and a full link, with the runs that missed
- [figures-for-the-bucket](experiments/figures-for-the-bucket.md): uploads, rebuilds, reads and a soak on real nodes, and the counts of a simulated week
- [figures-of-earlier-releases](experiments/figures-of-earlier-releases.md): what the results page said of 0.3.0 and older builds: rivals, failover, a million partitions, transactions, queues and racks
- [flat-throughput-measured-again](experiments/flat-throughput-measured-again.md): 150,000 partitions gave 0.83 to 1.02 of the rate with 1,000, in single runs; thirty crowded nodes mostly measure their warm-up and the scheduler
- [idle-tenants](experiments/idle-tenants.md): commits that change nothing, empty polls, and the tick of an idle journal
- [journals-per-node](experiments/journals-per-node.md): leading 3, 10 or 30
- [many-groups-producers-and-monitors](experiments/many-groups-producers-and-monitors.md): 30,000 committing groups through kills, millions of passing producers, and a monitor of every partition
- [neighbours-on-eighteen-cores](experiments/neighbours-on-eighteen-cores.md): all 32 cases pass on cores of their own, after two faults of the harness were mended; three miss on shared ones
- [neighbours-on-six-cores](experiments/neighbours-on-six-cores.md): no error and no change of leader in any case, but many delays miss their limits on crowded cores, as some of 0.3.0's do
- [recorded-check-of-the-bucket-queues-and-compaction](experiments/recorded-check-of-the-bucket-queues-and-compaction.md): the new features under faults in one cluster, judged from outside: what held, what broke, and what wasn't tested
- [runs-for-rates](experiments/runs-for-rates.md): each run behind the published rates, on one machine and on thirty
- [runs-for-restarts](experiments/runs-for-restarts.md): each run behind the published stalls: kills, pauses, cuts, rolling restarts and resizing
- [runs-for-storage](experiments/runs-for-storage.md): disk use, recovery, backlogs, rebuilds and full disks, with every run
- [speed-work-after-0.2.0](experiments/speed-work-after-0.2.0.md): it failed its tests, so only its fixes are in the product; the rest is a patch
- [stalls-of-a-restart](experiments/stalls-of-a-restart.md): where the time goes in a failover and a handover
- [stalls-of-cold-starved-nodes](experiments/stalls-of-cold-starved-nodes.md): the fixes since 9ae158a8 left the margin of the straggler's campaign as it was, and it is thin
- [the-last-runs-of-0.4.0](experiments/the-last-runs-of-0.4.0.md): every run behind the release's results: rivals, thirty nodes, faults at peak and the sustained rate
- [the-release-beside-its-rivals](experiments/the-release-beside-its-rivals.md): every run behind the README's table, and the distance from the first working version
- [the-runs-of-0.5.0](experiments/the-runs-of-0.5.0.md): what its fixes cost, flat throughput in three pairs, and every run behind its results
- [the-sustained-rate-with-everything-on](experiments/the-sustained-rate-with-everything-on.md): 0.3.0 sustains about 35,000 messages a second on a node of four cores, the new data path 148,000, and a later build 173,000
- [the-whole-service-on-thirty-machines](experiments/the-whole-service-on-thirty-machines.md): the target rate with TLS, logins and every tenant on its own connections, beside the relay
- [thirty-machines-through-a-roll-and-a-lost-zone](experiments/thirty-machines-through-a-roll-and-a-lost-zone.md): the whole service with a group for each tenant, calm and through faults, after load control was reworked
- [thirty-machines](experiments/thirty-machines.md): the target rate on separate machines, and what stops it
- [what-a-bucket-costs](experiments/what-a-bucket-costs.md): CPU, quiet delays and the ceiling with and without a bucket, and two ways of giving uploads less of the cores
- [what-parsing-and-names-cost](experiments/what-parsing-and-names-cost.md): direct codecs weren't built; short names take far under 3% of the CPU
- [what-the-fixes-cost-together](experiments/what-the-fixes-cost-together.md): throughput before and after, at both sizes
- [what-the-fixes-since-0.2.0-cost](experiments/what-the-fixes-since-0.2.0-cost.md): about the same CPU without a bucket, but 8 to 52% more on new nodes that share their cores
- [what-the-seams-cost](experiments/what-the-seams-cost.md): about 1% of the CPU for each message
- [where-a-full-nodes-time-goes](experiments/where-a-full-nodes-time-goes.md): four cores with everything on: each thread beside its floor, and why the client loops can't be made much cheaper
- [where-a-stock-clients-wait-goes](experiments/where-a-stock-clients-wait-goes.md): a Java client's wait for a new leader is mostly its login, behind hundreds of others, and then its own naps of 100 ms
- [where-the-time-goes-in-a-backlog](experiments/where-the-time-goes-in-a-backlog.md): three nodes that are 20 s behind are bound by CPU, quiet writes wait mostly in the client loops, and uploads take the rest
- [where-the-time-goes-on-separate-machines](experiments/where-the-time-goes-on-separate-machines.md): six and thirty nodes at their true share, before and after the new data path, beside the relay

### Other entries

- [cost-with-rounds](experiments/cost-with-rounds.md): CPU and delays with commit rounds, in three alternated runs

### Replication and health

- [operations-on-thirty-nodes](experiments/operations-on-thirty-nodes.md): what clients see through the front door, at half the sustained rate

### Reviews and checks

- [checking-replaced-tests](experiments/checking-replaced-tests.md): which rewritten tests had become looser, what was restored, and two failures explained
- [counting-load-controls-constants](experiments/counting-load-controls-constants.md): from 204 named constants to 179, and from 92 times to 79, by one script
- [earlier-bugs-through-sqs](experiments/earlier-bugs-through-sqs.md): 204 fixed bugs were tried on the newer ways in, and 21 showed a fault there
- [failures-without-a-proven-cause](experiments/failures-without-a-proven-cause.md): what can still be said of twelve old ones
- [faults-that-were-missing](experiments/faults-that-were-missing.md): why `bin/faults` missed six bugs, and what it has gained
- [four-admitted-faults-looked-at-again](experiments/four-admitted-faults-looked-at-again.md): uncharged reads and rewrites, reverted settings, bills during moves, and the console's redrive
- [fuzzing](experiments/fuzzing.md): those that Jazzer found
- [hostile-tenant-review](experiments/hostile-tenant-review.md): small, valid requests that cost a node far more than they were charged
- [independent-review](experiments/independent-review.md): the promises against the checker, power cuts on separate machines, and the counts
- [moves-under-transactions](experiments/moves-under-transactions.md): no reader got an uncommitted message, or missed a committed one
- [recorded-check-of-everything-together](experiments/recorded-check-of-everything-together.md): No loss or wrong answer in 118 faults; the door's memory grew, and healthy disks were called damaged
- [recorded-check-of-transactions-bills-and-zones](experiments/recorded-check-of-transactions-bills-and-zones.md): No loss in 133 faults; a split holds transactions open, and faults let groups past their quota
- [review-of-billing-quiet-commits-and-topic-settings](experiments/review-of-billing-quiet-commits-and-topic-settings.md): rewritten batches hid their retries; a deleted tenant paid for later reads
- [review-of-controllers-tiering-and-changed-tests](experiments/review-of-controllers-tiering-and-changed-tests.md): One early expiry after an upgrade, two holes in the simulator's checker, and two weaker tests
- [review-of-groups](experiments/review-of-groups.md): groups, admin calls and tenants against their promises, on real nodes under faults
- [review-of-loosened-checks](experiments/review-of-loosened-checks.md): which are strict again, and why the others can't be
- [review-of-overload-and-fragile-writers](experiments/review-of-overload-and-fragile-writers.md): a leader whose flush is over 1.2 s late resigns, and plain producers then repeat messages; the rest held
- [review-of-tenants-access](experiments/review-of-tenants-access.md): A review of tenants' access
- [review-of-tests-changed-since-0.2.0](experiments/review-of-tests-changed-since-0.2.0.md): which checks became weaker, which were restored, and which only look changed
- [review-of-tests-changed-since-0.3.0](experiments/review-of-tests-changed-since-0.3.0.md): which checks became weaker after the release, and whether the two replaced fault cases are as strict
- [review-of-tests-changed-since-0.4.0](experiments/review-of-tests-changed-since-0.4.0.md): two checks were tightened, three planted bugs remade, and five of Quire's defects filed as its own
- [review-of-tests-changed-since-9ae158a8](experiments/review-of-tests-changed-since-9ae158a8.md): which checks became weaker, and what 0.2.0 could misread
- [review-of-tests-changed-with-load-control](experiments/review-of-tests-changed-with-load-control.md): a deleted test restored with its rule, a simulated stop that no longer restarted, and entries that were sent fifteen times
- [review-of-tests-changed-with-overload-and-returns](experiments/review-of-tests-changed-with-overload-and-returns.md): 757674b8 to 814cf475, by somebody who wrote none of them: two cases of the window lost their cold start, and a recorder's limit grew more than it had to
- [review-of-tests-changed-with-the-new-data-path](experiments/review-of-tests-changed-with-the-new-data-path.md): 95fbbe20 to c8e3a86f, by somebody who wrote none of them: two limits had been raised without a reason
- [review-of-the-last-tests-changed-before-0.3.0](experiments/review-of-the-last-tests-changed-before-0.3.0.md): which checks became weaker in the last 151 commits of the release
- [review-of-the-last-tests-changed-before-0.4.0](experiments/review-of-the-last-tests-changed-before-0.4.0.md): the commits that three earlier reviews left out, and those after them; the known bugs' scripts and a recorded upgrade, run again
- [review-of-transactions-the-console-and-changed-tests](experiments/review-of-transactions-the-console-and-changed-tests.md): Compaction could never finish behind slow searches for aborts; one difference from Kafka; four weaker tests
- [reviewing-partitions-that-move](experiments/reviewing-partitions-that-move.md): a dropped replica could have a whole piece trimmed, six lesser defects, and what was found sound
- [reviewing-recovery](experiments/reviewing-recovery.md): lost metadata by the runbook, stale logs that won, and tests that had been loosened
- [simulator-findings](experiments/simulator-findings.md): those that the simulator found
- [stalls-with-two-replicas-or-little-cpu](experiments/stalls-with-two-replicas-or-little-cpu.md): two old reports of long stalls, made again on one machine
- [tests-that-changed](experiments/tests-that-changed.md): which tests the fixes made looser, which had to be, and what was restored
- [the-bugs-of-0.4.0](experiments/the-bugs-of-0.4.0.md): fixed, tried and failed, or not reached, with how many each group of independent tests found
- [the-numbered-promises](experiments/the-numbered-promises.md): the numbered list (P1, P2, …) that the recorded checks cite
- [the-promises-checked-again](experiments/the-promises-checked-again.md): which held after the fixes, which broke, and which nobody checked
- [the-promises-checked-as-a-service](experiments/the-promises-checked-as-a-service.md): recorded runs under faults, each promise's verdict, and what nobody checked
- [trying-to-use-an-offset-twice](experiments/trying-to-use-an-offset-twice.md): A review of the jump after an accepted loss: one loss found and fixed, two runs under load, and the tests that changed
- [twenty-five-thousand-schedules](experiments/twenty-five-thousand-schedules.md): Seven failed: five by the checker's mistake, one without a quorum, and one that is open
- [twenty-thousand-added-schedules](experiments/twenty-thousand-added-schedules.md): 12 of 17,600 failed
- [what-each-release-changed](experiments/what-each-release-changed.md): the full lists of fixes and changes, of which the changelog keeps the upgrade steps and the headlines
- [what-grows-under-churn](experiments/what-grows-under-churn.md): two leaks, several caches that fill slowly, and the bills of deleted tenants

## Bugs

### Bills and quotas

- [a-bill-for-a-misspelt-name](bugs/billing/a-bill-for-a-misspelt-name.md): `tenant usage` gave zeros for any name
- [a-copy-is-billed-at-its-old-size](bugs/billing/a-copy-is-billed-at-its-old-size.md): a trim that overtook a cleaning left two counts of a copy's bytes
- [a-deleted-tenants-last-bill](bugs/billing/a-deleted-tenants-last-bill.md): a restart erased the usage of deleted tenants
- [a-deleted-topics-offsets-count-a-moment-longer](bugs/billing/a-deleted-topics-offsets-count-a-moment-longer.md): a commit just after a deletion was refused for good for `group-bytes`
- [a-departed-shard-counts-a-moment-longer](bugs/billing/a-departed-shard-counts-a-moment-longer.md): groups that had gone to another node still counted against their tenant
- [a-limit-lowered-during-a-count](bugs/billing/a-limit-lowered-during-a-count.md): a node kept its slice of the old limit
- [a-lower-rate-makes-a-debt](bugs/billing/a-lower-rate-makes-a-debt.md): traffic within the old quota was paid off at the new one
- [a-restore-erases-new-tenants-bills](bugs/billing/a-restore-erases-new-tenants-bills.md): tenants that were newer than the controllers' backup lost their bills; still open if a name changed hands
- [a-second-former-leader-was-not-counted](bugs/billing/a-second-former-leader-was-not-counted.md): found by a seed as a cluster left version 2
- [a-stale-node-bills-the-last-owner](bugs/billing/a-stale-node-bills-the-last-owner.md): a cut-off node added a deleted tenant's usage to its successor's bill
- [a-straggler-erases-a-last-bill](bugs/billing/a-straggler-erases-a-last-bill.md): deleting or suspending a deleted tenant's name erased its bill
- [bills-after-a-loss-or-during-a-restore](bugs/billing/bills-after-a-loss-or-during-a-restore.md): usage after an accepted loss vanished, and an unfinished restore gave empty bills
- [consumers-starved-at-bytes-out](bugs/billing/consumers-starved-at-bytes-out.md): turns went by luck, and a light consumer could lose every one
- [deleted-tenants-totals-expire](bugs/billing/deleted-tenants-totals-expire.md): they now expire with the archive's hours; the name's row in the catalog stays
- [each-run-counts-usage-apart](bugs/billing/each-run-counts-usage-apart.md): each start while a node was away left a share of usage for good
- [final-refusals-from-stale-state](bugs/billing/final-refusals-from-stale-state.md): a woken leader enforced a quota or a suspension that no longer held
- [group-quota-after-a-stop](bugs/billing/group-quota-after-a-stop.md): Stopping a node failed a tenant's consumers
- [groups-are-counted-by-journal](bugs/billing/groups-are-counted-by-journal.md): holdings are announced by journal, and stand until the next leader has loaded it
- [groups-in-transit-did-not-count](bugs/billing/groups-in-transit-did-not-count.md): a failed node's groups counted nowhere until others had loaded them
- [large-requests-paid-twice](bugs/billing/large-requests-paid-twice.md): the node and the quota's keeper both collected the debt
- [many-producers-passed-the-quota](bugs/billing/many-producers-passed-the-quota.md): a request was charged only once it had been read
- [no-transactional-commit-at-the-quota](bugs/billing/no-transactional-commit-at-the-quota.md): every pending offset counted as growth
- [racing-writers-overshoot](bugs/billing/racing-writers-overshoot.md): every node took the same room in `stored-bytes` for its own
- [reconnecting-escapes-a-rate](bugs/billing/reconnecting-escapes-a-rate.md): the first request of a connection that isn't a tenant's never waited for a debt
- [refused-writes-were-billed](bugs/billing/refused-writes-were-billed.md): a tenant paid for every retry while a disk was full or a journal was down
- [the-console-showed-zeros-for-a-misspelt-name](bugs/billing/the-console-showed-zeros-for-a-misspelt-name.md): an operator's typo got an empty bill, no use and no metrics, with status 200
- [trickles-keep-a-large-batch-out](bugs/billing/trickles-keep-a-large-batch-out.md): near a quota's limit, small writers' claims left a large batch no turn
- [usage-across-restarts](bugs/billing/usage-across-restarts.md): usage for billing was lost at every restart
- [usage-billed-twice-from-an-early-copy](bugs/billing/usage-billed-twice-from-an-early-copy.md): a restored disk had counts that had been moved to another share
- [usage-copied-to-an-older-keeper](bugs/billing/usage-copied-to-an-older-keeper.md): during an upgrade, `copied` was said of counts that no other node had
- [usage-of-a-brief-run-on-an-old-disk](bugs/billing/usage-of-a-brief-run-on-an-old-disk.md): a node killed soon after a start on an old disk lost what it had saved
- [usage-of-a-name-without-a-tenant](bugs/billing/usage-of-a-name-without-a-tenant.md): it was forgotten with the name's last topic
- [usage-on-a-lost-disk](bugs/billing/usage-on-a-lost-disk.md): a lost disk or a retired node took its share of the usage for billing
- [usage-on-an-old-disk](bugs/billing/usage-on-an-old-disk.md): a node on an old copy of its disk overwrote the usage that its keepers had
- [usage-uncopied-on-a-full-disk](bugs/billing/usage-uncopied-on-a-full-disk.md): a start on a full disk, with a node away, left new counts without a copy

### Clients, groups and tenants

- [a-denied-topic-lets-commits-overtake](bugs/groups/a-denied-topic-lets-commits-overtake.md): it waited to hear of a grant, and the next commit on its connection didn't
- [a-negative-commit-breaks-group-commands](bugs/groups/a-negative-commit-breaks-group-commands.md): a group that kafkajs had reset couldn't be described or moved
- [kafkajs-stops-at-the-quota-of-connections](bugs/security/kafkajs-stops-at-the-quota-of-connections.md): it takes a close in the middle of SASL for a failed login

### Commands and deployment

- [a-clients-settings-beat-the-command-line](bugs/commands/a-clients-settings-beat-the-command-line.md): a look at a topic committed for the application whose file it used
- [a-dry-run-audited-as-done](bugs/commands/a-dry-run-audited-as-done.md): a tenant could log a change that never happened
- [a-dry-run-over-its-quota](bugs/commands/a-dry-run-over-its-quota.md): a validate-only create said yes where the real one was refused
- [a-flag-given-as-false](bugs/commands/a-flag-given-as-false.md): `with-topics=false` deleted a tenant's topics
- [a-local-cluster-in-maintenance](bugs/commands/a-local-cluster-in-maintenance.md): `cluster up` waited for a node that is never ready
- [a-machines-own-name-is-on-loopback](bugs/commands/a-machines-own-name-is-on-loopback.md): a machine's own name isn't loopback among other machines
- [a-new-key-held-up-a-rolling-restart](bugs/commands/a-new-key-held-up-a-rolling-restart.md): Its wait for health never ends while two keys are in use
- [a-node-misreads-its-surroundings](bugs/commands/a-node-misreads-its-surroundings.md): late keys are awaited, and the launcher reads flags by name
- [a-password-that-looks-like-another](bugs/commands/a-password-that-looks-like-another.md): a trailing space became part of a password without a word; a title row was blamed on a separator
- [a-quota-called-tenant](bugs/commands/a-quota-called-tenant.md): an unknown quota passed for the tenant's name
- [a-refused-alteration-half-applied](bugs/commands/a-refused-alteration-half-applied.md): `topic alter` failed, and had shortened the retention
- [a-waiting-journal-of-no-size](bugs/commands/a-waiting-journal-of-no-size.md): the preview of a loss showed 0B for a log that held messages
- [commands-that-failed-quietly](bugs/commands/commands-that-failed-quietly.md): `consume`, `produce` and `cluster down` exited 0 having done something else
- [consume-quits-on-a-frozen-coordinator](bugs/commands/consume-quits-on-a-frozen-coordinator.md): one commit used up the whole deadline
- [escapes-with-redirected-input](bugs/commands/escapes-with-redirected-input.md): `quire consume` passed a tenant's escapes to a terminal
- [mirrormaker-could-not-change-settings](bugs/commands/mirrormaker-could-not-change-settings.md): deleting an unknown setting refused the whole change
- [native-libraries-that-do-not-load](bugs/commands/native-libraries-that-do-not-load.md): Native libraries that don't load lost a topic, and had sound batches called invalid
- [quire-consume-after-a-loss](bugs/commands/quire-consume-after-a-loss.md): it committed without epochs, and its next run skipped new messages
- [requests-were-taken-in-part](bugs/commands/requests-were-taken-in-part.md): a sign-up's password, and any other field or parameter that a route didn't know, was ignored
- [restarts-under-systemd](bugs/commands/restarts-under-systemd.md): five quick exits could have been the last
- [restore-threw-against-old-nodes](bugs/commands/restore-threw-against-old-nodes.md): it now refuses before it begins
- [sigterm-during-an-http-reply](bugs/commands/sigterm-during-an-http-reply.md): a worker gave a listener to a loop that had stopped
- [sigterm-during-the-start](bugs/commands/sigterm-during-the-start.md): partly open; a starting node exited with 143
- [small-things-for-operators](bugs/commands/small-things-for-operators.md): a stack trace for early data, another for a deleted topic, and wrong versions in the documents
- [the-console-refuses-rightful-logins](bugs/commands/the-console-refuses-rightful-logins.md): one with only a SHA-512 password, and a consumer that looked at its topic's partitions
- [the-console-says-what-is-not-so](bugs/commands/the-console-says-what-is-not-so.md): it hid most of a compacted topic, reset fewer partitions than it said, and showed wrong figures
- [the-console-showed-wrong-figures](bugs/commands/the-console-showed-wrong-figures.md): sampled rates, hidden partitions, the lag of a group with no commit, and the last tenant's topic
- [the-consoles-small-untruths](bugs/commands/the-consoles-small-untruths.md): a false tenant, old quotas, and a queue that wasn't listed
- [the-door-does-not-recover](bugs/commands/the-door-does-not-recover.md): it locked an address out, never repeated a failed reload, and left an HAProxy behind
- [the-moving-guide-left-messages-behind](bugs/commands/the-moving-guide-left-messages-behind.md): it never compared the two clusters
- [until-end-of-a-deleted-topic](bugs/commands/until-end-of-a-deleted-topic.md): `consume --until-end` hung if the topic or the cluster went
- [up-on-a-running-cluster](bugs/commands/up-on-a-running-cluster.md): it saved settings without applying them

### Consumer groups and queues

- [a-buffered-job-started-after-its-lock](bugs/queues/a-buffered-job-started-after-its-lock.md): Java's client can hold one message more than it was asked for
- [a-clean-stop-cut-sqs-requests](bugs/queues/a-clean-stop-cut-sqs-requests.md): after 300 ms, which left messages hidden that nobody had got
- [a-command-outlived-its-lock](bugs/queues/a-command-outlived-its-lock.md): after a restart or a signal, one job ran on two workers at once
- [a-confirmed-purge-ran-again](bugs/queues/a-confirmed-purge-ran-again.md): a try that a link had held up arrived after the SDK's retry; changes now need the leader's permit
- [a-cut-off-coordinator-holds-transactional-offsets](bugs/groups/a-cut-off-coordinator-holds-transactional-offsets.md): it told producers to retry there, though the group had moved
- [a-dead-letter-was-written-twice](bugs/queues/a-dead-letter-was-written-twice.md): after a lost confirmation, a move or a failover; the queue now commits its letters' number first
- [a-debt-for-writing-stopped-sweeps](bugs/queues/a-debt-for-writing-stopped-sweeps.md): a sweep rested for its tenant's bytes-in too
- [a-debt-held-up-acceptances](bugs/queues/a-debt-held-up-acceptances.md): a throttled fetch lay unread, with all that was in it or behind it
- [a-delayed-job-hid-its-queues-age](bugs/queues/a-delayed-job-hid-its-queues-age.md): "Oldest" was the first unfinished message's timestamp, which lay ahead
- [a-deleted-sqs-queue-confirmed-sends](bugs/queues/a-deleted-sqs-queue-confirmed-sends.md): a repeated DeleteQueue said that it was gone before its leader knew
- [a-first-commit-ahead-of-a-write-is-refused](bugs/groups/a-first-commit-ahead-of-a-write-is-refused.md): a shard that loaded during a connection's silence doubted its commit
- [a-full-queue-lowers-commits](bugs/groups/a-full-queue-lowers-commits.md): a commit that a full queue refused was repeated after later ones; still open for other retriable errors
- [a-group-without-a-topic-showed-zero](bugs/queues/a-group-without-a-topic-showed-zero.md): after its topic was made again, a queue listed 0 waiting while six jobs waited
- [a-java-member-repeats-an-old-commit](bugs/groups/a-java-member-repeats-an-old-commit.md): a commit at close hid an accepted loss from the next consumer
- [a-job-cost-its-whole-batch](bugs/queues/a-job-cost-its-whole-batch.md): a worker that took one job at a time was throttled far below its quota
- [a-kafka-records-letter-had-another-id](bugs/queues/a-kafka-records-letter-had-another-id.md): its id and time came from its place, which the letter doesn't share
- [a-late-commit-after-a-rejoin](bugs/groups/a-late-commit-after-a-rejoin.md): and even then, if it is beyond the partition's end
- [a-letter-kept-the-disks-full](bugs/queues/a-letter-kept-the-disks-full.md): A letter that retention waits for passes full disks and a suspension
- [a-limit-dropped-an-unseen-job](bugs/queues/a-limit-dropped-an-unseen-job.md): Only a rejection drops a message; one that reaches its limit without a dead-letter topic is parked
- [a-loading-shard-lowers-commits](bugs/groups/a-loading-shard-lowers-commits.md): open; librdkafka repeats a refused commit after later ones, and holding commits made it worse
- [a-long-poll-slept-through-a-message](bugs/queues/a-long-poll-slept-through-a-message.md): its one wake was lost with a connection
- [a-lost-lock-was-renewed](bugs/queues/a-lost-lock-was-renewed.md): an acknowledgement that had once got an error was let through for good
- [a-move-failed-the-stuck-message-test](bugs/queues/a-move-failed-the-stuck-message-test.md): On a slow machine its writes turned the partition hot; two other leads were ruled out
- [a-moved-queue-kept-its-room](bugs/queues/a-moved-queue-kept-its-room.md): after a few moves, a tenant's queues could be down to one message at a time
- [a-moved-redrive-expired](bugs/queues/a-moved-redrive-expired.md): Only the redrive's own commits asked to be kept
- [a-partial-reset-replayed-added-partitions](bugs/queues/a-partial-reset-replayed-added-partitions.md): A group enrols in a topic's first partition, with the count of partitions
- [a-pattern-matched-with-anothers-rights](bugs/groups/a-pattern-matched-with-anothers-rights.md): whoever sent the next heartbeat matched all of the group's patterns
- [a-refusal-in-mid-rebalance-is-ignored](bugs/groups/a-refusal-in-mid-rebalance-is-ignored.md): A cooperative member ignored a refusal in mid-rebalance, and skipped messages after an accepted loss
- [a-refused-release-took-effect](bugs/queues/a-refused-release-took-effect.md): the repeat of a change of visibility found it done, and called the message not in flight
- [a-refused-worker-hid-an-sqs-queue](bugs/queues/a-refused-worker-hid-an-sqs-queue.md): the group was saved before its queue's leader refused it
- [a-reservation-outlived-its-group](bugs/queues/a-reservation-outlived-its-group.md): two races between a group's deletion and an added partition's roster
- [a-restart-renewed-visibility-timeouts](bugs/queues/a-restart-renewed-visibility-timeouts.md): an idle journal's time went back to the receive, even after the timeout had ended
- [a-shortened-lock-ran-a-job-twice](bugs/queues/a-shortened-lock-ran-a-job-twice.md): the worker went on believing in the lock's first length
- [a-slow-stop-gave-jobs-away](bugs/queues/a-slow-stop-gave-jobs-away.md): locks were saved at the end of a handover, which a stop didn't wait for; a later renewal wasn't saved
- [a-stale-assignment-stops-an-upgrade](bugs/groups/a-stale-assignment-stops-an-upgrade.md): the library's assignor failed on a partition that doesn't exist
- [a-throttled-sqs-connection-was-never-read-again](bugs/queues/a-throttled-sqs-connection-was-never-read-again.md): reading was paused while a send waited for a debt, and its refusal didn't resume it
- [a-woken-node-sent-by-old-attributes](bugs/queues/a-woken-node-sent-by-old-attributes.md): it left out a confirmed delay, and refused a message that now fitted
- [aborted-job-was-cleaned-away-uncounted](bugs/queues/aborted-job-was-cleaned-away-uncounted.md): They count as expired in a `read_uncommitted` queue
- [acceptance-failed-yet-took-effect](bugs/queues/acceptance-failed-yet-took-effect.md): A repeat is confirmed, or is told that the outcome is unknown
- [an-abandoned-purge-took-later-messages](bugs/queues/an-abandoned-purge-took-later-messages.md): SQS and the console lacked the guard against late requests
- [an-idle-worker-spent-deliveries-on-renewals](bugs/queues/an-idle-worker-spent-deliveries-on-renewals.md): a fetch's age is now bounded by the client's own measurement, and not by a renewal
- [an-offset-expires-under-an-open-transaction](bugs/groups/an-offset-expires-under-an-open-transaction.md): after the abort, the group had no offset
- [an-operator-widened-a-tenants-pattern](bugs/security/an-operator-widened-a-tenants-pattern.md): members with the same pattern share one result, which could have an operator's rights
- [an-sqs-send-was-stored-three-times](bugs/queues/an-sqs-send-was-stored-three-times.md): a move, a slow link or a failover made twins, which then jammed clients' deletions
- [an-unfinished-sweep-gave-an-empty-answer](bugs/queues/an-unfinished-sweep-gave-an-empty-answer.md): an SQS receive missed a visible message behind many delayed ones
- [an-unloaded-group-says-carry-on](bugs/groups/an-unloaded-group-says-carry-on.md): open; an expelled member's heartbeats succeed while its group is deferred
- [an-upgrade-during-a-rebalance](bugs/groups/an-upgrade-during-a-rebalance.md): a `consumer` member got a fatal error while classic ones were choosing an assignor
- [any-tenants-change-refused-all-sqs-calls](bugs/queues/any-tenants-change-refused-all-sqs-calls.md): a slow call could never succeed while tenants were being made
- [backed-off-jobs-filled-the-heap](bugs/queues/backed-off-jobs-filled-the-heap.md): The queues' budget ignored the heap, and a range took four times its weight
- [balancing-still-took-locks](bugs/queues/balancing-still-took-locks.md): a move of the leader's own replica counted as forced, and a consent outlived the pause in deliveries
- [balancing-voided-locks](bugs/queues/balancing-voided-locks.md): A change for balance is declined while locks are out; locks follow a partition within its node, and hide their jobs across nodes
- [cleaning-removes-unfinished-jobs](bugs/groups/cleaning-removes-unfinished-jobs.md): a later message with the same key replaced a job that no worker had finished
- [compaction-took-an-added-partitions-jobs](bugs/queues/compaction-took-an-added-partitions-jobs.md): An added partition reserves a queue for each group that enrolled before it
- [crowded-shard-never-loads](bugs/groups/crowded-shard-never-loads.md): Three tenants made a shard of groups unloadable
- [delayed-queue-missed-a-job](bugs/queues/delayed-queue-missed-a-job.md): Only a waiting fetch let a write start a sweep
- [delayed-queue-repeated-an-accepted-job](bugs/queues/delayed-queue-repeated-an-accepted-job.md): An empty read was taken to end at offset 0
- [delayed-sqs-messages-counted-as-visible](bugs/queues/delayed-sqs-messages-counted-as-visible.md): a count stopped where the sweep did, and SQS's API can't say "at most"
- [deleted-group-came-back-after-a-loss](bugs/queues/deleted-group-came-back-after-a-loss.md): Only the coordinator can tell a lost queue from a deleted one
- [deleted-group-left-queues](bugs/queues/deleted-group-left-queues.md): A start that half failed was recorded nowhere
- [deposed-coordinator-says-carry-on](bugs/groups/deposed-coordinator-says-carry-on.md): A deposed coordinator told its members to carry on
- [failing-jobs-stopped-their-queue](bugs/queues/failing-jobs-stopped-their-queue.md): Messages that keep failing, or await letters, wait in compressed bundles
- [failing-sqs-messages-stopped-their-queue](bugs/queues/failing-sqs-messages-stopped-their-queue.md): SQS's messages now take the turns that share groups have, and wait in the same bundles
- [figures-of-idle-queues](bugs/queues/figures-of-idle-queues.md): Asking for a delayed queue's figures makes it read its new messages once; what it hasn't read is named as unexamined
- [good-job-died-of-a-silent-last-delivery](bugs/queues/good-job-died-of-a-silent-last-delivery.md): Silence kills a message only if it was all that its worker had, from any node
- [groups-that-never-enrolled](bugs/queues/groups-that-never-enrolled.md): Each node asks a grown topic's leaders once which groups its first partition doesn't know
- [job-dated-1969-stopped-its-queue](bugs/queues/job-dated-1969-stopped-its-queue.md): Kafka's builder refuses negative timestamps, which Produce admits
- [job-in-the-bucket-stopped-local-ones](bugs/queues/job-in-the-bucket-stopped-local-ones.md): Old messages are served only just after the bucket has answered
- [jobs-in-an-added-partition-were-not-counted](bugs/queues/jobs-in-an-added-partition-were-not-counted.md): a partition gets its queue only when a worker comes, so a scaler at zero never started one
- [jobs-were-dropped-by-default](bugs/queues/jobs-were-dropped-by-default.md): The default limit of five deliveries is gone, and failing jobs come alone and take turns
- [letter-that-cannot-be-written](bugs/queues/letter-that-cannot-be-written.md): Letters have room for their headers, and dying messages keep no new one out
- [letters-of-an-inflating-batch-were-slow](bugs/queues/letters-of-an-inflating-batch-were-slow.md): A batch of letters is bounded by its compressed size
- [listing-after-a-whole-restart](bugs/groups/listing-after-a-whole-restart.md): A listing left groups out after all the nodes had restarted
- [listing-leaves-groups-out](bugs/groups/listing-leaves-groups-out.md): A listing of groups left groups out
- [long-lock-ended-after-ten-minutes](bugs/queues/long-lock-ended-after-ten-minutes.md): Idle connections were closed, and their locks with them
- [lost-metadata-reverted-queue-settings](bugs/queues/lost-metadata-reverted-queue-settings.md): The safer value of each setting is kept
- [lost-metadata-reverted-sqs-attributes](bugs/queues/lost-metadata-reverted-sqs-attributes.md): a queue lost its delay or its dead-letter queue, where a share group keeps the safer setting
- [one-letter-lifted-the-cap-on-retention](bugs/queues/one-letter-lifted-the-cap-on-retention.md): the cap now outranks a letter that is stuck, and the largest message has room for its letter
- [one-message-ended-every-node](bugs/queues/one-message-ended-every-node.md): Kafka's parser built 20 million headers; queues now copy records as bytes
- [one-sqs-queue-held-up-its-tenants-others](bugs/queues/one-sqs-queue-held-up-its-tenants-others.md): receives that waited for a silent bucket filled the tenant's window
- [one-wrong-clock-ended-delays](bugs/queues/one-wrong-clock-ended-delays.md): delays now begin and end by the clock that bills use: the median of several nodes'
- [overlapping-deletion-lost-jobs](bugs/queues/overlapping-deletion-lost-jobs.md): Joins, resets and deletions of one group no longer overlap
- [partition-added-after-a-reset-lost-jobs](bugs/queues/partition-added-after-a-reset-lost-jobs.md): An added partition is read from its beginning, with or without earlier workers
- [redrive-committed-an-aborted-job](bugs/queues/redrive-committed-an-aborted-job.md): A letter now waits for its transaction, and says if that was aborted
- [redrive-repeated-and-skipped-letters](bugs/queues/redrive-repeated-and-skipped-letters.md): Steps are saved before they are written, and repeated under the same producer id
- [redrive-wrote-to-the-wrong-topic](bugs/queues/redrive-wrote-to-the-wrong-topic.md): Any prefix was taken for the tenant
- [redrives-of-two-styles](bugs/queues/redrives-of-two-styles.md): The saved place had names as the last login said them
- [renewed-lock-was-short](bugs/queues/renewed-lock-was-short.md): A renewal kept the old duration, and the reply gave the new
- [repeated-deletion-was-refused-yet-lost-jobs](bugs/queues/repeated-deletion-was-refused-yet-lost-jobs.md): Joins wait for a failed deletion's retry
- [reset-replayed-other-partitions](bugs/queues/reset-replayed-other-partitions.md): They were taken for added partitions
- [retention-took-a-message-before-its-letter](bugs/queues/retention-took-a-message-before-its-letter.md): Retention stops at a dying message, whose letter may then exceed the quota
- [settled-members-were-hurried](bugs/groups/settled-members-were-hurried.md): a repeated subscription passed for a step of a rebalance, and a pace of 3 s crashed a client
- [short-polls-missed-old-messages](bugs/queues/short-polls-missed-old-messages.md): the probe's answer came after the empty reply, and had lapsed by the next receive
- [slow-sqs-clients-were-cut-off](bugs/queues/slow-sqs-clients-were-cut-off.md): a request and a reply each had 30 s, however they were getting on
- [sqs-hid-messages-that-nobody-got](bugs/queues/sqs-hid-messages-that-nobody-got.md): replies that a full link dropped left a quarter of large messages hidden, or dead
- [sqs-reads-were-charged-many-times](bugs/queues/sqs-reads-were-charged-many-times.md): a job cost its whole batch, and a moved queue spent its quota on reading ahead
- [sqs-receives-failed-behind-an-aborted-transaction](bugs/queues/sqs-receives-failed-behind-an-aborted-transaction.md): a round passed over only as many aborted records as were asked for
- [steady-sqs-readers-were-cut-off](bugs/queues/steady-sqs-readers-were-cut-off.md): a slow reader is hurried only for other tenants' sake, and an unsent reply gives its messages back
- [the-http-api-did-not-say-whether-a-queue-was-counted](bugs/queues/the-http-api-did-not-say-whether-a-queue-was-counted.md): its reference named a field that only the command had
- [throttled-deletions-killed-finished-jobs](bugs/queues/throttled-deletions-killed-finished-jobs.md): an SQS deletion waited for the quota like a receive

### Fetches and metadata

- [a-batch-that-began-in-a-gap-stopped-readers](bugs/reads/a-batch-that-began-in-a-gap-stopped-readers.md): its aborts were never found after a restore
- [a-crowd-of-readers-stalled-everybody](bugs/reads/a-crowd-of-readers-stalled-everybody.md): queued reads of 3,000 tenants held all the memory for replies, so other requests waited for over 30 s
- [a-dead-follower-stalls-older-clients](bugs/reads/a-dead-follower-stalls-older-clients.md): only clients that are known to come back are referred
- [a-deleted-name-that-was-forgotten](bugs/reads/a-deleted-name-that-was-forgotten.md): a name is forgotten only once every leader has heard of its deletion
- [a-deleted-topic-is-still-read](bugs/reads/a-deleted-topic-is-still-read.md): a leader that had not heard served a topic whose deletion was confirmed
- [a-deposed-leader-serves-deleted-messages](bugs/reads/a-deposed-leader-serves-deleted-messages.md): a fetch is now confirmed by a commit, the followers or the controller
- [a-fetch-is-empty-during-a-move](bugs/reads/a-fetch-is-empty-during-a-move.md): each way of withholding records had to remember to say so, and two didn't
- [a-fetch-repeated-old-offsets](bugs/reads/a-fetch-repeated-old-offsets.md): nothing is said of a partition that is still arriving
- [a-leader-said-not-leader](bugs/reads/a-leader-said-not-leader.md): a fetch that wouldn't wait for messages didn't wait for a move either
- [a-leader-too-slow-to-search](bugs/reads/a-leader-too-slow-to-search.md): writes that waited for a search of a slow disk never made its leader give way
- [a-move-shows-an-open-transaction](bugs/reads/a-move-shows-an-open-transaction.md): readers found a new piece before its transactions' row had come
- [a-prepared-read-outlives-a-cleaning](bugs/reads/a-prepared-read-outlives-a-cleaning.md): with a bucket, deleted keys came back from a read that another consumer had left
- [a-quiet-reader-taken-for-heavy](bugs/reads/a-quiet-reader-taken-for-heavy.md): old reads sat out the pace's rests after one of them met a pause
- [a-reply-goes-backwards-at-a-cut-batch](bugs/reads/a-reply-goes-backwards-at-a-cut-batch.md): a reply joined a cleaned copy to the whole batch within which it ended
- [a-reused-name-called-unknown](bugs/reads/a-reused-name-called-unknown.md): a woken leader denied a topic that existed
- [a-session-that-changed-its-names](bugs/reads/a-session-that-changed-its-names.md): after an outage, a stock consumer could silently get nothing of a partition
- [a-split-keeps-clients-on-one-side](bugs/reads/a-split-keeps-clients-on-one-side.md): each side names only its own leaders, so clients wait for the other's; still open
- [a-trimmed-copy-kept-its-first-epoch](bugs/reads/a-trimmed-copy-kept-its-first-epoch.md): A copy that was trimmed while it was written kept the epoch of its first batch
- [a-waiting-fetch-across-a-recreation](bugs/reads/a-waiting-fetch-across-a-recreation.md): one answer held a deleted topic's messages and its successor's
- [a-woken-node-describes-old-topics](bugs/reads/a-woken-node-describes-old-topics.md): Metadata for a named topic gave the partition count from before a pause
- [an-abandoned-request-takes-effect-late](bugs/reads/an-abandoned-request-takes-effect-late.md): a woken node deleted the next topic of that name
- [an-empty-fetch-in-a-crowd](bugs/reads/an-empty-fetch-in-a-crowd.md): a fetch with no wait didn't wait for memory either
- [an-empty-read-after-a-copied-state](bugs/reads/an-empty-read-after-a-copied-state.md): the piece had gone without being seen as sealed
- [an-old-count-of-partitions](bugs/reads/an-old-count-of-partitions.md): and did so with no fault, just after another node had confirmed the new one
- [cleaning-moved-the-end-of-an-epoch](bugs/reads/cleaning-moved-the-end-of-an-epoch.md): OffsetForLeaderEpoch gave a cleaned copy's end, though later epochs' messages lay below it
- [closes-stall-a-healthy-journal](bugs/reads/closes-stall-a-healthy-journal.md): without a quorum, librdkafka backed off from a node that kept sending it away
- [consumers-that-stayed-behind](bugs/reads/consumers-that-stayed-behind.md): a moved partition's evicted messages came 1 MiB to a fetch; the background budget wasn't the cause
- [consumers-without-sessions-took-all-cores](bugs/reads/consumers-without-sessions-took-all-cores.md): each repeated its whole list every 50 ms; they now take turns
- [default-clients-and-a-frozen-leader](bugs/reads/default-clients-and-a-frozen-leader.md): no node can end the client's wait, so a front door does
- [deposed-leader-keeps-clients](bugs/reads/deposed-leader-keeps-clients.md): A deposed leader kept its producers
- [describing-all-topics-hangs](bugs/reads/describing-all-topics-hangs.md): Describing 150,000 topics never returned
- [errors-for-delays-restart-kafkajs](bugs/reads/errors-for-delays-restart-kafkajs.md): five retriable errors restart its consumer, so it is now told nothing while records wait for memory or the bucket
- [existing-topics-called-absent](bugs/reads/existing-topics-called-absent.md): a coordinator that was a moment behind refused a consumer for good
- [fetches-waited-behind-hot-entries](bugs/reads/fetches-waited-behind-hot-entries.md): a consumer that was behind got one reply for each round trip through the hot link's queue
- [librdkafka-keeps-a-dead-leader-for-look-ups](bugs/reads/librdkafka-keeps-a-dead-leader-for-look-ups.md): a consumer's look-ups failed for minutes without asking any node; the client's defect
- [moves-starve-a-listing-of-sizes](bugs/reads/moves-starve-a-listing-of-sizes.md): DescribeLogDirs began again after each wait, and met new arrivals
- [no-such-topic-while-it-is-served](bugs/reads/no-such-topic-while-it-is-served.md): a repeated deletion didn't wait for the leaders
- [searches-at-rest](bugs/reads/searches-at-rest.md): failed searches kept a tenant's others out
- [sizes-of-a-moving-partition](bugs/reads/sizes-of-a-moving-partition.md): listings of sizes left out a partition whose move was slow
- [slow-readers-cut-off](bugs/reads/slow-readers-cut-off.md): Consumers on a slow link were cut off
- [the-stable-offset-has-the-ends-epoch](bugs/reads/the-stable-offset-has-the-ends-epoch.md): ListOffsets lowered the offset for read_committed, but kept the leader's epoch

### Hostile tenants and strangers

- [a-tenant-ends-nodes-through-the-console](bugs/security/a-tenant-ends-nodes-through-the-console.md): a group's page handed a member's assignment to an admin client inside the node
- [a-tenant-takes-the-whole-console](bugs/security/a-tenant-takes-the-whole-console.md): hanging up freed its place, though the work went on

### Producers

- [a-busy-node-hid-overlapping-writes](bugs/producers/a-busy-node-hid-overlapping-writes.md): a planned move reordered Java without idempotence under load
- [a-closing-connection-kept-its-leftovers](bugs/producers/a-closing-connection-kept-its-leftovers.md): if its client had already left, its unread requests were never freed
- [a-debt-hid-a-hang-up](bugs/producers/a-debt-hid-a-hang-up.md): writes were stored from connections that their clients had closed, and a stop left others unread
- [a-debt-outlasts-a-short-timeout](bugs/producers/a-debt-outlasts-a-short-timeout.md): requests lay unread until the client gave them up, and were reordered, repeated or lost
- [a-duplicate-that-outwaited-a-restart](bugs/producers/a-duplicate-that-outwaited-a-restart.md): a refused process took the id of a node that was slow to restart
- [a-full-disk-reverses-javas-retries](bugs/producers/a-full-disk-reverses-javas-retries.md): without idempotence; two designs that put them back in order were tried, and left out
- [a-hand-back-outruns-refusals](bugs/producers/a-hand-back-outruns-refusals.md): the new leader now asks the old one whether it has answered librdkafka
- [a-held-write-was-overtaken](bugs/producers/a-held-write-was-overtaken.md): a rolling restart reordered Java without idempotence, since a former leader waited for its own forwarders and left that request out of its backlog
- [a-late-end-tears-the-next-transaction](bugs/producers/a-late-end-tears-the-next-transaction.md): its connection's age gives it away, and some late writes too
- [a-live-producer-forgotten](bugs/producers/a-live-producer-forgotten.md): churn, neighbours or a move turned a retry into a duplicate
- [a-lowered-size-limit](bugs/producers/a-lowered-size-limit.md): a trim by the old `retention.bytes` hid a lower one
- [a-power-cut-renews-a-timeout](bugs/producers/a-power-cut-renews-a-timeout.md): an idle journal's time went back to the entry that had opened the transaction
- [a-producer-older-than-a-forgotten-name](bugs/producers/a-producer-older-than-a-forgotten-name.md): "out of order" after 10,000 other deletions
- [a-producer-that-returns-to-many-partitions](bugs/producers/a-producer-that-returns-to-many-partitions.md): needless refusals made kafkajs duplicate
- [a-refusal-makes-librdkafka-repeat-others](bugs/producers/a-refusal-makes-librdkafka-repeat-others.md): open: it sends unanswered batches again under a new epoch, and no node can safely tell
- [a-renamed-librdkafka](bugs/producers/a-renamed-librdkafka.md): it is now told by its versions too, and one class reads clients' names
- [a-repeated-question-stores-a-write-twice](bugs/producers/a-repeated-question-stores-a-write-twice.md): a node now remembers the last 1,024 questions of other front ends
- [a-request-over-32-mib-gets-no-error](bugs/producers/a-request-over-32-mib-gets-no-error.md): the connection was closed, so its producer retried until it timed out; a node now takes 100 MiB, one such request at a time
- [a-retry-across-a-restore](bugs/producers/a-retry-across-a-restore.md): backups have producers' rows, and a retry whose row is missing is refused
- [a-search-outlived-its-replica](bugs/producers/a-search-outlived-its-replica.md): a deposed leader read the markers from a cleaned copy, and showed an aborted message
- [a-split-holds-transactions-open](bugs/producers/a-split-holds-transactions-open.md): leaders called each other only directly
- [a-stand-in-listed-transactions-twice](bugs/producers/a-stand-in-listed-transactions-twice.md): behind the door, `listTransactions` gave 18 rows for 12 ids
- [a-stored-batch-refused-for-good](bugs/producers/a-stored-batch-refused-for-good.md): a retry whose original was deleted or far back
- [a-taken-back-sequence-waits-for-its-batch](bugs/producers/a-taken-back-sequence-waits-for-its-batch.md): Other messages wait two seconds for the batch whose sequence they took, and restamped retries carry a digest
- [a-very-late-retry](bugs/producers/a-very-late-retry.md): a retry after a day, or after 15 minutes on a busy partition, was stored twice
- [adding-a-partition-denies-a-new-topic](bugs/producers/adding-a-partition-denies-a-new-topic.md): it answered from the node's own catalog, without a sync
- [advances-outran-the-quota](bugs/producers/advances-outran-the-quota.md): one advance at a time for newer Java, none for a client that ignores its throttle time, and each repays its own
- [an-archive-damaged-everywhere](bugs/producers/an-archive-damaged-everywhere.md): forgotten producers waited for good, and no loss could be accepted
- [an-old-retry-after-a-setting-changed](bugs/producers/an-old-retry-after-a-setting-changed.md): the log's copy and the retry are compared by their messages
- [an-old-retry-waits-for-the-bucket](bugs/producers/an-old-retry-waits-for-the-bucket.md): open: only the evicted original has its offset
- [balancing-reordered-sarama](bugs/producers/balancing-reordered-sarama.md): it is a fragile writer too
- [batches-refused-for-their-neighbours](bugs/producers/batches-refused-for-their-neighbours.md): the limit on decompression was the request's, and its error is final
- [batches-that-come-after-the-sweep](bugs/producers/batches-that-come-after-the-sweep.md): a follower that was behind kept a deleted topic on its disk
- [delivered-but-never-stored](bugs/producers/delivered-but-never-stored.md): a forgotten producer's second batch overtook its first, and librdkafka reported both
- [early-is-not-out-of-order](bugs/producers/early-is-not-out-of-order.md): an answer that made librdkafka duplicate or stop
- [find-hanging-fails](bugs/producers/find-hanging-fails.md): only leaders answered DescribeProducers
- [good-messages-were-blamed](bugs/producers/good-messages-were-blamed.md): replies named no records, and the comparison with Kafka stopped at any error
- [kafkajs-cannot-repeat-a-transaction](bugs/producers/kafkajs-cannot-repeat-a-transaction.md): its next try looked like a repeat of the aborted batch
- [kafkajs-drops-a-partition-from-its-retry](bugs/producers/kafkajs-drops-a-partition-from-its-retry.md): after a change of leader its producers are shown new brokers, which turns the loss into a repeat
- [librdkafkas-abort-waits-for-its-timeout](bugs/producers/librdkafkas-abort-waits-for-its-timeout.md): a defect of the client, which Kafka shows too; flushing first avoids it
- [moves-reorder-plain-producers](bugs/producers/moves-reorder-plain-producers.md): librdkafka is made to go back; other clients can't be
- [other-messages-under-a-stored-sequence](bugs/producers/other-messages-under-a-stored-sequence.md): kafkajs's new messages were acknowledged as a retry, and dropped
- [overlapping-writes-are-forwarded](bugs/producers/overlapping-writes-are-forwarded.md): the old leader now forwards overlapping writes, wherever it is still running
- [overload-moves-a-leader](bugs/producers/overload-moves-a-leader.md): a leader resigned for its own lag; now only the health table judges slowness
- [pins-are-forgotten](bugs/producers/pins-are-forgotten.md): two ways in which balancing could still change a fragile writer's leader
- [producer-ids-without-a-quorum](bugs/producers/producer-ids-without-a-quorum.md): a node had a thousand ids for a whole outage, and any tenant could take them
- [refused-for-an-archive](bugs/producers/refused-for-an-archive.md): forgotten producers used up a quota that showed as empty
- [rehoming-loses-first-writes](bugs/producers/rehoming-loses-first-writes.md): writes with acks=0 are now forwarded to the new leader
- [retries-that-the-header-hides](bugs/producers/retries-that-the-header-hides.md): a lone message across a change of settings, and a compressed batch with new times from long ago
- [retry-older-than-five-batches](bugs/producers/retry-older-than-five-batches.md): after a failover, a stock producer could be stuck
- [sarama-never-recovered](bugs/producers/sarama-never-recovered.md): retriable refusals of its stale sequences fed themselves
- [sarama-was-taken-for-kafkajs](bugs/producers/sarama-was-taken-for-kafkajs.md): its rebatched retries were stored again
- [slow-producers-cut-off](bugs/producers/slow-producers-cut-off.md): Producers on a slow link were cut off
- [the-aliases-came-and-went](bugs/producers/the-aliases-came-and-went.md): a guess that a client couldn't reach its aliases lost messages with no fault; it was deleted
- [the-renaming-undid-itself](bugs/producers/the-renaming-undid-itself.md): default kafkajs lost messages at one kill; it is now shown aliases

### Recovery from a loss

- [a-clock-jump-during-a-restore](bugs/recovery/a-clock-jump-during-a-restore.md): a clock jump during a restore hid files from the flush at start
- [a-commit-across-a-loss-is-hidden-later](bugs/recovery/a-commit-across-a-loss-is-hidden-later.md): once its neighbours' aborts were unlisted, a scan took it for aborted too
- [a-commit-in-a-forgotten-partition](bugs/recovery/a-commit-in-a-forgotten-partition.md): it stopped `group describe` and `group seek`; the lag after a loss is still open
- [a-fork-outside-the-three-best-logs](bugs/recovery/a-fork-outside-the-three-best-logs.md): After restored controllers had restarted, one history of a journal went without any preview naming it
- [a-hidden-commit-went-unnamed](bugs/recovery/a-hidden-commit-went-unnamed.md): the preview now names it, and its messages are set aside first
- [a-journal-that-nobody-held-went-unasked](bugs/recovery/a-journal-that-nobody-held-went-unasked.md): logs now count the journals, and each waits for two logs or for the operator
- [a-jump-without-an-id](bugs/recovery/a-jump-without-an-id.md): a jump now passes over the ids that retained pieces have
- [a-late-commit-hides-a-loss](bugs/recovery/a-late-commit-hides-a-loss.md): so did a commit of what had been polled before it; now a member's commits count as old until it has rejoined
- [a-loss-ends-librdkafkas-producer](bugs/recovery/a-loss-ends-librdkafkas-producer.md): the batch after an accepted loss left a gap, which was fatal to it
- [a-loss-excuses-gaps-in-later-topics](bugs/recovery/a-loss-excuses-gaps-in-later-topics.md): the leniency went by the journal and the cluster, never by the topic's age
- [a-loss-of-moved-partitions-left-no-trace](bugs/recovery/a-loss-of-moved-partitions-left-no-trace.md): Commits did not go back when only the loss of moved partitions was accepted
- [a-lost-tombstone-revived-a-pending-offset](bugs/recovery/a-lost-tombstone-revived-a-pending-offset.md): loading drops the offsets that are pending at a placeholder
- [a-partition-that-starts-again](bugs/recovery/a-partition-that-starts-again.md): deleted messages came back in place of new ones
- [a-piece-in-a-forgotten-journal](bugs/recovery/a-piece-in-a-forgotten-journal.md): a slow audit could end a hot journal's leader
- [a-preview-without-the-forks](bugs/recovery/a-preview-without-the-forks.md): `controller accept-loss` didn't list what forked journals would give up
- [a-preview-without-the-holes](bugs/recovery/a-preview-without-the-holes.md): lost metadata was accepted with nothing shown at stake, and a moved partition lost its start
- [a-recall-long-after-a-loss](bugs/recovery/a-recall-long-after-a-loss.md): that rule recalled members of moved partitions for ever; now a commit says which losses it came after
- [a-reopened-transaction-takes-the-next-ones-batches](bugs/recovery/a-reopened-transaction-takes-the-next-ones-batches.md): with only a commit marker lost, an aborted message was delivered as committed
- [a-second-preview-named-the-first-jump](bugs/recovery/a-second-preview-named-the-first-jump.md): the survey dropped each piece's gaps
- [a-void-transaction-stays-open](bugs/recovery/a-void-transaction-stays-open.md): it could never commit, yet held consumers up until its timeout
- [accept-loss-succeeded-while-they-waited](bugs/recovery/accept-loss-succeeded-while-they-waited.md): `controller accept-loss` exited 0 though the controllers didn't go on; still open if the node stops meanwhile
- [an-idle-group-across-an-old-loss](bugs/recovery/an-idle-group-across-an-old-loss.md): its stored commit has an epoch after all, so the coordinator asks where that ended
- [consumers-without-epochs-after-a-loss](bugs/recovery/consumers-without-epochs-after-a-loss.md): Partly open: consumers that don't ask about epochs skip messages after an accepted loss
- [copies-of-disks-go-unnoticed](bugs/recovery/copies-of-disks-go-unnoticed.md): a node notices that its folder is a copy, and two copies wait for the third replica
- [damage-near-an-abort-took-the-piece](bugs/recovery/damage-near-an-abort-took-the-piece.md): aborts get their markers back, and groups' shards get placeholders too
- [decommission-and-set-aside-messages](bugs/recovery/decommission-and-set-aside-messages.md): "holds nothing now" was said of the node with the only copy
- [departed-producers-writes-dropped](bugs/recovery/departed-producers-writes-dropped.md): A departed producer's writes were thrown away
- [emptied-seeds-founded-a-second-cluster](bugs/recovery/emptied-seeds-founded-a-second-cluster.md): nodes now go on calling those that keep them out
- [evicted-messages-were-not-set-aside](bugs/recovery/evicted-messages-were-not-set-aside.md): previews now name what stays in the bucket, and `journal given-up` reads it from there
- [forgotten-topics-are-noticed](bugs/recovery/forgotten-topics-are-noticed.md): A node that holds a forgotten topic always says so
- [intact-messages-before-a-hole](bugs/recovery/intact-messages-before-a-hole.md): an accepted loss sets aside what it can no longer serve
- [lost-metadata-empties-a-table](bugs/recovery/lost-metadata-empties-a-table.md): a cleaning had taken all its keys into a journal that the controllers forgot
- [lost-metadata-forgot-a-fragile-writer](bugs/recovery/lost-metadata-forgot-a-fragile-writer.md): the rescued mark was dropped unless the topic's settings had changed too
- [lost-metadata-let-the-cap-empty-a-table](bugs/recovery/lost-metadata-let-the-cap-empty-a-table.md): `delete` and `compact` were merged into the empty policy, to which the cap applies
- [no-loss-to-accept](bugs/recovery/no-loss-to-accept.md): `controller accept-loss` denied a loss that `status` had just named
- [read-errors-during-an-accepted-loss](bugs/recovery/read-errors-during-an-accepted-loss.md): what is set aside waits for errors to pass
- [replicas-that-parted](bugs/recovery/replicas-that-parted.md): Replicas that have parted ways are always noticed
- [set-aside-messages-without-headers](bugs/recovery/set-aside-messages-without-headers.md): `journal given-up` could not give a message back whole
- [stale-logs-after-lost-metadata](bugs/recovery/stale-logs-after-lost-metadata.md): After lost metadata, stale logs don't outvote the complete one
- [the-audit-chose-between-histories](bugs/recovery/the-audit-chose-between-histories.md): after lost metadata it could set aside acknowledged messages that no preview had named; now it asks
- [the-preview-missed-added-nodes](bugs/recovery/the-preview-missed-added-nodes.md): after a restart of all nodes, it asked only those that the old metadata listed
- [the-seek-after-a-loss](bugs/recovery/the-seek-after-a-loss.md): the runbook's advice moved a lagging group forward
- [the-seek-took-a-commits-epoch](bugs/recovery/the-seek-took-a-commits-epoch.md): `--back-only` rewrote commits that it didn't move, which hid the loss
- [two-bad-disks](bugs/recovery/two-bad-disks.md): making loss loud, scrubbing the controller, and a hole in the only copy
- [what-a-preview-cannot-see](bugs/recovery/what-a-preview-cannot-see.md): two gaps that earlier fixes had left are closed, and the previews name the doubts that remain
- [what-an-old-catalog-undid](bugs/recovery/what-an-old-catalog-undid.md): accepting lost metadata erased whole topics, shortened retention and revived passwords
- [what-lost-tombstones-bring-back](bugs/recovery/what-lost-tombstones-bring-back.md): loading drops only what the intact records show to have ended

### Replication and health

- [a-broken-link-passed-for-weakness](bugs/replication/a-broken-link-passed-for-weakness.md): each had dropped the other from its in-sync sets, which counted as lateness for ever
- [a-busy-node-looked-dead](bugs/replication/a-busy-node-looked-dead.md): a survey took a refusal of too many requests for a dead node
- [a-cleaned-copy-whose-id-was-taken-again](bugs/replication/a-cleaned-copy-whose-id-was-taken-again.md): the source thought itself behind, for ever
- [a-disk-on-the-edge-churned-in-sync-sets](bugs/replication/a-disk-on-the-edge-churned-in-sync-sets.md): a follower that was dropped for its disk served no hold
- [a-fit-leader-resigns-to-a-lossy-node](bugs/replication/a-fit-leader-resigns-to-a-lossy-node.md): A fit leader resigns to a node that loses large packets
- [a-follower-never-gains-on-a-full-link](bugs/replication/a-follower-never-gains-on-a-full-link.md): its journals now append half of what it flushes, until it has joined
- [a-full-link-demotes-a-healthy-node](bugs/replication/a-full-link-demotes-a-healthy-node.md): queues were taken for silence, so leaders changed and messages were repeated
- [a-full-link-dropped-followers](bugs/replication/a-full-link-dropped-followers.md): its journals ran on two copies, for no gain
- [a-handoff-too-large-for-the-path](bugs/replication/a-handoff-too-large-for-the-path.md): a leader that can't get a handoff gives way to a follower that can
- [a-handover-chosen-and-called-off-for-ever](bugs/replication/a-handover-chosen-and-called-off-for-ever.md): an idle cluster committed one row every second
- [a-hot-journal-that-was-not-there-yet](bugs/replication/a-hot-journal-that-was-not-there-yet.md): adding a node could end the controller's own
- [a-leader-that-cannot-read](bugs/replication/a-leader-that-cannot-read.md): it keeps its journals, and consumers of older messages wait
- [a-leader-whose-queries-reach-one-replica](bugs/replication/a-leader-whose-queries-reach-one-replica.md): it lost large packets, and stayed
- [a-lossy-leader-gets-the-lead-back](bugs/replication/a-lossy-leader-gets-the-lead-back.md): A leader that can't get a handoff gives way, and gets the lead back at once
- [a-newcomer-that-falls-behind](bugs/replication/a-newcomer-that-falls-behind.md): a move never ended if its newcomer copied more slowly than the journal grew
- [a-ping-revives-a-deposed-leader](bugs/replication/a-ping-revives-a-deposed-leader.md): a node that nobody could dial kept a producer for 16 s
- [a-rebuild-that-never-ended](bugs/replication/a-rebuild-that-never-ended.md): copying outlasts a change of leader, a restart, and a slow source
- [a-running-leader-called-gone](bugs/replication/a-running-leader-called-gone.md): `quire status` misread an expired certificate
- [a-silent-follower-hides-pieces](bugs/replication/a-silent-follower-hides-pieces.md): a listing of pieces was empty, and the fault test missed the moves that it aimed at
- [a-slow-disk-kept-a-hot-journal](bugs/replication/a-slow-disk-kept-a-hot-journal.md): it now gives the journal up after 20 s
- [a-slow-disk-stalls-a-moved-partition](bugs/replication/a-slow-disk-stalls-a-moved-partition.md): A partition that had just moved took no writes beside a slow disk
- [a-stalled-connection-was-never-replaced](bugs/replication/a-stalled-connection-was-never-replaced.md): the kernel saw nothing wrong, so only the peer's process can vouch for a connection
- [a-state-too-large-to-send](bugs/replication/a-state-too-large-to-send.md): a journal remembers no more producers than one message can carry
- [a-straggler-hides-among-starved-nodes](bugs/replication/a-straggler-hides-among-starved-nodes.md): a node that ran a third of the time was relieved after 80 s, and never demoted
- [a-straggler-is-not-relieved](bugs/replication/a-straggler-is-not-relieved.md): one seed of the fault test fails
- [a-stuck-storage-thread](bugs/replication/a-stuck-storage-thread.md): a leader whose storage thread was stuck never made way
- [an-expired-certificate-keeps-its-journals](bugs/replication/an-expired-certificate-keeps-its-journals.md): no new client can reach what that node leads
- [an-idle-disk-that-hangs](bugs/replication/an-idle-disk-that-hangs.md): a node that could flush nothing counted towards "healthy" and "safe to stop"
- [answering-pings-is-not-working](bugs/replication/answering-pings-is-not-working.md): a node that got no metadata was given journals, and kept them
- [asking-the-same-source-twice](bugs/replication/asking-the-same-source-twice.md): a change of leader sent a catch-up back to the node that hadn't answered
- [claims-that-defeat-each-other](bugs/replication/claims-that-defeat-each-other.md): nodes competed for the last room in a quota, and none got it
- [cold-nodes-fall-behind](bugs/replication/cold-nodes-fall-behind.md): the JVM's warming up took most of the CPU; an AOT cache and thriftier compilers halve the backlog
- [consumers-fill-a-link](bugs/replication/consumers-fill-a-link.md): only links between nodes were watched, so a load that crept up looked like illness
- [copies-on-one-host](bugs/replication/copies-on-one-host.md): all three copies could lie on one machine
- [copies-that-cannot-reach-each-other](bugs/replication/copies-that-cannot-reach-each-other.md): `safe-to-stop` counted two copies with a cut link between them
- [failover-with-many-journals](bugs/replication/failover-with-many-journals.md): choosing leaders took time quadratic in the number of journals
- [followers-lost-in-turn](bugs/replication/followers-lost-in-turn.md): a leader whose links fail one after the other resigns
- [followers-that-answer-but-get-nothing](bugs/replication/followers-that-answer-but-get-nothing.md): answers to small questions hid that no entry got through
- [hints-slow-a-starved-new-node](bugs/replication/hints-slow-a-starved-new-node.md): a campaign that cuts the controller's peer port went from about 7.5 s to about 10; it now takes 5
- [idle-disks-made-slow-ones-look-stalled](bugs/replication/idle-disks-made-slow-ones-look-stalled.md): a flush is now compared only with disks that were in use meanwhile
- [innocent-tenants-were-held-back](bugs/replication/innocent-tenants-were-held-back.md): a window that had closed in vain stayed at a quarter, and a slow tenth of commits passed for an overload
- [lossy-links-hold-writes-up](bugs/replication/lossy-links-hold-writes-up.md): a leader whose links lose packets looks merely busy, and librdkafka queues behind it
- [queries-in-step-keep-to-one-replica](bugs/replication/queries-in-step-keep-to-one-replica.md): a leader that lost large packets never found that out
- [replacing-a-frozen-node](bugs/replication/replacing-a-frozen-node.md): a node that replaced a frozen one never joined its hot journals
- [short-timeouts-keep-a-lossy-leader](bugs/replication/short-timeouts-keep-a-lossy-leader.md): each hang-up discards the evidence against the leader
- [stuck-but-ready](bugs/replication/stuck-but-ready.md): a node whose event loops or coordinator were frozen said that it was ready
- [two-copies-in-one-zone](bugs/replication/two-copies-in-one-zone.md): Two copies in one zone
- [two-cut-links-stop-a-journal](bugs/replication/two-cut-links-stop-a-journal.md): the controller fences one of the only two replicas that can work together
- [two-waits-before-standing-down](bugs/replication/two-waits-before-standing-down.md): Java's producer kept retrying at a deposed leader for 2.3 s after each loss of the controller; the fix was undone
- [unequal-heaps](bugs/replication/unequal-heaps.md): a leader with a large heap filled its followers' small ones with producers
- [uploads-starve-the-engine](bugs/replication/uploads-starve-the-engine.md): slow acknowledgements, not late moves, failed the campaign with a bucket

### Security and isolation

- [a-crowd-displaced-unanswered-hellos](bugs/security/a-crowd-displaced-unanswered-hellos.md): hellos now wait in borrowed places, and the latest new address goes first
- [a-crowds-questions-starved-metadata](bugs/security/a-crowds-questions-starved-metadata.md): every open-ended request was too large for what a tenant is sure of
- [a-deleted-topic-hid-its-journal-from-a-revocation](bugs/security/a-deleted-topic-hid-its-journal-from-a-revocation.md): the catalog no longer showed the tenant where it was still served
- [a-granted-right-is-refused](bugs/security/a-granted-right-is-refused.md): a node that hadn't heard of a new ACL gave an error that clients take as final
- [a-hang-up-read-byte-by-byte](bugs/security/a-hang-up-read-byte-by-byte.md): clients that left with writes unread held an event loop for 14 s
- [a-key-id-locked-its-tenant-out](bugs/security/a-key-id-locked-its-tenant-out.md): a connection became the tenant's before any signature was checked
- [a-large-first-request-was-cut-off](bugs/security/a-large-first-request-was-cut-off.md): over TLS, it spent a stranger's bytes before anybody had looked at its head
- [a-line-break-in-a-password](bugs/security/a-line-break-in-a-password.md): with a list of the places where users' text enters another language
- [a-new-login-met-a-hang-up](bugs/security/a-new-login-met-a-hang-up.md): a node catches up before a SCRAM challenge, and judges a PLAIN password again
- [a-request-waited-for-its-own-debt](bugs/security/a-request-waited-for-its-own-debt.md): a creation of 100,000 topics got no answer in 10 s
- [a-revocation-outlasts-lost-metadata](bugs/security/a-revocation-outlasts-lost-metadata.md): a revoked password came back after lost metadata if no node told of it just then
- [a-revocation-that-a-node-cannot-hear](bugs/security/a-revocation-that-a-node-cannot-hear.md): bounded to a minute on the small side of a split
- [a-revocation-was-confirmed-too-soon](bugs/security/a-revocation-was-confirmed-too-soon.md): only the operator's commands asked whether the nodes had heard
- [a-revoked-login-at-a-woken-node](bugs/security/a-revoked-login-at-a-woken-node.md): a request's sync brought the revocation, and nothing looked
- [a-revoked-login-returns-as-an-owner](bugs/security/a-revoked-login-returns-as-an-owner.md): rotate took a restricted login that no ACL named for a new one
- [a-revoked-operator-at-a-woken-node](bugs/security/a-revoked-operator-at-a-woken-node.md): an old reading of the operators' file still said yes
- [a-right-password-called-wrong](bugs/security/a-right-password-called-wrong.md): a cut-off node refused a new login for good
- [a-right-password-is-called-wrong](bugs/security/a-right-password-is-called-wrong.md): it judged by a catalog that it didn't have yet
- [a-salt-shows-that-a-login-exists](bugs/security/a-salt-shows-that-a-login-exists.md): open: SCRAM gives a stranger the salt and iterations that a tenant's client chose
- [a-stream-takes-every-allowance](bugs/security/a-stream-takes-every-allowance.md): a tenant's larger batch waited for as long as its stream ran
- [a-tab-acts-as-the-next-tenant](bugs/security/a-tab-acts-as-the-next-tenant.md): after a log-out, another tab kept its screen and took up the next session
- [a-woken-node-served-an-ended-session](bugs/security/a-woken-node-served-an-ended-session.md): the console and SQS judged by the metadata from before a pause
- [an-assignment-parsed-on-the-loop](bugs/security/an-assignment-parsed-on-the-loop.md): a SyncGroup of 16 KB held an event loop for 2.5 s
- [an-expired-node-kept-getting-clients](bugs/security/an-expired-node-kept-getting-clients.md): It led nothing, but Metadata and the door still offered it, and Java takes the handshake for fatal
- [denials-and-audit-lines-that-say-nothing](bugs/security/denials-and-audit-lines-that-say-nothing.md): a star in a denial, a topic deleted by id, and refusals that left no line
- [fetches-of-one-byte](bugs/security/fetches-of-one-byte.md): small fetches that waited for an old piece filled the heap
- [guessing-topics-through-an-upgrade](bugs/security/guessing-topics-through-an-upgrade.md): a tenant could learn which of another's topics exist
- [honest-names-that-crowd](bugs/security/honest-names-that-crowd.md): a Metadata request for a tenant's own numbered topics was refused
- [keys-without-an-order](bugs/security/keys-without-an-order.md): requests whose keys hashed alike held a thread for seconds
- [large-sqs-sends-got-in-one-after-another](bugs/security/large-sqs-sends-got-in-one-after-another.md): a send stopped being an overdraft, so the next one got in too
- [links-outlived-their-authority](bugs/security/links-outlived-their-authority.md): a node with a stolen key stayed in the cluster after a change of authority
- [long-polls-kept-their-parameters](bugs/security/long-polls-kept-their-parameters.md): an SQS request gave its memory back while it kept what it was sent
- [look-ups-with-public-certificates](bugs/security/look-ups-with-public-certificates.md): the console trusted only its own node's
- [many-surveys-at-once](bugs/security/many-surveys-at-once.md): nodes that were busy answering about health were taken for dead
- [members-bytes-that-stop-short](bugs/security/members-bytes-that-stop-short.md): one JoinGroup or SyncGroup froze all of a node's groups
- [names-that-held-the-coordinator](bugs/security/names-that-held-the-coordinator.md): Names that held the coordinator
- [one-id-under-many-names](bugs/security/one-id-under-many-names.md): a tenant pinned cores, even after it had been deleted
- [producer-ids-chosen-to-collide](bugs/security/producer-ids-chosen-to-collide.md): a tenant could slow its neighbours' writes
- [recompressed-batches-were-not-charged](bugs/producers/recompressed-batches-were-not-charged.md): a write was charged as sent, and kept as stored
- [refusing-without-parsing](bugs/security/refusing-without-parsing.md): a request for an API that isn't served held an event loop for 41 s
- [running-out-of-descriptors](bugs/security/running-out-of-descriptors.md): enough clients ended every node
- [sqs-senders-exceeded-bytes-in](bugs/billing/sqs-senders-exceeded-bytes-in.md): a large send waited for the debt at its head, and paid once it was parsed
- [the-audit-log-missed-sqs-and-settings](bugs/security/the-audit-log-missed-sqs-and-settings.md): a stolen key left no trace, and a change of retention looked like any other
- [two-revocations-at-once](bugs/security/two-revocations-at-once.md): both succeeded, and one login stayed
- [unread-metrics-took-the-buffers](bugs/security/unread-metrics-took-the-buffers.md): HTTP answers had no limit, and were in nobody's share
- [unread-sqs-replies-stopped-other-tenants](bugs/security/unread-sqs-replies-stopped-other-tenants.md): a reply was built whatever its tenant held
- [workers-kept-the-port-from-accepting](bugs/security/workers-kept-the-port-from-accepting.md): on a larger machine, a crowd of hellos made every login wait over a second

### Storage

- [a-backup-came-before-the-mark](bugs/bucket/a-backup-came-before-the-mark.md): a finalised cluster's catalog is saved only once the bucket lists its mark
- [a-bad-read-hid-a-sound-object-from-a-new-map](bugs/bucket/a-bad-read-hid-a-sound-object-from-a-new-map.md): the map took a rejected upload unread, since its replacement's directory had come back garbled
- [a-bad-sector-at-start](bugs/storage/a-bad-sector-at-start.md): one unreadable sector kept a node from ever starting
- [a-busy-node-blames-its-disk](bugs/storage/a-busy-node-blames-its-disk.md): the storage thread's wait for a core passed for a hung disk
- [a-busy-table-stops-its-journals-backups](bugs/bucket/a-busy-table-stops-its-journals-backups.md): a late partition now stays as the previous backup has it
- [a-cap-on-retention-deletes-last-values](bugs/storage/a-cap-on-retention-deletes-last-values.md): the full-disk runbook's cap emptied Kafka Connect's tables
- [a-crowded-partition-spares-nothing](bugs/storage/a-crowded-partition-spares-nothing.md): at 32 pieces, a cleaning took messages that were seconds old
- [a-damaged-checkpoint-called-sound](bugs/storage/a-damaged-checkpoint-called-sound.md): `journal verify` read only the copy that recovery needs
- [a-few-dead-megabytes-keep-a-file](bugs/storage/a-few-dead-megabytes-keep-a-file.md): what was too little to look for was enough to keep a file from counting as mostly dead
- [a-finished-restore-asked-for-a-new-cluster](bugs/bucket/a-finished-restore-asked-for-a-new-cluster.md): run again after its last step, it didn't say that it was done
- [a-follower-counts-what-was-trimmed](bugs/storage/a-follower-counts-what-was-trimmed.md): a journal without a quorum had an empty tenant refused for its quota
- [a-full-laggard-stops-consumers](bugs/storage/a-full-laggard-stops-consumers.md): it can't catch up, so nobody confirms the leader once the third is down
- [a-full-node-died-at-each-start](bugs/storage/a-full-node-died-at-each-start.md): it held its states twice, at a checkpoint, after a restart and while catching up
- [a-group-waits-for-the-bucket](bugs/bucket/a-group-waits-for-the-bucket.md): the end of an epoch is looked for on the disk first
- [a-grown-topic-had-its-restore-refused](bugs/bucket/a-grown-topic-had-its-restore-refused.md): partitions that were never compared counted as unexplained
- [a-laggard-reported-a-loss](bugs/bucket/a-laggard-reported-a-loss.md): it had evicted ahead of its own map, and took that for a hole
- [a-large-batch-ends-recovery](bugs/storage/a-large-batch-ends-recovery.md): the log's scanner took a sound batch for damage, at a restart, in the scrub and in a rebuild of the index
- [a-large-catalog-cannot-be-restored](bugs/bucket/a-large-catalog-cannot-be-restored.md): the restore's commands were four times the size that a node sends
- [a-late-backup-passed-for-healthy](bugs/bucket/a-late-backup-passed-for-healthy.md): the age is now that of the oldest message that the latest manifest lacks, and outlasts a change of leader
- [a-late-piece-was-listed-twice](bugs/bucket/a-late-piece-was-listed-twice.md): a late table stayed as it was, though an upload had since tiered what its copy held
- [a-late-table-shrank-with-a-rebuilt-map](bugs/bucket/a-late-table-shrank-with-a-rebuilt-map.md): a late table was cut where a rebuilt map ended
- [a-late-trim-spared-the-next-copy](bugs/storage/a-late-trim-spared-the-next-copy.md): a trim of a replaced copy counted as the new copy's
- [a-leap-of-the-monotonic-clock](bugs/storage/a-leap-of-the-monotonic-clock.md): it expired young messages, and so did a clock that ran fast
- [a-lost-copy-goes-unnoticed](bugs/bucket/a-lost-copy-goes-unnoticed.md): copies were used again unchecked
- [a-lost-node-ended-all-eviction](bugs/bucket/a-lost-node-ended-all-eviction.md): a replica that is down no longer has to show that it has the bucket
- [a-new-map-took-an-abandoned-historys-messages](bugs/bucket/a-new-map-took-an-abandoned-historys-messages.md): after going back to copied folders, a merged object stood in for offsets that were written again
- [a-node-exits-when-it-cannot-open-a-file](bugs/storage/a-node-exits-when-it-cannot-open-a-file.md): a shortage of file handles stopped the store, which now waits for one
- [a-node-exits-when-its-read-error-passes](bugs/storage/a-node-exits-when-its-read-error-passes.md): it stayed down unless something started it again; it now restarts in its own process
- [a-node-without-a-bucket-passed-for-healthy](bugs/bucket/a-node-without-a-bucket-passed-for-healthy.md): it warns, is demoted, fails its reads, and nothing is evicted or freed on its account
- [a-partition-came-and-went-between-backups](bugs/bucket/a-partition-came-and-went-between-backups.md): each journal now keeps a list of the pieces that it has dropped, and its backups carry it
- [a-pass-ends-within-an-indivisible-batch](bugs/storage/a-pass-ends-within-an-indivisible-batch.md): The pass takes that batch whole, and leaves its remaining keys to the next
- [a-rebuild-gave-up-on-an-eviction-that-was-nearly-done](bugs/bucket/a-rebuild-gave-up-on-an-eviction-that-was-nearly-done.md): an empty replica waits on while its leader halves what is left
- [a-rebuilt-map-took-a-rejected-rewrite](bugs/bucket/a-rebuilt-map-took-a-rejected-rewrite.md): an extent must now be read whole before it displaces another copy
- [a-repair-after-a-deletion](bugs/storage/a-repair-after-a-deletion.md): a repair that raced a topic's deletion kept its messages
- [a-replaced-copy-passed-for-saved](bugs/bucket/a-replaced-copy-passed-for-saved.md): a moved piece entered a backup while the cleaned copy that it lists was in none
- [a-restart-made-sound-backups-late](bugs/bucket/a-restart-made-sound-backups-late.md): a backup that was nearly two periods behind was followed by a whole period's pause
- [a-restore-leaves-journals-empty](bugs/bucket/a-restore-leaves-journals-empty.md): no manifest was taken for an empty journal
- [a-restore-loaded-forgotten-journals](bugs/bucket/a-restore-loaded-forgotten-journals.md): after lost metadata, stale folders passed for young journals
- [a-restore-lost-a-moved-table-to-one-damaged-backup](bugs/bucket/a-restore-lost-a-moved-table-to-one-damaged-backup.md): it fell back on an earlier manifest, which lacked the cleaned copy that another journal's counted on
- [a-restore-skips-backups-from-the-future](bugs/bucket/a-restore-skips-backups-from-the-future.md): the latest rests on no clock, and times are checked against the bucket's
- [a-restore-took-doubt-for-expiry](bugs/bucket/a-restore-took-doubt-for-expiry.md): a restore names a topic unless its backups prove that it was at its size limit, and checks names against the times at which the bucket stored them
- [a-restore-vouched-for-damaged-tables](bugs/bucket/a-restore-vouched-for-damaged-tables.md): a restore and a take-over read tables and shards back, and `--accept-missing` keeps each piece's longest intact stretch
- [a-restore-vouched-for-what-a-lost-run-lists](bugs/bucket/a-restore-vouched-for-what-a-lost-run-lists.md): a run of the map that was lost was passed over, and so were all the objects that it listed
- [a-restore-vouches-for-deleted-messages](bugs/bucket/a-restore-vouches-for-deleted-messages.md): backups are later than the time that they vouch for, so a restore now looks for deletions in between
- [a-restore-vouches-for-what-another-cluster-erases](bugs/bucket/a-restore-vouches-for-what-another-cluster-erases.md): the plan looks for heirs under every prefix that it needs
- [a-restored-piece-served-beyond-its-end](bugs/bucket/a-restored-piece-served-beyond-its-end.md): a rewrite joined its last extent with those that the backup's map listed after it
- [a-second-flush-proves-nothing](bugs/storage/a-second-flush-proves-nothing.md): The controller's log believed a second flush after a failed one
- [a-second-key-on-half-the-nodes](bugs/bucket/a-second-key-on-half-the-nodes.md): a tie warns on both sides
- [a-segment-rewritten-during-a-checkpoint](bugs/storage/a-segment-rewritten-during-a-checkpoint.md): the checkpoint named neither the segment nor its copy
- [a-short-lived-topic-had-its-restore-refused](bugs/bucket/a-short-lived-topic-had-its-restore-refused.md): its expiry passed for a deletion, since no backup has its messages
- [a-short-tail-waited-for-a-reserve-piece](bugs/storage/a-short-tail-waited-for-a-reserve-piece.md): 75 bytes kept a node with a full disk out, beside a piece that was kept for checkpoints
- [a-spared-value-and-its-tombstone-go-together](bugs/storage/a-spared-value-and-its-tombstone-go-together.md): a consumer that had read the value never saw its deletion
- [a-table-is-cleaned-a-stretch-at-a-time](bugs/storage/a-table-is-cleaned-a-stretch-at-a-time.md): a pass needed room for all that was left of the last copy; now a swap can keep copies
- [a-table-on-scarce-disks-was-never-cleaned](bugs/storage/a-table-on-scarce-disks-was-never-cleaned.md): A pass that has no room for its whole copy ends early, and still uses the later keys
- [a-take-over-waited-by-its-own-period](bugs/bucket/a-take-over-waited-by-its-own-period.md): nodes now mark their period under each prefix that they use
- [a-topic-without-a-policy-was-never-saved](bugs/bucket/a-topic-without-a-policy-was-never-saved.md): three places worked out how long a topic is kept, each in its own way
- [a-trim-by-the-old-retention](bugs/storage/a-trim-by-the-old-retention.md): nothing expires until a controller has confirmed the limits
- [a-trim-during-a-mend-stopped-backups](bugs/bucket/a-trim-during-a-mend-stopped-backups.md): trimmed batches passed for lost ones, so an upload stayed unproven for hours
- [a-whole-checkpoint-on-a-full-disk](bugs/storage/a-whole-checkpoint-on-a-full-disk.md): a full disk never got its space back once a whole checkpoint did not fit
- [a-write-was-refused-before-its-partition-moved](bugs/storage/a-write-was-refused-before-its-partition-moved.md): the write now waits while its partition moves
- [accepted-damage-takes-tiered-messages](bugs/bucket/accepted-damage-takes-tiered-messages.md): placeholders take the damaged batches' place
- [an-abandoned-historys-backups-stayed-the-newest](bugs/bucket/an-abandoned-historys-backups-stayed-the-newest.md): after going back to copied folders, new backups sorted below the old ones, or used their copies
- [an-earlier-restore-misses-a-moved-copy](bugs/bucket/an-earlier-restore-misses-a-moved-copy.md): wrong clocks chose a backup with the partition's new piece, and one from before the copy that it lists
- [an-early-pass-relied-on-another-journal](bugs/storage/an-early-pass-relied-on-another-journal.md): an accepted loss could leave keys with no value; and a first cleaning was given up again and again
- [an-empty-partitions-move-had-a-restore-refused](bugs/bucket/an-empty-partitions-move-had-a-restore-refused.md): nothing showed that its piece had taken no message before it was dropped
- [an-expiry-was-blamed-on-an-unwritten-partition](bugs/bucket/an-expiry-was-blamed-on-an-unwritten-partition.md): a dropped piece that the backups show no longer counts against unwritten partitions
- [an-outage-filled-the-window-for-pieces](bugs/bucket/an-outage-filled-the-window-for-pieces.md): reads that waited for the bucket kept every place in their tenant's window
- [an-overdue-pass-waited-for-the-next-period](bugs/bucket/an-overdue-pass-waited-for-the-next-period.md): a new leader begins it at once
- [changes-of-leader-put-off-erasing](bugs/bucket/changes-of-leader-put-off-erasing.md): each new leader began every period afresh
- [cleaned-batches-ignore-their-limits](bugs/storage/cleaned-batches-ignore-their-limits.md): survivors were packed to 256 KiB and compressed at the default level, whatever they came from
- [cleaning-rests-on-a-backlog](bugs/storage/cleaning-rests-on-a-backlog.md): a pass that ran out of room for keys waited a second before the next
- [cleaning-went-round-behind-an-abort](bugs/storage/cleaning-went-round-behind-an-abort.md): a pass that could get no further than the last one still made a whole copy
- [consumers-waited-at-what-the-lost-entries-had-deleted](bugs/bucket/consumers-waited-at-what-the-lost-entries-had-deleted.md): open: its fix gave up sound messages, and was undone
- [damage-under-uncommitted-entries](bugs/storage/damage-under-uncommitted-entries.md): a damaged segment was never mended
- [deleted-messages-stay-in-the-bucket](bugs/bucket/deleted-messages-stay-in-the-bucket.md): the objects of a lost epoch were never swept
- [descriptors-of-tables](bugs/storage/descriptors-of-tables.md): a descriptor leaked for each data file
- [disks-filled-between-ticks](bugs/storage/disks-filled-between-ticks.md): the first write that finds them full now looks for room itself
- [eviction-fell-behind-uploads](bugs/bucket/eviction-fell-behind-uploads.md): its second read had two connections, where uploads have up to sixteen
- [files-found-at-start](bugs/storage/files-found-at-start.md): two restored disks and a power cut lost messages
- [full-disks-leave-damage-unmended](bugs/storage/full-disks-leave-damage-unmended.md): a repair waits for room, and consumers for the repair
- [full-for-its-own-copies](bugs/storage/full-for-its-own-copies.md): a rewrite on a nearly full disk had quiet tenants refused, sometimes for good
- [full-replica-never-trimmed](bugs/storage/full-replica-never-trimmed.md): a replica left out for its full disk never came back
- [groups-took-the-checkpoints-room](bugs/storage/groups-took-the-checkpoints-room.md): on nearly full disks, commits filled what a renewal had freed, and then no deletion could be recorded
- [kafkajs-backs-off-from-a-node](bugs/bucket/kafkajs-backs-off-from-a-node.md): it now gets no records and no error; the other answers are worse
- [large-messages-stop-a-cleaning](bugs/storage/large-messages-stop-a-cleaning.md): their batches are now kept as they are
- [messages-are-evicted-unchecked](bugs/bucket/messages-are-evicted-unchecked.md): every byte is read back after the upload and before the eviction
- [moving-the-bucket-lost-messages](bugs/bucket/moving-the-bucket-lost-messages.md): restored prefixes are listed and copied, and a node that is left behind stops
- [new-controllers-claim-a-second-prefix](bugs/bucket/new-controllers-claim-a-second-prefix.md): the metadata records the claim, and without that record every node must agree
- [no-time-for-the-first-versions-backups](bugs/bucket/no-time-for-the-first-versions-backups.md): a restore of cluster version 1's backups states no time, and needs --accept-missing
- [nodes-disagree-on-the-prefix-or-key](bugs/bucket/nodes-disagree-on-the-prefix-or-key.md): nodes mark the place that they use, and most of them decide
- [one-gone-object-blocks-a-journals-map](bugs/bucket/one-gone-object-blocks-a-journals-map.md): a new map has whatever can be found
- [outdated-table-of-contents](bugs/storage/outdated-table-of-contents.md): a partition served another journal's batches
- [read-errors-that-pass](bugs/storage/read-errors-that-pass.md): read errors that pass made the store delete sound files
- [reads-that-fail-now-and-then-ended-a-start](bugs/storage/reads-that-fail-now-and-then-ended-a-start.md): a starting node exited with a bare "Input/output error" if only some of its store's reads failed
- [rebuilding-on-a-full-node](bugs/storage/rebuilding-on-a-full-node.md): moves to a full node never ended, and a full node was never replaced
- [replicas-without-the-bucket-evict](bugs/bucket/replicas-without-the-bucket-evict.md): an eviction waits for every replica's mark
- [retention-trimmed-an-unfinished-copy](bugs/storage/retention-trimmed-an-unfinished-copy.md): A copy that wasn't sealed yet passed for an open partition
- [samples-took-a-hang-up-for-an-outage](bugs/bucket/samples-took-a-hang-up-for-an-outage.md): the benchmark's failed requests were samples of objects that it had emptied, and real damage in MinIO raised no alert
- [scrubbing-across-restarts](bugs/storage/scrubbing-across-restarts.md): a large store that was often restarted was never checked to its end
- [segments-were-closed-early](bugs/storage/segments-were-closed-early.md): dead bytes in resting files were taken to be in the open segment, which cost a seventh more writing
- [short-retention-is-not-backed-up](bugs/bucket/short-retention-is-not-backed-up.md): they are now uploaded, unless they keep less than a restore may lose
- [skipped-surveys-free-nothing](bugs/storage/skipped-surveys-free-nothing.md): only the head of the surveys' queue was looked at
- [sound-copies-were-evicted-for-a-damaged-object](bugs/bucket/sound-copies-were-evicted-for-a-damaged-object.md): an ordinary eviction reads the whole object back again; only a rebuild trusts the first proof
- [state-outgrew-a-followers-heap](bugs/storage/state-outgrew-a-followers-heap.md): followers report what they hold, and transactions' limits follow the heap
- [stepping-over-damage](bugs/storage/stepping-over-damage.md): stepping over one damaged message could take hours
- [stores-that-differ-from-the-usual](bugs/bucket/stores-that-differ-from-the-usual.md): deadlines follow sizes, and a refused key holds up no other
- [take-over-marks-the-wrong-prefix](bugs/bucket/take-over-marks-the-wrong-prefix.md): it checks the owner, and asks whether any node still runs
- [take-over-trusts-marks-from-before-a-rollback](bugs/bucket/take-over-trusts-marks-from-before-a-rollback.md): only a finalised cluster's silence shows that it has stopped
- [tenants-are-not-saved-before-the-first-topic](bugs/bucket/tenants-are-not-saved-before-the-first-topic.md): only journal 0's leader saved the catalog
- [the-catalog-was-not-saved-without-journal-0](bugs/bucket/the-catalog-was-not-saved-without-journal-0.md): one node now stands in, with a clock that goes on from the latest backup's
- [the-pool-took-the-replies-memory](bugs/bucket/the-pool-took-the-replies-memory.md): with a heap of 256 MiB, large messages and a slow bucket, nodes ran out of direct memory
- [two-full-replicas](bugs/storage/two-full-replicas.md): two full disks stopped a partition for a minute while others had room
- [two-savers-of-the-catalog-share-a-name](bugs/bucket/two-savers-of-the-catalog-share-a-name.md): two nodes saved it in the same millisecond
- [two-tables-took-turns-at-being-late](bugs/bucket/two-tables-took-turns-at-being-late.md): a journal's backups failed for as long as both were written and cleaned; both now wait for a whole backup
- [unscrubbed-checkpoints](bugs/storage/unscrubbed-checkpoints.md): silent damage cost a node its whole store at the next restart
- [verify-named-sound-offsets-as-lost](bugs/bucket/verify-named-sound-offsets-as-lost.md): a lost map was blamed for what is still on the disks
- [versions-stay-behind-delete-markers](bugs/bucket/versions-stay-behind-delete-markers.md): erasure asks the bucket about versions, and sweeps hidden keys
- [written-partitions-exhaust-the-heap](bugs/storage/written-partitions-exhaust-the-heap.md): nothing was refused for the nodes' memory

### Testing and measuring

- [a-backlog-counted-as-the-next-stall](bugs/tests/a-backlog-counted-as-the-next-stall.md): a campaign struck again while the hot producer still held the last outage's messages
- [a-burst-test-raced-an-election](bugs/tests/a-burst-test-raced-an-election.md): followers that had heard nothing for a second could win a vote as the network healed
- [a-connection-between-two-loops](bugs/tests/a-connection-between-two-loops.md): a fixture stopped its loops, and missed the connection that neither held
- [a-full-run-on-shared-cores](bugs/tests/a-full-run-on-shared-cores.md): only WRITES_RESUME broke, and three of them matched 0.3.0 on cores of their own
- [looks-in-step-with-a-timer](bugs/tests/looks-in-step-with-a-timer.md): a healed node never seemed idle, since every look fell on a workload's timer
- [the-generators-groups-were-not-the-services](bugs/tests/the-generators-groups-were-not-the-services.md): shards shared their groups, and look-ups queued for new logins
- [the-idle-check-looked-late](bugs/tests/the-idle-check-looked-late.md): the simulator took traffic just before its deadline for late

### The controller

- [a-blank-node-answers-for-any-cluster](bugs/controller/a-blank-node-answers-for-any-cluster.md): and its empty usage was taken for the lost node's
- [a-blank-node-joins-whoever-dials](bugs/controller/a-blank-node-joins-whoever-dials.md): an empty node at another cluster's old address joined that one
- [a-catalog-too-large-to-send](bugs/controller/a-catalog-too-large-to-send.md): a new node gathers it in parts
- [a-changing-catalog-never-arrived](bugs/controller/a-changing-catalog-never-arrived.md): each part came from a newer image; parts now double while the catalog changes
- [a-controller-out-of-reach](bugs/controller/a-controller-out-of-reach.md): a controller that kept its quorum but lost its other links fenced everybody
- [a-drained-node-that-came-back](bugs/controller/a-drained-node-that-came-back.md): a pause undid a finished decommission
- [a-first-election-ignores-a-slow-disk](bugs/controller/a-first-election-ignores-a-slow-disk.md): a candidate timed only its earlier appends, so it gave up its first election
- [a-full-disk-empties-the-term-file](bugs/controller/a-full-disk-empties-the-term-file.md): after an election on full disks, the controllers wait for an operator
- [a-full-link-excused-a-slow-disk](bugs/controller/a-full-link-excused-a-slow-disk.md): links filled behind the disk, and each such second put off the demotion
- [a-live-quorum-yields-to-a-loss](bugs/controller/a-live-quorum-yields-to-a-loss.md): nodes join a later era only once their own controllers can be no quorum
- [a-longer-path-cuts-a-sound-node](bugs/controller/a-longer-path-cuts-a-sound-node.md): a follower's delay was measured from the best that it had ever had
- [a-move-with-a-lost-controller-disk](bugs/controller/a-move-with-a-lost-controller-disk.md): a moved cluster elected nobody if a controller that is no seed had an empty disk
- [a-move-without-the-list-of-controllers](bugs/controller/a-move-without-the-list-of-controllers.md): seeds passed on only the controllers that a file of hints named
- [a-moved-cluster-does-not-come-back](bugs/controller/a-moved-cluster-does-not-come-back.md): nodes and voters that were no seeds were sought only at their old addresses
- [a-moved-leader-records-its-old-address](bugs/controller/a-moved-leader-records-its-old-address.md): after a whole cluster moved, a restarted controller could wait for ever
- [a-new-cluster-takes-a-live-ones-id](bugs/controller/a-new-cluster-takes-a-live-ones-id.md): after an accepted loss, because one of its addresses had been the other's
- [a-new-node-at-an-old-address](bugs/controller/a-new-node-at-an-old-address.md): its answer was taken for the lost node's too, and stored bytes were billed twice
- [a-read-error-in-a-small-file-ends-a-start](bugs/controller/a-read-error-in-a-small-file-ends-a-start.md): the checks for an upgrade threw whatever their reads did
- [a-second-cluster-on-empty-folders](bugs/controller/a-second-cluster-on-empty-folders.md): empty controllers founded a new cluster beside the running nodes
- [a-stuck-controller-gives-way](bugs/controller/a-stuck-controller-gives-way.md): the quorum kept renewing the term of a controller that decided nothing
- [a-term-ends-during-a-reply](bugs/controller/a-term-ends-during-a-reply.md): Ratis closed its count of pending requests under the thread that was replying to one
- [a-twin-that-the-voters-forgot](bugs/controller/a-twin-that-the-voters-forgot.md): a refused duplicate took a node's id once the voters had restarted
- [a-voter-of-a-lost-history](bugs/controller/a-voter-of-a-lost-history.md): a controller kept metadata whose loss had been accepted, and brought it back when it led
- [a-voter-of-the-last-format](bugs/controller/a-voter-of-the-last-format.md): an old controller's files were taken in if the store was empty
- [a-voter-that-nobody-hears](bugs/controller/a-voter-that-nobody-hears.md): a controller that was cut off counted towards "healthy" and "safe to stop"
- [an-empty-controller-answers-for-a-live-cluster](bugs/controller/an-empty-controller-answers-for-a-live-cluster.md): `quire status` and the bill took a new cluster's controller for a lost one
- [an-expired-controller-is-called-absent](bugs/controller/an-expired-controller-is-called-absent.md): it went on leading over its open links, where no command could reach it
- [changed-list-of-controllers](bugs/controller/changed-list-of-controllers.md): a list with other ids was accepted, and later split the brain
- [cold-start-after-a-clean-stop](bugs/controller/cold-start-after-a-clean-stop.md): After a clean stop of all nodes, no journal waits for one that stays down
- [cuts-use-up-a-partitions-pieces](bugs/controller/cuts-use-up-a-partitions-pieces.md): with a long retention, a node that slowed often ended with half a share for a week
- [drained-on-a-starting-nodes-word](bugs/controller/drained-on-a-starting-nodes-word.md): `decommission` said "holds nothing" of a node that held all its replicas
- [empty-seeds-take-over-a-live-cluster](bugs/controller/empty-seeds-take-over-a-live-cluster.md): a zone returned empty, and the command that status offered emptied the other two
- [full-links-were-called-healthy](bugs/controller/full-links-were-called-healthy.md): a node said that it held tenants back only while quiet writes were late
- [one-slow-link-cuts-a-sound-node](bugs/controller/one-slow-link-cuts-a-sound-node.md): absence from any one in-sync set counted as the worst lateness
- [power-cuts-under-the-controllers](bugs/controller/power-cuts-under-the-controllers.md): the names of the voters' files were never flushed
- [ratis-closes-under-its-own-threads](bugs/controller/ratis-closes-under-its-own-threads.md): a commit or a step-down could go on after the voter had closed
- [settings-filled-every-heap](bugs/controller/settings-filled-every-heap.md): the limit counted topics, and a catalog that was too full couldn't start
- [slow-controller-disk](bugs/controller/slow-controller-disk.md): one slow disk slowed every failover
- [slow-disks-prevent-failover](bugs/controller/slow-disks-prevent-failover.md): each election was given up before its votes were flushed
- [slow-flushes-passed-for-broken-links](bugs/controller/slow-flushes-passed-for-broken-links.md): a leader was demoted for its links when every disk was slow; the test had passed by its seed
- [stale-metadata-behind-a-one-way-cut](bugs/controller/stale-metadata-behind-a-one-way-cut.md): a node heard the controller but couldn't reach it
- [stragglers-after-a-stall-are-fenced](bugs/controller/stragglers-after-a-stall-are-fenced.md): the patience for a stall of most nodes ended the moment that half had answered
- [the-next-controller-fences-for-every-journal](bugs/controller/the-next-controller-fences-for-every-journal.md): `safe-to-stop` checked the leading controller's heirs only against its own journals
- [the-planner-fed-a-node-that-held-writes-back](bugs/controller/the-planner-fed-a-node-that-held-writes-back.md): a leader that accepted little looked idle, and was given a fifth of all hot partitions

### Threads and CPU

- [the-links-ran-outside-the-guard](bugs/replication/the-links-ran-outside-the-guard.md): a task that threw could stop all hot traffic silently
