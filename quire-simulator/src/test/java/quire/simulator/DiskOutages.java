package quire.simulator;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quire.model.metadata.AdminCommand;

/** The faults after which only a comparison of all members' disks, or an operator's word, can say which log is complete. */
final class DiskOutages {
    /** Longer than a command can be under way. */
    private static final long WORD_IN_FLIGHT = 10 * World.SECOND;

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final Operator operator;
    private final Predicate<SimulatedNode> areDisksSoundBesides;
    private final Consumer<Runnable> endLater;
    private List<OldCopy> pair = List.of();
    private long wordInFlightUntil;

    DiskOutages(
            SimulatedCluster cluster,
            Operator operator,
            Predicate<SimulatedNode> areDisksSoundBesides,
            Consumer<Runnable> endLater) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("disks in outages");
        this.operator = operator;
        this.areDisksSoundBesides = areDisksSoundBesides;
        this.endLater = endLater;
    }

    /** Draws those that one schedule has. */
    List<Runnable> kinds() {
        return Stream.<Runnable>of(this::giveUpOnANode, this::rollBackTwoDisks, this::copyEveryDisk)
                .filter(_ -> random.chance(0.15))
                .toList();
    }

    /** To give up on a node is to treat its disk as the one bad disk. */
    boolean isAnyNodeGivenUp() {
        return world.now() < wordInFlightUntil
                || cluster.nodes().stream()
                        .anyMatch(
                                node -> !node.isRetired() && cluster.topology().isLost(node.id()));
    }

    /** It comes back all the same, perhaps without ever having stopped. */
    private void giveUpOnANode() {
        SimulatedNode node = random.oneOf(cluster.nodes());
        if (!areDisksSoundBesides.test(node)) {
            return;
        }
        Runnable end = random.oneOf(
                        List.of(Fault.POWER_LOSS, Fault.POWER_LOSS, Fault.PAUSE, Fault.ISOLATION, Fault.MUTE))
                .strike(cluster, node);
        if (random.chance(0.7)) {
            List<SimulatedNode> others =
                    cluster.nodes().stream().filter(other -> other != node).toList();
            others.forEach(SimulatedNode::losePower);
            others.forEach(SimulatedNode::start);
        }
        long delay = random.between(2 * World.SECOND, 7 * World.SECOND);
        wordInFlightUntil = world.now() + delay + WORD_IN_FLIGHT;
        world.after(delay, () -> {
            operator.submit(new AdminCommand.DeclareLost(node.id()));
            endLater.accept(() -> {
                world.reachIf(cluster.topology().isLost(node.id()), Situation.NODE_RETURNS_AFTER_BEING_DECLARED_LOST);
                end.run();
            });
        });
    }

    /** In place, and however recent the copies are. The third member may be the last to start. */
    private void rollBackTwoDisks() {
        if (pair.isEmpty() || !areAllDisksSound()) {
            pair = Stream.generate(() -> random.oneOf(cluster.nodes()))
                    .distinct()
                    .limit(2)
                    .flatMap(node -> Stream.ofNullable(node.process()))
                    .map(OldCopy::of)
                    .toList();
        } else if (!cluster.consensus.hasPendingProposals() && hasEveryJournalAMemberBesidesThePair()) {
            world.reachIf(
                    pair.size() == 2 && pair.stream().noneMatch(copy -> copy.deceivesNobody(cluster)),
                    Situation.TWO_DISKS_ROLLED_BACK_UNSEEN);
            cluster.nodes().forEach(SimulatedNode::losePower);
            pair.forEach(copy -> copy.node().replaceDisk(copy.disk()));
            cluster.nodes().forEach(node -> endLater.accept(node::start));
            pair = List.of();
        }
    }

    private boolean hasEveryJournalAMemberBesidesThePair() {
        return cluster.topology().journals().stream()
                .allMatch(row -> cluster.topology().inSyncNodes(row).stream()
                        .anyMatch(id ->
                                pair.stream().noneMatch(copy -> copy.node().id() == id)));
    }

    /** As when a cluster is moved after a crash. */
    private void copyEveryDisk() {
        if (areAllDisksSound()) {
            world.reach(Situation.EVERY_DISK_COPIED_AFTER_A_CRASH);
            cluster.nodes().forEach(SimulatedNode::losePower);
            cluster.nodes().forEach(node -> node.moveToACopy(node.copyDisk()));
            cluster.nodes().forEach(node -> endLater.accept(node::start));
            operator.knowCopiesToBeWhole();
            endLater.accept(() -> operator.submit(new AdminCommand.TrustCopies()));
        }
    }

    private boolean areAllDisksSound() {
        return cluster.nodes().stream().allMatch(node -> !node.isRetired() && areDisksSoundBesides.test(node));
    }
}
