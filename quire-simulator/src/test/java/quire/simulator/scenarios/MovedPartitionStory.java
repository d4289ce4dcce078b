package quire.simulator.scenarios;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import quire.broker.BrokerStatus.ReplicaStatus;
import quire.broker.LedJournal;
import quire.feature.retention.TrimMessage;
import quire.model.entry.SealedPiece;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalRow;
import quire.simulator.Blueprint;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNetwork.Hold;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** One partition, which alone has messages, and three journals for it with three different leaders. */
abstract class MovedPartitionStory {
    /** That of each batch from {@link SimulatedPartition#fill}. */
    static final int BATCH_BYTES = 565;

    final SimulatedCluster cluster;
    final SimulatedPartition orders;
    final List<SimulatedPartition> others;
    final int first;
    final int second;
    final int third;

    MovedPartitionStory() {
        this(SimulatedCluster.withNodes(6));
    }

    MovedPartitionStory(Blueprint blueprint) {
        cluster = blueprint.journalsPerNode(2).start();
        orders = cluster.createPartition("acme.orders");
        others = cluster.createTopic("other.wide", 100, Map.of());
        first = orders.journal();
        cluster.healAndSettle();
        second = journalAwayFrom(List.of(first));
        third = journalAwayFrom(List.of(first, second));
    }

    private int journalAwayFrom(List<Integer> taken) {
        List<Integer> nodes =
                taken.stream().flatMap(id -> row(id).replicas().stream()).toList();
        return cluster.topology().journals().stream()
                .filter(row -> taken.stream().noneMatch(id -> row(id).leader() == row.leader()))
                .min(Comparator.comparingLong(
                        row -> row.replicas().stream().filter(nodes::contains).count()))
                .orElseThrow()
                .id();
    }

    JournalRow row(int journal) {
        return cluster.topology().journal(journal);
    }

    /** Leaves ten messages in each of the three journals. */
    void spreadThirtyMessages() {
        orders.fill(10);
        orders.moveTo(second);
        orders.fill(10);
        orders.moveTo(third);
        orders.fill(10);
    }

    void configure(SimulatedPartition partition, String setting, long value) {
        cluster.administer(new AdminCommand.ConfigureTopic(
                partition.topic().number(), Map.of(setting, Long.toString(value)), List.of()));
    }

    Hold hold(Class<? extends TrimMessage> kind) {
        return cluster.network().hold(sent -> kind.isInstance(sent.message()));
    }

    Hold holdTrimMessagesTo(int journal) {
        return cluster.network()
                .hold(sent -> sent.message() instanceof TrimMessage message && message.journal() == journal);
    }

    LedJournal led() {
        return requireNonNull(orders.ledBy(orders.leader()));
    }

    long start() {
        return led().startOffset(orders.route().pieceId());
    }

    List<Integer> earlierPieces() {
        return led().history(orders.route().pieceId()).stream()
                .map(SealedPiece::number)
                .toList();
    }

    long batchesIn(int journal) {
        return most(journal, ReplicaStatus::retainedBytes) / BATCH_BYTES;
    }

    long piecesIn(int journal) {
        return most(journal, ReplicaStatus::partitions);
    }

    long most(int journal, ToLongFunction<ReplicaStatus> measure) {
        return cluster.nodes().stream()
                .filter(SimulatedNode::isRunning)
                .flatMap(node -> node.broker().status().replicas().stream())
                .filter(replica -> replica.journal() == journal)
                .mapToLong(measure)
                .max()
                .orElseThrow();
    }

    /** For a partition that hasn't moved or been cleaned. */
    boolean isWritingACopy() {
        return orders.leader().piecesOf(orders, first).size() > 1;
    }
}
