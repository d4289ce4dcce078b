package quire.simulator;

import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.SimulatedBucket;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.state.Run;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.Tiers;
import quire.feature.tiering.write.UploadService;
import quire.model.PieceIds;
import quire.model.entry.Payload;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Catalog;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.spi.BucketSettings;
import quire.storage.Replica;

/**
 * In the schedules that have a bucket: makes it misbehave, and lose what isn't evicted yet. Afterwards all must be uploaded
 * and evicted, and the bucket must hold nothing but what the maps name.
 */
final class TieringWorkload implements Workload {
    /** While a full disk meets one of these, tiered batches are evicted unchecked. So a bucket that loses objects doesn't have them. */
    private static final Set<SimulatedBucket.Fault> OUTAGES = EnumSet.of(
            SimulatedBucket.Fault.UNAVAILABLE, SimulatedBucket.Fault.DENIED, SimulatedBucket.Fault.ANSWER_LOST);

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final RandomStream losses;
    private final RandomStream decay;
    private final double losing;
    private final long meanGap;
    private final List<SimulatedBucket.Fault> repertoire;
    private boolean isActive;
    private int run;

    TieringWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("tiering");
        this.decay = world.stream("decay");
        this.losses = world.stream("tiering's losses");
        this.losing = random.chance(0.3) ? random.between(10, 300) / 1000.0 : 0;
        this.meanGap = random.between(200 * World.MILLI, 4 * World.SECOND);
        this.repertoire = Stream.of(SimulatedBucket.Fault.values())
                .filter(fault -> random.chance(0.4) && (losing == 0 || !OUTAGES.contains(fault)))
                .toList();
        cluster.bucketWatch().listen(this::onCommitted);
    }

    /** Null for a schedule without a bucket. */
    static @Nullable BucketSettings settings(long seed) {
        var dice = new RandomStream(seed, "bucket's settings");
        Extras extras = Extras.of(seed);
        if (!dice.chance(0.2) && !extras.allFeatures()) {
            return null;
        }
        // An object is read back in fractions of its usual size, which for a large message would take thousands of
        // requests.
        int scale = extras.largeMessages() ? 256 : 1;
        int objectBytes = scale * (int) dice.between(1 << 10, 32 << 10);
        return new BucketSettings(
                dice.between(100, 5000),
                dice.between(100, 400),
                objectBytes,
                objectBytes / dice.nextInt(1, 8),
                scale * (1L << 20),
                dice.chance(0.5) || extras.allFeatures() ? dice.between(500, 5000) : 0);
    }

    @Override
    public void start() {
        isActive = true;
        if (cluster.blueprint.bucket != null) {
            keepMisbehaving(++run);
        }
    }

    @Override
    public void stop() {
        isActive = false;
        cluster.delayBucket(Duration.ofMillis(1), Duration.ofMillis(50));
        run++;
    }

    private void keepMisbehaving(int thisRun) {
        if (thisRun != run) {
            return;
        }
        world.after((long) (meanGap * random.nextExponential()), () -> keepMisbehaving(thisRun));
        checkForBugs();
        cluster.bucket().deliverLatePuts();
        cluster.delayBucket(Duration.ofMillis(1), Duration.ofMillis(random.chance(0.2) ? 3000 : 50));
        if (repertoire.isEmpty() || random.chance(0.4)) {
            cluster.bucket().heal();
        } else {
            SimulatedBucket.Fault fault = random.oneOf(repertoire);
            double share = random.chance(0.3) ? 1 : random.between(20, 700) / 1000.0;
            world.note(() -> "FAULT the bucket has " + fault + " in a share of " + share);
            cluster.bucket().inject(fault, share);
            cluster.bucket()
                    .refuseVersions(
                            fault == SimulatedBucket.Fault.DENIED || fault == SimulatedBucket.Fault.KEY_UNLISTED);
        }
    }

    /** A node survives them, so nothing else would show them. */
    private void checkForBugs() {
        for (SimulatedNode node : cluster.nodes()) {
            if (node.isRunning()
                    && node.broker().service(UploadService.class).unexpectedFailure() instanceof Throwable bug) {
                throw world.violation(
                        "tiering on %s threw %s at %s",
                        node, bug, Arrays.asList(bug.getStackTrace()).subList(0, 4));
            }
        }
    }

    private void onCommitted(SimulatedNode leader, Payload entry) {
        switch (entry) {
            case TierEntry.Tiered tiered -> {
                if (isActive && losses.chance(losing / 2)) {
                    cluster.bucketWatch().flipBitOf(tiered.extents());
                    world.reachIf(tiered.isUnproven(), Situation.OBJECT_DAMAGED_BEFORE_ITS_PROOF);
                } else {
                    perhapsSpoil(Extent.objectOf(tiered.extents()), Situation.OBJECT_LOST_BEFORE_ITS_EVICTION);
                }
            }
            case TierEntry.Proven(var object) -> {
                perhapsSpoil(object, Situation.OBJECT_LOST_AFTER_ITS_PROOF);
                world.reachIf(
                        isActive
                                && decay.chance(losing)
                                && cluster.bucketWatch().flipBitOfProven(object),
                        Situation.OBJECT_DAMAGED_AFTER_ITS_PROOF);
            }
            case TierEntry.MapChanged change -> {
                world.reachIf(change.addedBytes() < 0, Situation.DEAD_BYTES_LEAVE_A_MAP);
                change.addedRuns().forEach(added -> perhapsSpoil(added.object(), Situation.RUN_OF_A_MAP_LOST));
            }
            case TierEntry.MapRebuilt rebuilt ->
                world.reachIf(!rebuilt.runs().isEmpty(), Situation.MAP_REBUILT_FROM_OBJECTS);
            case TierEntry.ObjectsDeleted _ -> world.reach(Situation.OBJECTS_DELETED);
            default -> world.reach(Situation.BATCHES_EVICTED);
        }
    }

    private void perhapsSpoil(ObjectName object, Situation situation) {
        if (isActive && losses.chance(situation == Situation.RUN_OF_A_MAP_LOST ? losing / 4 : losing)) {
            cluster.bucketWatch().spoil(object.key(), losses.chance(0.5));
            world.reach(situation);
        }
    }

    @Override
    public Optional<String> backlog() {
        if (!(cluster.blueprint.bucket instanceof BucketSettings settings)) {
            return Optional.empty();
        }
        checkForBugs();
        cluster.bucket().deliverLatePuts();
        if (cluster.consensus.committed().acceptedLosses().holdsDeletions()) {
            cluster.administer(new AdminCommand.ResumeDeletions());
            world.reach(Situation.DELETIONS_RESUMED_AFTER_A_LOSS);
        }
        return cluster.topology().journals().stream()
                .flatMap(row -> backlogOf(row, settings).map(what -> "journal " + row.id() + " " + what).stream())
                .findFirst();
    }

    private Optional<String> backlogOf(JournalRow row, BucketSettings settings) {
        if (!(stateOf(row) instanceof JournalState state)) {
            return Optional.of("has no leader");
        }
        Tiers tiers = state.machine(Tiers.TYPE);
        Map<String, byte[]> objects = cluster.bucket().objects();
        Catalog catalog = cluster.consensus.committed().catalog();
        for (Partition piece : state.partitions()) {
            if (!PieceIds.isAnnex(piece.id())
                    && piece.localBytes() > 0
                    && catalog.topicOfPartition(piece.id()) instanceof Topic topic
                    && !topic.cleanup().compacts()
                    && (topic.retentionMillis() < 0 || topic.retentionMillis() > settings.localMillis())) {
                return Optional.of("hasn't evicted offsets %d..%d of %s, of which it has uploaded those before %d"
                        .formatted(
                                piece.localStart(),
                                piece.nextOffset(),
                                cluster.partition(piece.id()),
                                tiers.tieredOffset(piece.id())));
            }
        }
        if (!tiers.map().recent().isEmpty()
                || !tiers.retirements().waiting().isEmpty()
                || !tiers.proofs().unproven().isEmpty()
                || tiers.lacksEvictedBatches()
                || tiers.map().runs().stream()
                        .anyMatch(each ->
                                cluster.bucketWatch().isSpoiled(each.object().key()))) {
            return Optional.of("hasn't finished with its map: " + tiers.retirements() + ", " + tiers.map());
        }
        List<Extent> extents = cluster.bucketWatch().extentsOf(tiers.map());
        if (extents.stream()
                .anyMatch(extent -> cluster.partition(extent.piece().pieceId()).isDeleted())) {
            return Optional.of("hasn't erased a deleted topic");
        }
        Set<ObjectName> named = Stream.concat(
                        extents.stream().map(extent -> extent.place().object()),
                        tiers.map().runs().stream().map(Run::object))
                .collect(Collectors.toSet());
        String folder = ObjectName.folder(cluster.consensus.committed().clusterId(), row.id());
        return objects.keySet().stream()
                .filter(key -> key.startsWith(folder))
                .flatMap(key -> ObjectName.parse(key).stream())
                .filter(name -> !named.contains(name) && state.epochId(name.epoch()) == name.epochId())
                .findFirst()
                .map(orphan -> "hasn't swept " + orphan);
    }

    private @Nullable JournalState stateOf(JournalRow row) {
        return row.hasLeader()
                        && cluster.node(row.leader()).process() instanceof NodeProcess process
                        && process.store.existing(row.id()) instanceof Replica replica
                ? replica.state()
                : null;
    }

    /** A journal for which a loss was accepted must have all that it has evicted, too. */
    @Override
    public void audit() {
        for (JournalRow row : cluster.topology().journals()) {
            cluster.bucketWatch().check(cluster.node(row.leader()), row.id(), Objects.requireNonNull(stateOf(row)));
        }
    }
}
