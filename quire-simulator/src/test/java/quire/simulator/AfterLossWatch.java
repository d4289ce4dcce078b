package quire.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import quire.model.entry.BatchBytes;

/**
 * An accepted loss ends a partition's {@link PartitionHistory}. This goes on from what clients alone can see: all that was first sent
 * after the latest loss, and acknowledged, is promised again.
 */
final class AfterLossWatch {
    /** One partition's, since the latest loss. */
    private static final class Promised {
        final NavigableMap<Long, Attempt> acknowledged = new TreeMap<>();

        /** By producer and epoch, the offset at which each sequence was acknowledged or read. */
        final Map<List<Long>, NavigableMap<Integer, Long>> sequences = new HashMap<>();

        /** Those that retention might have taken before they were acknowledged, under a policy that may have changed since. */
        final Set<Attempt> dueUnanswered = new HashSet<>();

        boolean wasCompacted;
        long mayStartAt;

        long end() {
            return acknowledged.isEmpty()
                    ? 0
                    : acknowledged.lastKey()
                            + acknowledged.lastEntry().getValue().content.records();
        }
    }

    private record Sent(SimulatedPartition partition, Attempt.Content content) {}

    /** Journal time is in whole milliseconds, on several clocks. */
    private static final long CLOCK_SLACK = 5 * World.MILLI;

    private final SimulatedCluster cluster;
    private final World world;
    private final Map<SimulatedPartition, Promised> promises = new HashMap<>();
    private Set<Sent> sentBefore = Set.of();
    private long lastLossAt = Long.MAX_VALUE;

    AfterLossWatch(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
    }

    void onLoss() {
        if (cluster.blueprint.extras.checksAfterLosses()) {
            promises.clear();
            lastLossAt = world.now();
            sentBefore = cluster.invariants.attempts().stream()
                    .map(attempt -> new Sent(attempt.partition, attempt.content))
                    .collect(Collectors.toSet());
        }
    }

    /** Whether a client that began at that time is owed every promise. */
    boolean covers(long time) {
        return time > lastLossAt;
    }

    private boolean covers(Attempt attempt) {
        return covers(attempt.sentAt)
                && !attempt.partition.keepsPromises()
                && (attempt.content.producerId() < 0
                        || !sentBefore.contains(new Sent(attempt.partition, attempt.content)));
    }

    private Promised promisedOf(SimulatedPartition partition) {
        return promises.computeIfAbsent(partition, _ -> new Promised());
    }

    long acknowledgedEnd(SimulatedPartition partition) {
        return promises.get(partition) instanceof Promised promised ? promised.end() : 0;
    }

    void onAcknowledged(Attempt attempt, long offset) {
        if (covers(attempt)) {
            checkPlace(attempt, offset);
            promisedOf(attempt.partition).acknowledged.putIfAbsent(offset, attempt);
        }
    }

    void onTrimRequest(SimulatedPartition partition, long offset) {
        Promised promised = promisedOf(partition);
        promised.mayStartAt = Math.max(promised.mayStartAt, offset);
    }

    /** The topic's settings may be about to change. */
    void noteWhatMayGo(SimulatedPartition partition) {
        Promised promised = promisedOf(partition);
        promised.wasCompacted |= partition.topic().cleanup().compacts();
        promised.acknowledged.forEach((offset, attempt) -> {
            if (isDue(attempt)) {
                promised.mayStartAt = Math.max(promised.mayStartAt, offset + attempt.content.records());
            }
        });
        cluster.invariants.attempts().stream()
                .filter(attempt -> attempt.partition == partition && covers(attempt))
                .filter(attempt -> attempt.acknowledgedOffset().isEmpty() && isDue(attempt))
                .forEach(promised.dueUnanswered::add);
    }

    private static boolean isDue(Attempt attempt) {
        PartitionHistory history = attempt.partition.history;
        return history.isExpired(attempt.stampedAt, -CLOCK_SLACK) || history.sizeLimit() >= 0;
    }

    void checkRead(SimulatedPartition partition, List<byte[]> batches) {
        for (byte[] bytes : covers(world.now()) ? batches : List.<byte[]>of()) {
            var batch = new BatchBytes(bytes);
            if (!batch.isMarker() && !SimulatedFormat.isCleaned(bytes)) {
                Attempt attempt = cluster.invariants.attempts().get(Attempt.numberIn(bytes));
                if (attempt.partition != partition || attempt.wasRefusedForGood() || !attempt.isCopiedIn(bytes)) {
                    throw world.violation(
                            "offset %d of %s has %s, changed or refused", batch.baseOffset(), partition, attempt);
                }
                checkPlace(attempt, batch.baseOffset());
            }
        }
    }

    private void checkPlace(Attempt attempt, long offset) {
        Promised promised = promisedOf(attempt.partition);
        Attempt.Content content = attempt.content;
        if (promised.acknowledged.lowerEntry(offset + content.records()) instanceof Map.Entry<Long, Attempt> other
                && other.getKey() + other.getValue().content.records() > offset
                && (other.getKey() != offset || !other.getValue().content.equals(content))) {
            throw world.violation("%s is at offset %d, where %s was acknowledged", attempt, offset, other.getValue());
        }
        if (content.producerId() >= 0 && covers(attempt)) {
            var offsets = promised.sequences.computeIfAbsent(
                    List.of(content.producerId(), (long) content.producerEpoch()), _ -> new TreeMap<>());
            if (offsets.computeIfAbsent(content.sequence(), _ -> offset) != offset
                    || (offsets.lowerEntry(content.sequence()) instanceof Map.Entry<Integer, Long> before
                            && before.getValue() >= offset)
                    || (offsets.higherEntry(content.sequence()) instanceof Map.Entry<Integer, Long> after
                            && after.getValue() <= offset)) {
                throw world.violation("after a loss, %s was duplicated or reordered, at offset %d", attempt, offset);
            }
        }
    }

    /** For a batch before the stable offset. */
    void checkVerdict(Attempt attempt, boolean isShown) {
        boolean isCommitted = !(attempt.content.transaction() instanceof SimulatedTransaction transaction)
                || (covers(transaction.beganAt) && transaction.wasConfirmed());
        if (!isShown && isCommitted && covers(attempt)) {
            throw world.violation("%s is hidden, though it was written and committed after the loss", attempt);
        }
    }

    /** For a whole cluster. It reads the partitions, which must have all that neither retention nor compaction may take. */
    void audit() {
        for (SimulatedPartition partition : cluster.partitions()) {
            if (partition.exists() && acknowledgedEnd(partition) > 0) {
                audit(partition, promisedOf(partition));
            }
        }
    }

    private void audit(SimulatedPartition partition, Promised promised) {
        NavigableMap<Long, Attempt> owed = new TreeMap<>(promised.acknowledged);
        Map<Long, String> read =
                partition.readRecords(false).stream().collect(Collectors.toMap(KeyedRecord::offset, KeyedRecord::text));
        long start = partition.via(partition.leader()).startOffset();
        noteWhatMayGo(partition);
        owed.forEach((base, attempt) -> {
            for (int index = 0; index < attempt.content.records(); index++) {
                var record = new KeyedRecord(base + index, index, 0, attempt.text());
                boolean isRight = read.get(record.offset()) instanceof String text
                        ? text.equals(record.text())
                        : record.offset() < Math.min(start, promised.mayStartAt)
                                || (record.offset() < start && promised.dueUnanswered.contains(attempt))
                                || (promised.wasCompacted && mayBeCleanedAway(record, attempt));
                if (!isRight) {
                    throw world.violation(
                            "%s was acknowledged after the loss, but %s is gone or changed; the start is %d",
                            attempt, record, start);
                }
                world.reachIf(read.containsKey(record.offset()), Situation.WRITE_AFTER_A_LOSS_READ_BACK);
            }
        });
    }

    /** A write whose offset nobody was told may have replaced it. */
    private boolean mayBeCleanedAway(KeyedRecord record, Attempt attempt) {
        return record.key() == null
                || record.isTombstone()
                || (attempt.content.transaction() instanceof SimulatedTransaction transaction
                        && !(covers(transaction.beganAt) && transaction.wasConfirmed()))
                || cluster.invariants.attempts().stream()
                        .filter(other -> other.partition == attempt.partition && !other.wasRefusedForGood())
                        .filter(other -> other.acknowledgedOffset().orElse(Long.MAX_VALUE) > record.offset())
                        .filter(other -> other.content.records() > record.index())
                        .anyMatch(other -> record.hasKeyOf(other.text()));
    }
}
