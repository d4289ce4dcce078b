package quire.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.object.ObjectName;
import quire.model.Message;
import quire.model.metadata.JournalRow;
import quire.storage.disk.SimulatedDisk;

/**
 * Causes overlapping faults at random, within the one limit that the promises have: one bad disk at a time. Each
 * schedule draws its own few kinds, since all kinds at once would mostly keep the cluster from doing anything.
 */
final class Nemesis {
    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;

    /** Drawn from at each commit and each step of a move, whose number any change of the product may alter. */
    private final RandomStream ambushes;

    private final Operator operator;
    private final DiskOutages diskOutages;
    private final List<Runnable> repertoire = new ArrayList<>();
    private final Map<Integer, SimulatedDisk> oldDisks = new HashMap<>();
    private final List<OldCopy> pairOfCopies = new ArrayList<>();
    private final long meanGap;
    private final double ambushing;
    private long nextAmbush;
    private @Nullable SimulatedNode aimedAt;
    private boolean stopped = true;

    Nemesis(SimulatedCluster cluster, Operator operator) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("faults");
        this.ambushes = world.stream("ambushes");
        this.operator = operator;
        this.meanGap = random.between(150 * World.MILLI, 2 * World.SECOND);
        for (Fault fault : Fault.values()) {
            perhaps(0.3, () -> endLater(fault.strike(cluster, victim())));
        }
        perhaps(0.4, this::storm);
        perhaps(0.2, this::splitNetwork);
        perhaps(0.2, this::starveOfMetadata);
        perhaps(0.25, this::killLanes);
        perhaps(0.2, this::stickThread);
        perhaps(0.2, this::cutOffTheController);
        perhaps(0.3, this::outage);
        perhaps(0.4, this::restoreOldDisk);
        perhaps(0.2, () -> spoilDisk(SimulatedNode::wipeDisk));
        perhaps(0.3, this::damageDisk);
        perhaps(0.15, this::failReads);
        perhaps(0.1, this::wipeSeveralDisks);
        perhaps(0.3, this::restoreTwoOldDisks);
        perhaps(0.15, this::loseNodeForGood);
        perhaps(0.2, operator::addNode);
        perhaps(0.3, operator::changeDuty);
        perhaps(
                0.15,
                () -> operator.drainedNode()
                        .ifPresent(node ->
                                endLater(random.oneOf(List.of(Fault.values())).strike(cluster, node))));
        perhaps(0.5, operator::changeTopics);
        perhaps(0.3, operator::changeRetention);
        perhaps(0.2, this::slowCommits);
        perhaps(0.2, operator::limitStorage);
        perhaps(0.1, operator::alterAgainAndAgain);
        perhaps(0.15, this::cutPowerDuringRecovery);
        perhaps(repertoire.isEmpty() ? 1 : 0.2, () -> victim().restart());
        this.diskOutages = new DiskOutages(cluster, operator, this::areDisksSoundBesides, this::endLater);
        repertoire.addAll(diskOutages.kinds());
        // The narrowest windows are those in which a change is under way.
        double pouncing = random.chance(0.5) ? 0 : random.between(10, 200) / 1000.0;
        cluster.consensus.afterEachCommit(() -> {
            if (!stopped && ambushes.chance(pouncing)) {
                world.after(ambushes.between(1, 50 * World.MILLI), this::strike);
            }
        });
        this.ambushing = random.chance(0.2) ? 0 : random.between(10, 300) / 1000.0;
        cluster.bucket().beforeChanging(key -> ObjectName.parse(key).ifPresent(this::ambush));
    }

    /** Strikes a leader while its object is being written or deleted, or the entry that follows is being committed. */
    private void ambush(ObjectName object) {
        if (!stopped && world.now() >= nextAmbush && ambushes.chance(ambushing / 4)) {
            nextAmbush = world.now() + meanGap;
            world.after(ambushes.between(100, 300 * World.MILLI), () -> {
                if (!stopped) {
                    world.reach(Situation.FAULT_DURING_A_STEP_OF_TIERING);
                    strikeBetween(leaderOf(object.journal() % ObjectName.copiesOf(0)), victim());
                }
            });
        }
    }

    /** Strikes just after a step of a move, mostly at the nodes that have to take the next one. */
    private void ambush(MoveWatch.Progress progress) {
        if (stopped || world.now() < nextAmbush || !ambushes.chance(ambushing)) {
            return;
        }
        nextAmbush = world.now() + meanGap / 2;
        long stepTakes = cluster.blueprint.networkMicros + cluster.blueprint.flushMicros;
        world.after(random.between(1, 2 * stepTakes), () -> {
            if (!stopped) {
                world.note(() -> "FAULT aimed at " + progress);
                world.reach(progress.step().whenStruck);
                strikeBetween(leaderOf(progress.from()), leaderOf(progress.to()));
            }
        });
    }

    private void strikeBetween(SimulatedNode source, SimulatedNode target) {
        int dice = random.nextInt(10);
        if (dice < 2) {
            cluster.network().cut(source, target);
            endLater(() -> cluster.network().mend(source, target));
        } else if (dice < 6) {
            endLater(random.oneOf(List.of(Fault.values())).strike(cluster, random.chance(0.5) ? source : target));
        } else {
            aimedAt = random.chance(0.5) ? source : target;
            strike();
            aimedAt = null;
        }
    }

    private SimulatedNode leaderOf(int journal) {
        JournalRow row = cluster.topology().journal(journal);
        return cluster.node(row.hasLeader() ? row.leader() : row.preferredLeader());
    }

    private void perhaps(double probability, Runnable kind) {
        if (random.chance(probability)) {
            repertoire.add(kind);
        }
    }

    /** Runs the cluster for this long. Faults that haven't ended by then are left for the caller to heal. */
    void rage(long duration) {
        stopped = false;
        cluster.moveWatch.listen(this::ambush);
        for (long end = world.now() + duration; world.now() < end; ) {
            world.runFor((long) (meanGap * random.nextExponential()));
            strike();
        }
        stopped = true;
    }

    private void strike() {
        if (!stopped) {
            random.oneOf(repertoire).run();
        }
    }

    private void cutPowerDuringRecovery() {
        SimulatedNode node = victim();
        node.kill();
        node.losePowerMidWrite();
        node.start();
        endLater(node::start);
    }

    private void endLater(Runnable end) {
        world.after(
                random.chance(0.5)
                        ? random.between(World.MILLI, World.SECOND)
                        : random.between(World.SECOND, 8 * World.SECOND),
                () -> {
                    if (!stopped) {
                        end.run();
                    }
                });
    }

    private SimulatedNode victim() {
        SimulatedNode node = aimedAt != null ? aimedAt : random.oneOf(cluster.nodes());
        aimedAt = null;
        return node;
    }

    private void storm() {
        cluster.network().setWeather(share(), share(), share());
        cluster.consensus.setFalseFailures(share());
        endLater(() -> {
            cluster.network().setWeather(0, 0, 0);
            cluster.consensus.setFalseFailures(0);
        });
    }

    private void slowCommits() {
        world.note(() -> "FAULT the controllers commit slowly");
        cluster.consensus.delayCommits(random.between(100 * World.MILLI, 1500 * World.MILLI));
        endLater(() -> cluster.consensus.delayCommits(0));
    }

    private double share() {
        return random.chance(0.3) ? 0 : random.between(10, 500) / 1000.0;
    }

    private void splitNetwork() {
        List<SimulatedNode> side =
                cluster.nodes().stream().filter(_ -> random.chance(0.5)).toList();
        List<SimulatedNode> rest =
                cluster.nodes().stream().filter(node -> !side.contains(node)).toList();
        side.forEach(one -> rest.forEach(other -> cluster.network().cut(one, other)));
        endLater(() ->
                side.forEach(one -> rest.forEach(other -> cluster.network().mend(one, other))));
    }

    /** One kind of connection, into or out of one node, with one peer or with all. */
    private void killLanes() {
        SimulatedNode node = victim();
        Message.Lane lane = random.oneOf(List.of(Message.Lane.values()));
        boolean outwards = random.chance(0.5);
        for (SimulatedNode peer : random.chance(0.5) ? cluster.nodes() : List.of(victim())) {
            endLater(cluster.network().killLane(outwards ? node : peer, outwards ? peer : node, lane));
        }
    }

    private void stickThread() {
        if (victim().process() instanceof NodeProcess process) {
            endLater(process.stickOneThread());
        }
    }

    /** From some nodes or all, while it keeps its quorum. */
    private void cutOffTheController() {
        if (cluster.consensus.leader() != JournalRow.NOBODY) {
            SimulatedNode controller = cluster.activeController();
            double share = random.chance(0.3) ? 1 : 0.6;
            List<Runnable> mends = cluster.nodes().stream()
                    .filter(_ -> random.chance(share))
                    .map(node -> cluster.network().cutPeerPort(controller, node))
                    .toList();
            endLater(() -> mends.forEach(Runnable::run));
        }
    }

    private void starveOfMetadata() {
        SimulatedNetwork.Hold hold = cluster.network().holdMetadataFor(victim());
        endLater(random.chance(0.5) ? hold::deliver : hold::close);
    }

    /** Most or all nodes go down at once, and come back in any order. */
    private void outage() {
        Fault fault = random.chance(0.7) ? Fault.POWER_LOSS : Fault.KILL;
        double share = random.chance(0.6) ? 1 : 0.7;
        for (SimulatedNode node : cluster.nodes()) {
            if (random.chance(share)) {
                endLater(fault.strike(cluster, node));
            }
        }
    }

    private void restoreOldDisk() {
        if (random.chance(0.5) && !oldDisks.isEmpty()) {
            spoilDisk(node -> node.replaceDisk(oldDisks.getOrDefault(node.id(), node.copyDisk())));
            if (random.chance(0.5)) {
                outage();
            }
        } else {
            cluster.nodes().forEach(node -> oldDisks.put(node.id(), node.copyDisk()));
        }
    }

    private void damageDisk() {
        spoilDisk(node -> {
            node.damageDisk(disk -> disk.damageAtRandom(random));
            if (random.chance(0.5)) {
                node.kill();
            }
        });
    }

    /** On one node, or on storage that all share. It is no bad disk, since nothing is lost unless a node gives it up. */
    private void failReads() {
        List<SimulatedNode> nodes = random.chance(0.5) ? List.of(victim()) : List.copyOf(cluster.nodes());
        nodes.forEach(node -> node.failReads(true));
        endLater(() -> nodes.forEach(node -> node.failReads(false)));
    }

    private void spoilDisk(Consumer<SimulatedNode> spoil) {
        SimulatedNode node = victim();
        if (areDisksSoundBesides(node)) {
            spoil.accept(node);
            endLater(node::start);
        }
    }

    private boolean areDisksSoundBesides(SimulatedNode spared) {
        return !diskOutages.isAnyNodeGivenUp()
                && cluster.nodes().stream()
                        .allMatch(node -> node == spared
                                || (node.isRetired()
                                        ? node.replicasHeld() == 0
                                        : cluster.inspector.hasHealed(node) && !node.hasBadDisk()));
    }

    /** More than is promised. But an empty disk is known for what it is, so nothing may be lost without a command. */
    private void wipeSeveralDisks() {
        if (areDisksSoundBesides(victim()) && cluster.nodes().stream().noneMatch(SimulatedNode::hasBadDisk)) {
            operator.expectLoss();
            for (SimulatedNode node : List.of(victim(), victim(), victim())) {
                node.wipeDisk();
                endLater(node::start);
            }
        }
    }

    /** More than is promised too. But the floors expose old copies, so nothing may be lost without a command. */
    private void restoreTwoOldDisks() {
        if (!cluster.nodes().stream().allMatch(node -> areDisksSoundBesides(node) && !node.isRetired())) {
            pairOfCopies.clear();
        } else if (pairOfCopies.size() < 2) {
            for (SimulatedNode node : List.of(victim(), victim())) {
                if (node.process() instanceof NodeProcess process
                        && pairOfCopies.size() < 2
                        && pairOfCopies.stream().noneMatch(copy -> copy.node() == node)) {
                    pairOfCopies.add(OldCopy.of(process));
                }
            }
        } else if (pairOfCopies.stream().allMatch(copy -> copy.deceivesNobody(cluster))) {
            operator.expectLoss();
            world.reach(Situation.TWO_OLD_DISKS);
            pairOfCopies.getFirst().node().replaceDisk(pairOfCopies.getFirst().disk());
            pairOfCopies
                    .getLast()
                    .node()
                    .replaceDisk(
                            random.chance(0.3)
                                    ? new SimulatedDisk()
                                    : pairOfCopies.getLast().disk());
            pairOfCopies.forEach(copy -> endLater(copy.node()::start));
            pairOfCopies.clear();
            if (random.chance(0.7)) {
                outage();
            }
        }
    }

    private void loseNodeForGood() {
        SimulatedNode node = victim();
        if (operator.canSpare(node) && areDisksSoundBesides(node)) {
            operator.expectLoss();
            node.retire();
        }
    }
}
