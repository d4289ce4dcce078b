package quire.simulator;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import quire.broker.LedJournal;
import quire.feature.tiering.backup.BackupService;
import quire.feature.tiering.backup.OperatorErrand;
import quire.feature.tiering.backup.Restore;
import quire.feature.tiering.read.TierVerifier;
import quire.feature.tiering.status.TierInspector;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.model.metadata.AdminResult;
import quire.model.metadata.RestoreStep;
import quire.model.metadata.Route;
import quire.spi.BucketSettings;

/** What is left of a cluster that has lost every disk. Its objects lie under a prefix of their own, beside those of its predecessors. */
record Remains(Map<String, byte[]> objects, long clusterId, String prefix, long wallMillis, BucketSettings settings) {

    static final String OLD_PREFIXES = "old-";
    private static final Duration LIMIT = ofSeconds(100);

    /** @param completeMillis the wall time before which the restore says that it has every message */
    record Restored(SimulatedCluster cluster, long completeMillis, List<String> missing) {}

    static Remains of(SimulatedCluster cluster) {
        String prefix = OLD_PREFIXES + cluster.blueprint.clusterId + "/";
        return new Remains(
                under(prefix, cluster.bucket().objects()),
                cluster.blueprint.clusterId,
                prefix,
                cluster.wallMillis(),
                requireNonNull(cluster.blueprint.bucket));
    }

    private static Map<String, byte[]> under(String prefix, Map<String, byte[]> byKey) {
        Map<String, byte[]> moved = new TreeMap<>();
        byKey.forEach((key, value) -> moved.put(key.startsWith(OLD_PREFIXES) ? key : prefix + key, value));
        return moved;
    }

    boolean hasBackups() {
        return objects.keySet().stream().anyMatch(key -> key.startsWith(prefix) && key.contains("/catalog/"));
    }

    /** A new, empty cluster with the same bucket. */
    SimulatedCluster successor(long seed) {
        Blueprint blueprint = SimulatedCluster.withNodes(3).seed(seed).bucket(settings);
        blueprint.clusterId = clusterId + 1;
        SimulatedCluster cluster = blueprint.start();
        cluster.setWallClock(Instant.ofEpochMilli(wallMillis).minus(cluster.elapsed()));
        cluster.bucket().objects().putAll(objects);

        return cluster;
    }

    Restored restore(long seed, OptionalLong asOfMillis, UnaryOperator<RestoreStep> meddling) {
        return restore(successor(seed), asOfMillis, false, meddling);
    }

    /** Runs {@code quire restore}, and kills a node in the middle of that. */
    Restored restore(
            SimulatedCluster cluster,
            OptionalLong asOfMillis,
            boolean acceptsMissing,
            UnaryOperator<RestoreStep> meddling) {
        Restore restore = begin(cluster, asOfMillis, acceptsMissing, meddling);
        long completeMillis = restore.run();
        cluster.runUntil(cluster::hasEndedAnAudit, LIMIT);
        cluster.runFor(ofSeconds(1));
        cluster.healAndSettle();
        return new Restored(
                cluster, completeMillis, requireNonNull(restore.plan()).missing());
    }

    Restore begin(
            SimulatedCluster cluster,
            OptionalLong asOfMillis,
            boolean acceptsMissing,
            UnaryOperator<RestoreStep> meddling) {
        return backups(cluster).restore(new Errand(cluster, meddling), prefix, asOfMillis, acceptsMissing);
    }

    /** As {@code quire tier take-over}. */
    static void takeOver(SimulatedCluster restored) {
        takeOver(restored, false);
    }

    static void takeOver(SimulatedCluster restored, boolean isSaidToBeStopped) {
        restored.runUntil(
                () -> backups(restored).takeOver(new Errand(restored, UnaryOperator.identity()), isSaidToBeStopped),
                LIMIT);
    }

    /** As {@code quire tier verify}. */
    static List<TierVerifier.Fault> verify(SimulatedCluster cluster, int journal) {
        List<TierVerifier.Fault> faults = new ArrayList<>();
        TierInspector leader = cluster.node(cluster.topology().journal(journal).leader())
                .broker()
                .service(TierInspector.class);
        for (TierVerifier.Cursor from = TierVerifier.Cursor.START; from != null; ) {
            var stretch = cluster.await(leader.verify(journal, from, false)).orElseThrow();
            faults.addAll(stretch.faults());
            from = stretch.next();
        }
        return faults;
    }

    private static BackupService backups(SimulatedCluster cluster) {
        return cluster.node(0).broker().service(BackupService.class);
    }

    /** As a {@code read_committed} consumer, but past the checker, which knows nothing of the old cluster's writes. */
    static NavigableMap<Long, KeyedRecord> readAll(SimulatedPartition partition) {
        SimulatedCluster cluster = partition.cluster;
        NavigableMap<Long, KeyedRecord> records = new TreeMap<>();
        long[] position = {0};
        cluster.runUntil(
                () -> {
                    if (!partition.isServed()) {
                        return false;
                    }
                    LedJournal led = requireNonNull(partition.ledBy(partition.leader()));
                    Route route = partition.route();
                    long offset = Math.max(led.startOffset(route.pieceId()), position[0]);
                    if (offset >= partition.via(partition.leader()).nextOffset()) {
                        return true;
                    }
                    long stable = led.stableOffset(route.pieceId());
                    List<BatchBytes> batches = cluster
                            .await(led.read(partition.topic(), route, offset, 1 << 20)
                                    .exceptionally(_ -> List.of()))
                            .stream()
                            .map(batch -> requireWithin(partition, batch, led.nextOffset(route.pieceId())))
                            .filter(batch -> batch.baseOffset() < stable && offset < stable)
                            .toList();
                    Optional<Aborts> aborts = cluster.await(
                            led.findAborts(partition.topic(), route, batches, offset, Aborts.Patience.BRIEF)
                                    .handle((found, _) -> Optional.ofNullable(found)));
                    if (batches.isEmpty() || aborts.isEmpty()) {
                        cluster.runFor(Duration.ofMillis(100));
                        return false;
                    }
                    batches.stream()
                            .filter(batch -> !batch.isMarker() && !aborts.get().cover(batch))
                            .flatMap(batch -> SimulatedFormat.recordsIn(batch.array()).stream())
                            .filter(record -> record.offset() >= offset)
                            .forEach(record -> records.put(record.offset(), record));
                    position[0] = batches.getLast().endOffset();
                    return false;
                },
                LIMIT);
        return records;
    }

    private static BatchBytes requireWithin(SimulatedPartition partition, CommittedBatch batch, long end) {
        if (batch.endOffset() > end) {
            throw partition.cluster.world.violation("a restored %s serves a batch beyond its end, %d", partition, end);
        }
        return batch.bytes();
    }

    private record Errand(SimulatedCluster cluster, UnaryOperator<RestoreStep> meddling) implements OperatorErrand {
        @Override
        public <T> T await(CompletableFuture<T> step) {
            cluster.runUntil(step::isDone, LIMIT);
            return step.join();
        }

        @Override
        public void pause(Duration time) {
            cluster.runFor(time);
        }

        @Override
        public AdminResult administer(RestoreStep command) {
            AdminResult result = await(cluster.node(0).broker().administer(List.of(meddling.apply(command)), 30_000))
                    .getFirst();
            if (command instanceof RestoreStep.Begin) {
                long killMicros = cluster.world.stream("restore").between(5 * World.MILLI, 200 * World.MILLI);
                cluster.world.after(killMicros, cluster.node(1)::kill);
                cluster.world.after(killMicros + 2 * World.SECOND, cluster.node(1)::start);
            }
            return result;
        }
    }
}
