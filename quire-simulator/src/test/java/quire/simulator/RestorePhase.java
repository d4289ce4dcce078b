package quire.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import quire.model.metadata.CleanupPolicy;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;
import quire.storage.disk.SimulatedDisk;

/**
 * The controllers go back to a backup, while one node's disk is an old copy, empty or damaged. The operator follows the runbook.
 * Topics that the backup knows must keep every acknowledged message. The usual checks end with the metadata, so this comes last.
 */
final class RestorePhase {
    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final Operator operator;
    private final Runnable rollBack;
    private final int knownJournals;
    private final Map<SimulatedPartition, Topic> known = new HashMap<>();
    private final SimulatedNode victim;
    private final SimulatedDisk oldDisk;
    private final Set<SimulatedPartition> everCompacted = new HashSet<>();

    /** By the backup's settings or the lost ones, which the nodes may bring back. The checker sees none of their later cleanings. */
    private final Set<SimulatedPartition> stillCompacted = new HashSet<>();

    /** Takes the backups. */
    RestorePhase(SimulatedCluster cluster, Operator operator) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("restore");
        this.operator = operator;
        world.note(() -> "PHASE the controllers are backed up");
        rollBack = cluster.backUpControllers();
        knownJournals = cluster.topology().journals().size();
        cluster.partitions().stream().filter(SimulatedPartition::exists).forEach(each -> known.put(each, each.topic()));
        victim = random.oneOf(
                cluster.nodes().stream().filter(node -> !node.isRetired()).toList());
        oldDisk = victim.copyDisk();
    }

    /** For a cluster that has lived on since, and is whole again. */
    void restore() {
        List<SimulatedPartition> live =
                cluster.partitions().stream().filter(SimulatedPartition::exists).toList();
        live.forEach(partition -> partition.claimants().forEach(node -> partition.produceVia(node, "last words")));
        world.runFor(random.between(1, 4 * (cluster.blueprint.networkMicros + cluster.blueprint.flushMicros)));
        List<SimulatedPartition> promised = live.stream()
                .filter(each -> known.containsKey(each) && each.keepsPromises())
                .filter(each -> each.pieces.journals().stream().allMatch(journal -> journal < knownJournals))
                .toList();
        promised.stream()
                .filter(each -> each.topic().settings().containsKey(CleanupPolicy.POLICY))
                .forEach(everCompacted::add);
        promised.stream()
                .filter(each -> each.topic().cleanup().compacts()
                        || (known.get(each) instanceof Topic then
                                && then.cleanup().compacts()))
                .forEach(stillCompacted::add);
        List<SimulatedPartition> unlimited = promised.stream()
                .filter(each -> known.get(each) instanceof Topic then && hasNoLimits(then) && hasNoLimits(each.topic()))
                .toList();

        world.note(() -> "PHASE the controllers are restored, and " + victim + " has a bad disk");
        if (random.chance(0.5)) {
            cluster.nodes().forEach(SimulatedNode::losePower);
        }
        rollBack.run();
        spoilDisk();
        cluster.nodes().stream()
                .filter(node -> node.isRetired() && cluster.topology().node(node.id()) != null)
                .forEach(SimulatedNode::returnWithAnEmptyDisk);
        recover();

        promised.forEach(partition -> check(partition, unlimited.contains(partition)));
        // The answers are checked against all offsets that were given out before.
        live.stream()
                .filter(SimulatedPartition::exists)
                .map(partition -> partition.produce("first words"))
                .toList()
                .forEach(Attempt::awaitOutcome);
        world.reachIf(!promised.isEmpty(), Situation.CONTROLLERS_RESTORED_BESIDE_A_BAD_DISK);
    }

    private static boolean hasNoLimits(Topic topic) {
        return topic.retentionBytes() < 0
                && (topic.retentionMillis() < 0 || topic.retentionMillis() == Topic.DEFAULT_RETENTION_MILLIS);
    }

    private void spoilDisk() {
        switch (random.nextInt(4)) {
            case 0 -> victim.wipeDisk();
            case 1 -> {
                victim.kill();
                victim.damageDisk(disk -> disk.damageAtRandom(random));
            }
            default -> victim.replaceDisk(oldDisk);
        }
    }

    private void recover() {
        operator.expectLoss();
        cluster.heal();
        world.runFor(random.between(2 * World.SECOND, 10 * World.SECOND));
        for (int faults = random.nextInt(4); faults > 0; faults--) {
            acceptLossOfMetadata();
            world.runFor(random.between(World.MILLI, 2 * World.SECOND));
            Runnable end = random.oneOf(List.of(Fault.values())).strike(cluster, random.oneOf(cluster.nodes()));
            world.runFor(random.between(World.MILLI, 2 * World.SECOND));
            end.run();
        }
        cluster.heal();
        long healedAt = world.now();
        cluster.awaitNone(() -> operator.unfinished().or(cluster.inspector::unrest), () -> {
            acceptLossOfMetadata();
            operator.tidyUp(healedAt);
        });
    }

    private void acceptLossOfMetadata() {
        if (cluster.consensus.leader() != JournalRow.NOBODY
                && cluster.activeController().isRunning()) {
            cluster.acceptLossAtController();
        }
    }

    private void check(SimulatedPartition partition, boolean keepsItsStart) {
        if (everCompacted.contains(partition)) {
            List<KeyedRecord> read = partition.readRecords(true);
            partition.history.checkRecords(read);
            LeaderQueries leader = partition.via(partition.leader());
            if (!stillCompacted.contains(partition)) {
                partition.history.cleaning.checkAllSurvivors(leader.startOffset(), read);
            }
            partition.history.checkSurvival(leader.startOffset(), leader.nextOffset(), keepsItsStart);
            return;
        }
        long[] next = {0};
        boolean[] waiting = {false};
        cluster.awaitNone(
                () -> next[0] >= partition.history.nextOffset()
                        ? Optional.empty()
                        : Optional.of("offset " + next[0] + " of " + partition + " can't be read"),
                () -> {
                    if (waiting[0] || !partition.isServed()) {
                        return;
                    }
                    LeaderQueries leader = partition.via(partition.leader());
                    partition.history.checkSurvival(leader.startOffset(), leader.nextOffset(), keepsItsStart);
                    long offset = next[0] = Math.max(next[0], leader.startOffset());
                    waiting[0] = true;
                    leader.read(offset, 1 << 20).whenComplete((texts, failure) -> {
                        waiting[0] = false;
                        next[0] = failure == null ? partition.history.checkTexts(offset, texts) : offset;
                    });
                });
    }
}
