package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quire.model.Outcome;
import quire.model.entry.SealedPiece;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalRow;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.storage.disk.SimulatedDisk;

/** Three journals that share no node, so that each can lose entries by itself. The controllers are on A's nodes. */
abstract class LossStory {
    final SimulatedCluster cluster;
    final SimulatedPartition orders;
    final int a;
    final int b;
    final int c;

    /** One replica's disk as it once was. */
    record Backup(int journal, SimulatedNode node, SimulatedDisk disk) {}

    LossStory(long seed) {
        cluster = SimulatedCluster.withNodes(9).seed(seed).start();
        orders = createOn("acme.orders", 0);
        a = orders.journal();
        b = createOn("other.b", 3).journal();
        c = createOn("other.c", 6).journal();
    }

    private SimulatedPartition createOn(String topic, int firstNode) {
        return cluster.createPartitionOn(topic, Map.of(), cluster.nodes().subList(firstNode, firstNode + 3));
    }

    void write(String... texts) {
        Stream.of(texts).forEach(text -> orders.produce(text).awaitAcknowledged());
    }

    JournalRow row(int journal) {
        return cluster.topology().journal(journal);
    }

    List<SimulatedNode> nodesOf(int journal) {
        return row(journal).replicas().stream().map(cluster::node).toList();
    }

    Backup backUp(int journal) {
        cluster.runFor(ofSeconds(1));
        SimulatedNode node = nodesOf(journal).getLast();
        return new Backup(journal, node, node.copyDisk());
    }

    Backup nothingOf(int journal) {
        return new Backup(journal, nodesOf(journal).getLast(), new SimulatedDisk());
    }

    /** Leaves each journal with nothing but its backup, on a node outside the in-sync set, so that it waits. */
    void spoil(Backup... backups) {
        for (Backup backup : backups) {
            backup.node().kill();
            cluster.runUntil(() -> row(backup.journal()).memberOn(backup.node().id()) == null, ofSeconds(15));
        }
        for (Backup backup : backups) {
            nodesOf(backup.journal()).forEach(SimulatedNode::wipeDisk);
            backup.node().replaceDisk(backup.disk());
        }
        cluster.heal();
        cluster.runFor(ofSeconds(5));
    }

    void accept(int journal) {
        assertThat(row(journal).hasLeader()).isFalse();
        assertThat(cluster.administer(new AdminCommand.AcceptLoss(journal)).isOk())
                .isTrue();
    }

    void goBackTo(Backup... backups) {
        spoil(backups);
        Stream.of(backups).forEach(backup -> accept(backup.journal()));
        settle();
    }

    /** Nodes that ran on lost metadata stop once, and are started again. */
    void settle() {
        cluster.heal();
        cluster.runFor(ofSeconds(3));
        cluster.healAndSettle();
        cluster.runFor(ofSeconds(3));
        assertPiecesAreInOrder(orders);
    }

    /** Their machines go back as a whole while all who knew better are down, so nobody can object. */
    Runnable backUpControllersWithTheStoresOf(int... journals) {
        cluster.runFor(ofSeconds(1));
        Runnable rollBack = cluster.backUpControllers();
        List<SimulatedNode> nodes = IntStream.of(journals)
                .boxed()
                .flatMap(journal -> nodesOf(journal).stream())
                .sorted(Comparator.comparingInt(SimulatedNode::id))
                .toList();
        List<SimulatedDisk> disks = nodes.stream().map(SimulatedNode::copyDisk).toList();
        return () -> {
            cluster.nodes().forEach(SimulatedNode::kill);
            rollBack.run();
            for (int i = 0; i < nodes.size(); i++) {
                nodes.get(i).replaceDisk(disks.get(i));
                nodes.get(i).start();
            }
            cluster.runFor(ofSeconds(15));
        };
    }

    void letTheOthersObjectAndAcceptTheLoss() {
        cluster.heal();
        cluster.runFor(ofSeconds(5));
        assertThat(nodesOf(b)).allMatch(node -> orders.ledBy(node) == null);
        cluster.acceptLossAtController();
    }

    /** The restart keeps the controller from telling which journals have gone on. */
    void restartAllAndAcceptTheLoss() {
        cluster.heal();
        cluster.runFor(ofSeconds(5));
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.heal();
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.forksAtController()).isEmpty();
        cluster.acceptLossAtController();
    }

    boolean isSetAside(String text) {
        return cluster.nodes().stream()
                .flatMap(node -> node.filesHolding(text).stream())
                .anyMatch(file -> file.startsWith("given-up-"));
    }

    /** One open piece, where the route says, and besides it only those that it lists. */
    void assertPiecesAreInOrder(SimulatedPartition partition) {
        List<String> held = new ArrayList<>();
        for (JournalRow row : cluster.topology().journals()) {
            cluster.node(row.leader())
                    .piecesOf(partition, row.id())
                    .forEach(each -> held.add(describe(
                            each.piece().number(), row.id(), each.piece().sealed())));
        }
        List<String> allowed =
                new ArrayList<>(List.of(describe(partition.route().piece(), partition.journal(), false)));
        for (SealedPiece listed : partition.earlierPieces()) {
            allowed.add(describe(listed.number(), listed.journal(), true));
            assertThat(listed.isEmpty() || held.contains(allowed.getLast()))
                    .as("%s is held", listed)
                    .isTrue();
        }
        assertThat(held).isSubsetOf(allowed);
    }

    private static String describe(int number, int journal, boolean sealed) {
        return (sealed ? "sealed" : "open") + " piece " + number + " in journal " + journal;
    }

    /** Deletes all messages before an offset, and lets the earlier pieces' journals hear of it. */
    void deleteBefore(long offset) {
        Outcome outcome;
        SimulatedNode asked;
        do {
            cluster.runUntil(orders::isServed, ofSeconds(10));
            asked = orders.leader();
            outcome = cluster.await(orders.trimVia(asked, offset));
            // A journal may be handed back to its preferred leader at any time. No other refusal is excused.
        } while (outcome == Outcome.NOT_LEADER && orders.row().leader() != asked.id());
        assertThat(outcome).isEqualTo(Outcome.OK);
        cluster.runFor(ofSeconds(5));
    }

    long startOffset() {
        return requireNonNull(orders.ledBy(orders.leader()))
                .startOffset(orders.route().pieceId());
    }

    int clientEpoch() {
        return orders.route().clientEpoch(orders.row().epoch());
    }
}
