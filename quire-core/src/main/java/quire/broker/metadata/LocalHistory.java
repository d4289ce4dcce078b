package quire.broker.metadata;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.Host;
import quire.feature.moves.JournalCount;
import quire.model.entry.Payload;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Lineage;
import quire.model.metadata.Member;
import quire.model.metadata.MetadataPosition;
import quire.model.metadata.Topic;
import quire.partition.Partition;
import quire.protocol.NodeHistory;
import quire.storage.Replica;
import quire.storage.Store;

/** What this node can tell the controllers of the cluster's past, in case they have lost some of it. */
final class LocalHistory {
    private static final Logger LOG = LoggerFactory.getLogger(LocalHistory.class);

    private final Member self;
    private final ClusterState cluster;
    private final Store store;
    private final IntConsumer giveUpReplica;
    private final Host host;
    private final long highestTopicNumber;
    private MetadataPosition onDisk;
    private boolean hasRegistered;

    LocalHistory(Member self, ClusterState cluster, Store store, IntConsumer giveUpReplica, Host host) {
        this.self = self;
        this.cluster = cluster;
        this.store = store;
        this.giveUpReplica = giveUpReplica;
        this.host = host;
        this.onDisk = Stream.concat(
                        Stream.of(host.savedBookmark(store.clusterId())),
                        store.journals().stream().map(store::replica).map(LocalHistory::seenBy))
                .max(Comparator.comparingInt(MetadataPosition::era).thenComparingLong(MetadataPosition::version))
                .orElseThrow();
        this.highestTopicNumber = store.journals().stream()
                .map(store::replica)
                .flatMapToLong(LocalHistory::partitionsIn)
                .map(Topic::numberOf)
                .max()
                .orElse(0);
    }

    /** The last batches may have been acknowledged, though after a crash no replica knows them to be committed. */
    private static LongStream partitionsIn(Replica replica) {
        LongStream uncommitted = LongStream.range(replica.committedEnd(), replica.end())
                .flatMap(position -> replica.entry(position).payload() instanceof Payload.Batch batch
                        ? LongStream.of(batch.partitionId())
                        : LongStream.empty());
        return LongStream.concat(replica.state().partitions().stream().mapToLong(Partition::id), uncommitted);
    }

    /** Only committed metadata is ever seen, so an entry is evidence whether or not it commits. */
    private static MetadataPosition seenBy(Replica replica) {
        for (long position = replica.end() - 1; position >= replica.committedEnd(); position--) {
            if (replica.entry(position).payload() instanceof Payload.MetadataSeen(MetadataPosition seen, int _)) {
                return seen;
            }
        }
        return replica.state().metadataSeen();
    }

    NodeHistory describe() {
        return new NodeHistory(onDisk, cluster.position(), heldLogs(), highestTopicNumber);
    }

    private List<NodeHistory.HeldLog> heldLogs() {
        return store.journals().stream()
                .filter(journal -> store.replica(journal).end() > 0)
                .map(this::logOf)
                .toList();
    }

    private NodeHistory.HeldLog logOf(int journal) {
        Replica replica = store.replica(journal);
        return new NodeHistory.HeldLog(journal, replica.epochBefore(replica.end()), JournalCount.in(replica));
    }

    /** Called whenever the metadata of a registered node advances, before its journals hear of that. */
    void advanced() {
        if (!hasRegistered) {
            hasRegistered = true;
            leaveLostHistory();
            onDisk = MetadataPosition.NONE;
        }
        host.saveBookmark(cluster.clusterId(), cluster.position());
    }

    private void leaveLostHistory() {
        boolean knewMore = !cluster.includes(onDisk);
        if (knewMore) {
            LOG.warn(
                    "This node knew metadata, up to version {}, that the controllers have lost, and an operator has accepted"
                            + " the loss. It takes theirs, and sets aside the messages of topics that they don't know.",
                    onDisk.version());
        }
        // The saved position may lag or be lost, so it can show neither that a log is sound nor that it has yet to be
        // dropped.
        Lineage.Era era = cluster.lineage().era();
        List<Integer> forked = heldLogs().stream()
                .filter(log -> era.forkedJournals().contains(log.journal()) && log.lastEpoch() < era.number())
                .map(NodeHistory.HeldLog::journal)
                .filter(journal ->
                        knewMore || !cluster.topology().journal(journal).hasDiskOf(self))
                .toList();
        if (!forked.isEmpty()) {
            LOG.warn("This node copies journals {} afresh, since they went on without it from lost metadata", forked);
            forked.forEach(giveUpReplica::accept);
        }
    }
}
