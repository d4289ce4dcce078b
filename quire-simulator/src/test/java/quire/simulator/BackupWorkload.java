package quire.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.backup.PieceListing;
import quire.feature.tiering.state.Tiers;
import quire.feature.tiering.write.Timetable;
import quire.model.Outcome;
import quire.model.codec.ByteWriter;
import quire.model.entry.SavedPiece;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Catalog;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.JournalRow;
import quire.model.metadata.RestoreStep;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.spi.BucketSettings;

/**
 * In the schedules that have backups: keeps the bucket as it is at one moment amid the faults, as if every disk were lost then.
 * In the end a new cluster is restored from that, and must have all that it says it has.
 */
final class BackupWorkload implements Workload {
    private static final int LISTINGS = 4;
    private static final int STEPS_OF_A_LISTING = 5;

    /** One partition at that moment. */
    private record Held(SimulatedPartition partition, List<KeyedRecord> written, Set<KeyedRecord> survivors) {}

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;

    /** The numbers of topics that have at some time kept their messages too briefly to have them saved. */
    private final Set<Long> unsaved = new HashSet<>();

    private @Nullable Remains remains;
    private List<Held> held = List.of();

    BackupWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("backups");
        if (cluster.blueprint.bucket instanceof BucketSettings settings) {
            cluster.consensus.afterEachCommit(
                    () -> noteUnsaved(Math.min(settings.localMillis(), 2 * settings.uploadMillis())));
        }
    }

    @Override
    public void start() {
        if (cluster.blueprint.bucket instanceof BucketSettings settings
                && settings.backupMillis() > 0
                && remains == null) {
            world.after(random.between(3 * World.SECOND, 20 * World.SECOND), this::keepTheBucket);
            for (int i = 0; i < LISTINGS; i++) {
                world.after(random.between(World.SECOND, 20 * World.SECOND), this::listSlowly);
            }
        }
    }

    /** A backup's own listing is over too soon to meet many entries. */
    private void listSlowly() {
        for (JournalRow row : cluster.topology().journals()) {
            if (row.leader() != JournalRow.NOBODY
                    && cluster.node(row.leader()).process() instanceof NodeProcess process
                    && process.store.journals().contains(row.id())) {
                JournalState state = process.store.replica(row.id()).state();
                listOn(state, new PieceListing(state, new Catalog(), _ -> 0), STEPS_OF_A_LISTING);
            }
        }
    }

    private void listOn(JournalState state, PieceListing gradual, int stepsLeft) {
        if (stepsLeft > 0) {
            gradual.step(1, 0);
            world.after(100 * World.MILLI, () -> listOn(state, gradual, stepsLeft - 1));
        } else if (!finish(gradual).equals(finish(new PieceListing(state, new Catalog(), _ -> 0)))) {
            throw world.violation("a gradual listing has missed a change before position %d", state.position());
        }
    }

    private static Map<ByteBuffer, Tiers.TieredEnd> finish(PieceListing listing) {
        listing.step(Integer.MAX_VALUE, 0);
        listing.close();
        return listing.pieces().stream()
                .collect(Collectors.toMap(
                        piece -> ByteBuffer.wrap(new ByteWriter()
                                .struct(piece.whole(), SavedPiece::write)
                                .toArray()),
                        PieceListing.Listed::tiered));
    }

    @Override
    public void stop() {}

    private void keepTheBucket() {
        if (remains != null
                || cluster.bucketWatch().hasSpoiledAny()
                || !Remains.of(cluster).hasBackups()) {
            return;
        }
        world.note(() -> "PHASE the bucket is kept for a restore");
        remains = Remains.of(cluster);

        held = cluster.partitions().stream()
                .filter(partition -> partition.exists() && partition.keepsPromises())
                .filter(partition -> !unsaved.contains(partition.topic().number()))
                .map(BackupWorkload::held)
                .toList();
    }

    private void noteUnsaved(long briefMillis) {
        Catalog catalog = cluster.consensus.committed().catalog();
        for (Topic topic : catalog.topics()) {
            long keptMillis = catalog.tenants().keptMillis(topic);
            if (!topic.cleanup().compacts() && keptMillis >= 0 && keptMillis <= briefMillis) {
                unsaved.add(topic.number());
            }
        }
    }

    private static Held held(SimulatedPartition partition) {
        PartitionHistory history = partition.history;
        List<KeyedRecord> written = history.records(history.startOffset(), history.nextOffset());
        return new Held(
                partition,
                written,
                written.stream()
                        .filter(record -> history.cleaning.survives(record.offset()))
                        .collect(Collectors.toSet()));
    }

    @Override
    public void audit() {
        if (remains == null) {
            return;
        }
        Remains.Restored restored = remains.restore(
                remains.successor(-cluster.blueprint.seed), OptionalLong.empty(), true, BackupWorkload::keepingAll);
        // Any partition may have been in a journal that has no backup. A named topic isn't excused, since only what it
        // still held is checked.
        long completeMillis = restored.missing().stream().anyMatch(line -> line.startsWith("journal "))
                ? 0
                : restored.completeMillis();
        long completeAt = (completeMillis - cluster.wallMillis()) * World.MILLI + world.now() - 5 * World.MILLI;
        world.note(() -> "PHASE restored, and said to be complete up to " + completeAt / 1e6);
        Map<Long, NavigableMap<Long, KeyedRecord>> read = readAll(restored.cluster());
        held.forEach(each -> check(each, read.getOrDefault(each.partition().id(), new TreeMap<>()), completeAt));
        held.stream()
                .filter(each -> read.containsKey(each.partition().id()))
                .forEach(each -> retryLatestBatches(
                        each.partition(),
                        restored.cluster().partition(each.partition().id())));
        if (random.chance(0.3)) {
            loseTheMapsAndTakeOver(restored.cluster(), read);
        }
    }

    /** Otherwise retention and compaction would go on, and hide a loss. */
    static RestoreStep keepingAll(RestoreStep step) {
        return step instanceof RestoreStep.AddRows(CatalogImage.Rows rows)
                ? new RestoreStep.AddRows(new CatalogImage.Rows(
                        rows.topics().stream()
                                .map(topic -> topic.withSettings(Map.of(Topic.RETENTION_MS, "-1")))
                                .toList(),
                        List.of(),
                        List.of(),
                        List.of()))
                : step;
    }

    private static Map<Long, NavigableMap<Long, KeyedRecord>> readAll(SimulatedCluster restored) {
        Map<Long, NavigableMap<Long, KeyedRecord>> read = new TreeMap<>();
        restored.partitions().forEach(partition -> read.put(partition.id(), Remains.readAll(partition)));
        return read;
    }

    private void check(Held before, NavigableMap<Long, KeyedRecord> read, long completeAt) {
        PartitionHistory history = before.partition().history;
        history.checkRecords(List.copyOf(read.values()));
        if (read.keySet().stream().anyMatch(history.transactions::isAborted)) {
            throw world.violation("a restore shows aborted messages of %s", before.partition());
        }
        Map<String, KeyedRecord> table = CleaningHistory.lastOfEachKey(read.values());
        Map<String, KeyedRecord> deletions =
                CleaningHistory.lastOfEachKey(history.cleaning.withoutAborted(before.written()).stream()
                        .filter(KeyedRecord::isTombstone)
                        .toList());
        for (KeyedRecord record : before.written()) {
            if (history.committedAt(record.offset()) >= completeAt) {
                return;
            }
            if (!history.transactions.wasCommittedBefore(record.offset(), completeAt)) {
                world.reachIf(
                        history.transactions.isAborted(record.offset()),
                        Situation.ABORTED_MESSAGE_HIDDEN_AFTER_A_RESTORE);
                continue;
            }
            boolean isReplaced = !(record.key() instanceof String key)
                    || (table.getOrDefault(key, deletions.get(key)) instanceof KeyedRecord last
                            && last.offset() >= record.offset());
            if (!read.containsKey(record.offset()) && (before.survivors().contains(record) || !isReplaced)) {
                throw world.violation(
                        "a restore that is complete up to %.3f s lacks %s of %s, from %.3f s",
                        completeAt / 1e6, record, before.partition(), history.committedAt(record.offset()) / 1e6);
            }
            world.reach(
                    read.containsKey(record.offset()) ? Situation.MESSAGES_RESTORED : Situation.CLEANED_COPY_RESTORED);
        }
    }

    /** As if their answers had been lost with the old cluster. Whether or not the backup has a producer's row, nothing is stored. */
    private void retryLatestBatches(SimulatedPartition old, SimulatedPartition restored) {
        restored.takeProducersOf(old);
        Set<Long> before = Remains.readAll(restored).keySet();
        Map<Long, Attempt.Content> latest = new TreeMap<>();
        before.stream()
                .map(offset -> old.history.attemptAt(offset))
                .filter(attempt -> attempt.baseTimestamp > 0)
                .forEach(attempt -> latest.put(attempt.content.producerId(), attempt.content));
        for (Attempt.Content content : latest.values()) {
            // The first may be refused as early.
            restored.produce(content).awaitOutcome();
            world.reachIf(
                    restored.produce(content).awaitOutcome() == Outcome.MAY_BE_STORED,
                    Situation.RETRY_REFUSED_AFTER_A_RESTORE);
        }
        if (!before.containsAll(Remains.readAll(restored).keySet())) {
            throw world.violation("a retry was stored twice in the restored %s", old);
        }
    }

    private void loseTheMapsAndTakeOver(SimulatedCluster restored, Map<Long, NavigableMap<Long, KeyedRecord>> read) {
        for (JournalRow row : restored.topology().journals()) {
            restored
                    .bucketWatch()
                    .stateAt(restored.node(row.leader()), row.id())
                    .machine(Tiers.TYPE)
                    .map()
                    .runs()
                    .stream()
                    .filter(_ -> random.chance(0.3))
                    .forEach(run -> restored.bucket()
                            .objects()
                            .keySet()
                            .removeIf(key -> key.endsWith(run.object().key())));
        }
        restored.runFor(ofSeconds(2));
        Remains.takeOver(restored);
        BucketSettings settings = requireNonNull(restored.blueprint.bucket);
        restored.runFor(ofMillis(Timetable.of(settings).passMillis() + 2 * settings.backupMillis()));
        readAll(restored).forEach((id, now) -> {
            if (!now.equals(read.get(id))) {
                throw world.violation(
                        "a restored %s had offsets %s, and after the take-over %s",
                        restored.partition(id), requireNonNull(read.get(id)).keySet(), now.keySet());
            }
        });
        restored.partitions().stream()
                .map(partition -> partition.topic().number())
                .distinct()
                .forEach(topic -> restored.administer(new AdminCommand.DeleteTopic(topic)));
        restored.awaitNone(
                () -> restored.bucket().objects().keySet().stream()
                        .filter(key -> key.startsWith(Remains.OLD_PREFIXES) && !key.matches(".*/(owner|heir)/.*"))
                        .findFirst()
                        .map(key -> "a restored cluster without topics has left " + key),
                () -> {});
        world.reach(Situation.OLD_PREFIX_EMPTIED);
    }
}
