package quire.simulator;

import static java.time.Duration.ofSeconds;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import quire.model.PieceIds;
import quire.model.entry.Payload;
import quire.model.metadata.JournalKind;
import quire.spi.BucketSettings;
import quire.storage.StoreConfig;
import quire.storage.StoreStats;

/** The end of a schedule: without clients, a cluster must fall silent within a minute, and stay so. */
final class RestPhase {
    /** Longer than the store waits before an idle checkpoint. */
    private static final long SILENCE = 6 * World.SECOND;

    /** A leader reports its floor each second, and the controller raises floors every two. */
    private static final long UNTIL_FLOOR_RISES = 3 * World.SECOND;

    private static final int SORTED_BYTES_PER_SECOND = StoreConfig.tiny(0).segmentBytes() / 8;

    private final SimulatedCluster cluster;
    private final World world;
    private final Operator operator;
    private final Map<Long, Long> cleanedEnds = new HashMap<>();
    private long deadline;
    private long excusedTraffic;
    private long cameHomeAt = Long.MIN_VALUE;
    private boolean hasCleanedFurther;

    RestPhase(SimulatedCluster cluster, Operator operator) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.operator = operator;
    }

    void run(long untilNextHour) {
        world.note(() -> "PHASE rest");
        excuseUntil(world.now() + 60 * World.SECOND);
        // Some things may come later: the ledgers' next hour, a partition that goes home a minute or more after it
        // has cooled, and the passes through a backlog of cleaning.
        world.after(untilNextHour, this::excuseAMoment);
        cluster.moveWatch.listen(move -> {
            if (isOfKind(move.from(), JournalKind.HOT) && isOfKind(move.to(), JournalKind.QUIET)) {
                cameHomeAt = world.now();
                excuseAMoment();
            }
        });
        cluster.invariants.watchEntries(this::onEntry);
        awaitSilence("flushes, replicates or changes its metadata", this::traffic, Duration.ZERO);
        excusedTraffic = traffic();
        // A store goes on to sort its old segments, once, and at a set pace.
        long mostBytes = stores().mapToLong(StoreStats::usedBytes).max().orElse(0);
        awaitSilence(
                "writes to its disks",
                () -> timelyTraffic()
                        + cluster.nodes().stream()
                                .mapToLong(SimulatedNode::diskChanges)
                                .sum(),
                ofSeconds(mostBytes / SORTED_BYTES_PER_SECOND));
    }

    private void onEntry(Payload entry) {
        if (entry instanceof Payload.UnlistPieces && world.now() < cameHomeAt + UNTIL_FLOOR_RISES) {
            // After a move, retention drops the empty pieces that it has left behind.
            excuseAMoment();
        } else if (entry instanceof Payload.SwapInCopies swap) {
            long partition = PieceIds.partitionOf(swap.pieceId());
            long end = swap.copies().getLast().endOffset();
            if (end > cleanedEnds.getOrDefault(partition, end)) {
                hasCleanedFurther = true;
                excuseAMoment();
            }
            cleanedEnds.merge(partition, end, Math::max);
        }
    }

    /** A change is followed by a backup, and later by the deletion of the one before. Each has its leader confirmed. */
    private void excuseAMoment() {
        long backups = cluster.blueprint.bucket instanceof BucketSettings bucket && bucket.backupMillis() > 0
                ? World.SECOND + (3 * bucket.uploadMillis() + bucket.backupMillis()) * World.MILLI
                : 0;
        excuseUntil(world.now() + UNTIL_FLOOR_RISES + backups);
    }

    /** The check looks only now and then, and mustn't take what came just before a deadline for late. */
    private void excuseUntil(long time) {
        deadline = Math.max(deadline, time);
        world.after(deadline - world.now(), () -> excusedTraffic = traffic());
    }

    private long timelyTraffic() {
        if (traffic() != excusedTraffic && world.now() > deadline) {
            throw world.violation("an idle cluster flushed, replicated or changed its metadata again");
        }
        excusedTraffic = traffic();
        return excusedTraffic;
    }

    private boolean isOfKind(int journal, JournalKind kind) {
        return cluster.topology().journals().stream().anyMatch(row -> row.id() == journal && row.kind() == kind);
    }

    /** A simulated pass takes only a few keys, so a backlog needs dozens. The limit counts from the last that got further. */
    private void awaitSilence(String what, LongSupplier activity, Duration extraTime) {
        var last = new Object() {
            long count = activity.getAsLong();
            long time = world.now();
        };
        do {
            hasCleanedFurther = false;
            cluster.awaitNone(
                    () -> hasCleanedFurther || world.now() - last.time >= SILENCE
                            ? Optional.empty()
                            : Optional.of("an idle cluster still " + what),
                    () -> {
                        operator.tidyUp(world.now());
                        if (activity.getAsLong() != last.count) {
                            last.count = activity.getAsLong();
                            last.time = world.now();
                        }
                    },
                    extraTime);
        } while (hasCleanedFurther);
    }

    private long traffic() {
        return cluster.network().replicationMessages()
                + cluster.metadataVersion()
                + stores().mapToLong(stats -> stats.flushLatency().count()).sum();
    }

    private Stream<StoreStats> stores() {
        return cluster.nodes().stream()
                .map(SimulatedNode::process)
                .filter(Objects::nonNull)
                .map(process -> process.store.stats());
    }
}
