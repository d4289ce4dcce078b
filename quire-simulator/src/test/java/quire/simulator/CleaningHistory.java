package quire.simulator;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import quire.model.PieceIds;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.model.metadata.CleanupPolicy;

/** What compaction has kept of one partition. Each swap is held to the rules by which a message may go. */
final class CleaningHistory {
    /** Journal time is in whole milliseconds, on several clocks. */
    private static final long CLOCK_SLACK = 5 * World.MILLI;

    private record CopyId(int journal, long id) {}

    private final World world;
    private final SimulatedPartition partition;
    private final PartitionHistory history;
    private final Map<CopyId, List<BatchBytes>> unswapped = new HashMap<>();
    private final Set<ByteBuffer> everSwappedIn = new HashSet<>();

    /** When each offset's first copy was finished, by where that ended. */
    private final NavigableMap<Long, Long> firstCleanedAt = new TreeMap<>();

    /** The topic's, since a batch of a copy last committed. */
    private final Set<CleanupPolicy> recentPolicies = new HashSet<>();

    private long lastBatchAt;
    private long lastSwapAt;

    /** A pass has read its keys before it opens a copy. */
    private long stableAtOpen;

    private List<BatchBytes> batches = List.of();
    private NavigableMap<Long, KeyedRecord> survivors = new TreeMap<>();

    CleaningHistory(World world, SimulatedPartition partition, PartitionHistory history) {
        this.world = world;
        this.partition = partition;
        this.history = history;
    }

    long cleanedEnd() {
        return firstCleanedAt.isEmpty() ? 0 : firstCleanedAt.lastKey();
    }

    boolean survives(long offset) {
        return offset >= cleanedEnd() || survivors.containsKey(offset);
    }

    Collection<KeyedRecord> survivorsFrom(long offset) {
        return survivors.tailMap(offset).values();
    }

    /** The size of the cleaned batches that end after an offset. */
    long bytesFrom(long offset) {
        return batches.stream()
                .filter(batch -> endOf(batch) > offset)
                .mapToLong(BatchBytes::length)
                .sum();
    }

    /** Of the cleaned batch that spans an offset. */
    long endOfBatchAt(long offset) {
        return batches.stream()
                .mapToLong(CleaningHistory::endOf)
                .filter(end -> end > offset)
                .findFirst()
                .orElseThrow();
    }

    boolean wasSwappedIn(byte[] batch) {
        return everSwappedIn.contains(ByteBuffer.wrap(batch));
    }

    boolean wasSwappedIn(BatchInfo info) {
        return everSwappedIn.stream()
                .map(bytes -> new BatchBytes(bytes.array()))
                .anyMatch(batch -> batch.baseOffset() == info.baseOffset()
                        && batch.recordCount() == info.recordCount()
                        && batch.maxTimestamp() == info.maxTimestamp());
    }

    /** The topic may be about to change. */
    void notePolicy() {
        recentPolicies.add(partition.topic().cleanup());
    }

    void onOpen(int journal, Payload.OpenCopy open) {
        stableAtOpen = history.transactions.stableOffset();
        unswapped.put(new CopyId(journal, open.copyId()), new ArrayList<>());
    }

    void onBatch(int journal, long id, BatchBytes batch) {
        recentPolicies.clear();
        lastBatchAt = world.now();
        if (unswapped.get(new CopyId(journal, id)) instanceof List<BatchBytes> copy) {
            copy.add(batch);
        }
    }

    void onDrop(int journal, long id) {
        world.reachIf(unswapped.remove(new CopyId(journal, id)) != null, Situation.CLEANING_ABANDONED);
    }

    /** It has taken effect. */
    void onSwap(Payload.SwapInCopies swap, List<SealedPiece> pieces) {
        notePolicy();
        history.noteWhatIsDue();
        List<BatchBytes> made = swap.copies().stream()
                .map(copy -> new CopyId(swap.journal(), PieceIds.of(partition.id(), copy.number())))
                .flatMap(id -> Objects.requireNonNull(unswapped.remove(id)).stream())
                .toList();
        long madeEnd = endOf(made.getLast());
        batches = Stream.of(
                        batches.stream()
                                .filter(batch ->
                                        endOf(batch) <= swap.keptBefore() && endOf(batch) > history.startOffset()),
                        made.stream(),
                        batches.stream().filter(batch -> swap.keptUntil() > 0 && batch.baseOffset() >= madeEnd))
                .flatMap(some -> some)
                .toList();
        NavigableMap<Long, KeyedRecord> kept = new TreeMap<>();
        for (BatchBytes batch : batches) {
            everSwappedIn.add(ByteBuffer.wrap(batch.array()));
            SimulatedFormat.recordsIn(batch.array()).forEach(record -> keep(record, batch, kept));
        }
        long end = kept.lastKey() + 1;
        if (end < cleanedEnd()) {
            throw world.violation("%s was cleaned up to %d, and now only to %d", partition, cleanedEnd(), end);
        }
        if (end > history.transactions.stableOffset()) {
            throw world.violation("%s was cleaned up to %d, into an open transaction", partition, end);
        }
        List<KeyedRecord> written = withoutAborted(history.records(history.startOffset(), end));
        world.reachIf(written.size() < end - history.startOffset(), Situation.ABORTED_MESSAGE_CLEANED_AWAY);
        List<KeyedRecord> later = laterKeysKnownToAPassEndingAt(end, swap.journal(), pieces);
        // An earlier swap has answered for what it removed, by successors that may since have come to lie in another
        // journal.
        Map<String, KeyedRecord> last = lastOfEachKey(Stream.concat(written.stream(), later.stream())
                .filter(record -> survives(record.offset()))
                .toList());
        Map<String, KeyedRecord> lastHere = lastOfEachKey(Stream.concat(written.stream(), later.stream())
                .filter(record -> !staysElsewhere(record, swap.journal(), pieces))
                .toList());
        written.stream()
                .filter(record -> survives(record.offset()) && !kept.containsKey(record.offset()))
                .forEach(record -> checkRemoval(record, lastHere));
        checkTable(
                last,
                Stream.concat(kept.tailMap(history.startOffset()).values().stream(), later.stream())
                        .toList());
        survivors = kept;
        lastSwapAt = world.now();
        firstCleanedAt.putIfAbsent(end, lastBatchAt);
        world.reach(Situation.PARTITION_CLEANED);
        world.reachIf(!swap.remainders().isEmpty(), Situation.CLEANING_ENDS_IN_AN_EARLIER_PIECE);
        world.reachIf(swap.copies().getFirst().startOffset() < history.startOffset(), Situation.TRIM_DURING_A_CLEANING);
    }

    /** None, unless it may have ended early for want of space. It may rely only on its own journal's. */
    private List<KeyedRecord> laterKeysKnownToAPassEndingAt(long end, int journal, List<SealedPiece> pieces) {
        if (partition.cluster.nodes().stream().noneMatch(node -> node.wasShortOfSpaceSince(lastSwapAt))) {
            return List.of();
        }
        return withoutAborted(history.records(history.startOffset(), Math.max(history.startOffset(), stableAtOpen)))
                .stream()
                .filter(record -> record.offset() >= end)
                .filter(record -> !staysElsewhere(record, journal, pieces))
                .toList();
    }

    private static boolean staysElsewhere(KeyedRecord record, int journal, List<SealedPiece> pieces) {
        return pieces.stream()
                .anyMatch(piece -> piece.journal() != journal
                        && piece.startOffset() <= record.offset()
                        && record.offset() < piece.endOffset());
    }

    private void keep(KeyedRecord record, BatchBytes batch, NavigableMap<Long, KeyedRecord> kept) {
        long offset = record.offset();
        if (!history.records(offset, offset + 1).equals(List.of(record))
                || batch.leaderEpoch() != history.epochAt(offset)) {
            throw world.violation("compaction has put another message at offset %d of %s", offset, partition);
        }
        if (!survives(offset) || (!kept.isEmpty() && kept.lastKey() >= offset)) {
            throw world.violation("compaction has brought back or repeated %s of %s", record, partition);
        }
        if (history.transactions.isAborted(offset)) {
            throw world.violation("compaction has kept %s of %s, which was aborted", record, partition);
        }
        kept.put(offset, record);
    }

    List<KeyedRecord> withoutAborted(Collection<KeyedRecord> records) {
        return records.stream()
                .filter(record -> !history.transactions.isAborted(record.offset()))
                .toList();
    }

    private void checkRemoval(KeyedRecord record, Map<String, KeyedRecord> last) {
        boolean isLast = record.key() != null && record.equals(last.get(record.key()));
        long age = world.now() - history.sentAt(record.offset()) + CLOCK_SLACK;
        long cleanedFor = firstCleanedAt.higherEntry(record.offset()) instanceof Map.Entry<Long, Long> first
                ? world.now() - first.getValue() + CLOCK_SLACK
                : Long.MIN_VALUE;
        if (recentPolicies.stream()
                .noneMatch(policy -> policy.compacts()
                        && (age / World.MILLI >= policy.minLagMillis() || record.offset() < cleanedEnd())
                        && (!isLast
                                || (record.isTombstone() && cleanedFor / World.MILLI >= policy.tombstoneMillis())))) {
            throw world.violation("compaction has removed %s of %s, against %s", record, partition, recentPolicies);
        }
        world.reachIf(isLast, Situation.TOMBSTONE_REMOVED);
    }

    /** Whoever reads these ends up with each key's last value, and without the keys that were deleted. */
    private void checkTable(Map<String, KeyedRecord> expected, Collection<KeyedRecord> read) {
        Map<String, KeyedRecord> actual = lastOfEachKey(read);
        expected.forEach((key, last) -> {
            KeyedRecord found = actual.get(key);
            if (found == null ? !last.isTombstone() : !found.equals(last) && found.offset() < history.nextOffset()) {
                throw world.violation("%s should end with %s, but has %s", partition, last, found);
            }
        });
    }

    /** What a consumer has read from the start to the end. It may go beyond this record, which stops if the metadata is lost. */
    void checkWhole(long start, Collection<KeyedRecord> read) {
        checkTable(lastOfEachKey(withoutAborted(history.records(start, history.nextOffset()))), withoutAborted(read));
    }

    /** The same where nothing can have been cleaned since this record stopped. */
    void checkAllSurvivors(long start, Collection<KeyedRecord> read) {
        Set<KeyedRecord> present = new HashSet<>(read);
        for (KeyedRecord record : history.records(start, history.nextOffset())) {
            if (survives(record.offset()) && !present.contains(record)) {
                throw world.violation("%s has lost %s", partition, record);
            }
        }
    }

    static Map<String, KeyedRecord> lastOfEachKey(Collection<KeyedRecord> records) {
        Map<String, KeyedRecord> last = new TreeMap<>();
        for (KeyedRecord record : records) {
            if (record.key() instanceof String key) {
                last.put(key, record);
            }
        }
        return last;
    }

    private static long endOf(BatchBytes batch) {
        return batch.baseOffset() + batch.recordCount();
    }
}
