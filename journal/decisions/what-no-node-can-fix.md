# What no node can fix
<!-- index: Testing and measuring | the known issues that stay, each with the two histories that a node can't tell apart, or the promise that a fix would break -->

A known issue may stay only if a real attempt has failed, or no fix is possible. Most arguments here have one form: two histories give a node the same bytes, and need different answers.

## No fix exists

| Issue | Argument |
|---|---|
| [A silent node without a door](../bugs/reads/default-clients-and-a-frozen-leader.md) | The client waits on a connection to a process that does nothing. The protocol lets no other node speak first, and only something on that connection's path can reset it. That is what the door is. |
| [Unbilled seconds](usage-lives-in-journals.md) | Sending a reply and committing its charge are two steps, and a crash can fall between them. Charging first bills for replies that were never sent. It would narrow the error, for a commit before every fetch, but turn it against the tenant. |
| [A revoked login on a cut-off node](../bugs/security/a-revocation-that-a-node-cannot-hear.md) | The node sees the same silence whether the controllers have stopped, or have revoked a login beyond a cut. It is promised to go on serving in the first case. |
| [Listings of groups](../bugs/groups/listing-leaves-groups-out.md#what-cant-be-done) | A client that joins the nodes' answers needs each group in exactly one of them, and no request says which nodes it asks. |
| [An abandoned request](../bugs/reads/an-abandoned-request-takes-effect-late.md) | A request that was delayed, and whose hang-up was lost, has the bytes of one that was just sent. Requests carry no time, and a node can't ask a client anything. |
| Two unreadable ends of a log | The third replica may be whole, or an old copy whose only disproof is in those sectors. [Going on](../bugs/storage/a-bad-sector-at-start.md) loses acknowledged messages in the second case. |
| A node that suddenly gets no CPU is fenced | For those 1.5 s it sends what a dead node sends. A longer wait only moves the limit, and adds itself to every failover. |
| Writes are refused while a replica is copied | A write needs two flushed copies, and no other journal may take the partition. Only a copy makes the second. |
| Another program takes the disks | A move ends by a flushed write, and such a disk takes none. Any reserve is finite. |
| [A retry over a day late](../bugs/producers/a-live-producer-forgotten.md) | Telling it from a new batch takes a row for every producer there has ever been, also for a tenant that retains nothing. |
| [Exit code 143](../bugs/commands/sigterm-during-the-start.md) | A process has no handler until it has run some code. Two ways to narrow the window failed. |
| [kafkajs drops part of a `send`](../bugs/producers/kafkajs-drops-a-partition-from-its-retry.md) | The dropped messages went to a node that died, and no living node hears of them. |
| kafkajs and [librdkafka](../bugs/producers/a-refusal-makes-librdkafka-repeat-others.md) repeat stored messages | The repeat has a new sequence or epoch, as does an application's second message with the same contents, which must be stored. |
| [librdkafka lowers its offset](../bugs/groups/a-full-queue-lowers-commits.md#what-is-left) | The repeat has the bytes of a deliberate step back. |
| librdkafka's older listing | It ignores a broken connection, which is all that a dead node can give. |
| [A login that was revoked before the finalisation](../bugs/security/a-revoked-login-returns-as-an-owner.md) | Cluster version 1 kept nothing of it, so its name is like any new label. Refusing every new label would end the documented rotation for those tenants. |

## A fix exists, and breaks something else

| Issue | What it would take |
|---|---|
| `acks=0` without a controller | Such a producer reads no replies, so a close is its only news of a refusal. Keeping the connection would spare its other partitions, and silently drop this one's messages, even after the journal has a leader elsewhere. |
| [Producer ids without a controller](../bugs/producers/producer-ids-without-a-quorum.md) | Ids that a node makes up by itself aren't ordered, and both forgetting producers and recovering from lost metadata rely on their order. |
| [Three full replicas wait a minute](../bugs/storage/two-full-replicas.md) | Copying at once was tried. It copies a journal twice that retention is about to free, and mostly for the tenant that is filling the disks, since the others' partitions have moved. |
| [A link that drops the excess](../bugs/replication/consumers-fill-a-link.md) | A steady load that begins to meet losses is also what a failing card shows. Excusing it would leave such a node its journals. Pacing all replies would prevent the losses, and hasn't been tried. |
| A disk that can't read whose it is | Starting empty would overwrite what may be another node's disk, or a passing error's only copy. The operator can tell, and the node can't. |
