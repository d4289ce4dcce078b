package quire.simulator;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import quire.feature.transactions.partition.PartitionEntry;
import quire.feature.transactions.protocol.Coordinators;
import quire.feature.transactions.state.CoordinatorEntry;
import quire.model.entry.FeaturePayload;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** The groups' shards, which here only coordinate transactions. Clients and operators leave their topic alone. */
final class SimulatedCoordinators {
    /** The {@link IdempotentProducer}s and the {@link EpochAger} take the lowest ids without asking. */
    private static final int TAKEN_PRODUCER_IDS = 8;

    private final SimulatedCluster cluster;

    /** By transactional id, the last transaction whose end all its partitions have confirmed. */
    private final Map<String, Long> settledSerials = new HashMap<>();

    private boolean exist;

    SimulatedCoordinators(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** For a cluster without faults. */
    void create() {
        if (!exist) {
            exist = true;
            cluster.createTopic(Topic.GROUPS, 2, Map.of(Topic.RETENTION_MS, "-1"));
            for (int i = 0; i < TAKEN_PRODUCER_IDS; i++) {
                cluster.await(cluster.activeController().broker().newProducerId());
            }
        }
    }

    boolean own(Topic topic) {
        return exist && topic.name().equals(Topic.GROUPS);
    }

    /** As the controller has it. */
    JournalRow journalOf(String transactionalId) {
        Route shard = Objects.requireNonNull(
                Coordinators.routeOf(cluster.consensus.committed().catalog(), transactionalId));
        return cluster.topology().journal(shard.journal());
    }

    boolean keepsPromisesFor(String transactionalId) {
        return !cluster.invariants.journal(journalOf(transactionalId).id()).forfeited;
    }

    void onCommit(FeaturePayload entry) {
        if (entry instanceof CoordinatorEntry.Settle(String id, long serial)) {
            settledSerials.put(id, serial);
        } else if (entry instanceof PartitionEntry.BeginTransaction begin
                && begin.serial()
                        <= settledSerials.getOrDefault(begin.producer().transactionalId(), 0L)
                && keepsPromisesFor(begin.producer().transactionalId())
                && cluster.partition(begin.pieceId()).keepsPromises()
                && cluster.partition(begin.pieceId()).exists()) {
            throw cluster.world.violation(
                    "a partition has confirmed a transaction's end, and then committed %s", begin);
        }
    }
}
