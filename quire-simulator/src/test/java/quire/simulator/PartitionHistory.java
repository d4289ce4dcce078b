package quire.simulator;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import quire.broker.AppendResult;
import quire.broker.EpochEnd;
import quire.feature.producers.ProducerRow;
import quire.model.Outcome;
import quire.model.RetryStyle;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.Marker;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;

/** All that was ever committed to one partition, against which every answer about it is checked. */
final class PartitionHistory {
    private record Batch(Attempt attempt, byte[] bytes, long endOffset, long bytesAfter, long committedAt) {}

    final CleaningHistory cleaning;
    final TransactionHistory transactions;

    private final World world;
    private final SimulatedPartition partition;
    private final NavigableMap<Long, Batch> batches = new TreeMap<>();
    private final Map<Long, Integer> nextSequences = new HashMap<>();
    private final Map<Attempt.Content, Long> idempotent = new HashMap<>();
    private long startOffset;
    private long nextOffset;
    private long bytesEver;
    private long trimAskedFor;

    /** What lies before this was due by a limit that may since have been raised. */
    private long wasDueBefore;

    PartitionHistory(World world, SimulatedPartition partition) {
        this.world = world;
        this.partition = partition;
        this.transactions = new TransactionHistory(world, partition);
        this.cleaning = new CleaningHistory(world, partition, this);
    }

    long startOffset() {
        return startOffset;
    }

    long nextOffset() {
        return nextOffset;
    }

    /** A batch counts in full while any of it is retained. */
    long retainedBytes() {
        return bytesFrom(startOffset);
    }

    private long bytesFrom(long offset) {
        long uncleaned = Math.max(offset, cleaning.cleanedEnd());
        if (uncleaned == nextOffset) {
            return cleaning.bytesFrom(offset);
        }
        Batch oldest = batches.floorEntry(uncleaned).getValue();
        return cleaning.bytesFrom(offset) + bytesEver - oldest.bytesAfter() + oldest.bytes().length;
    }

    /** From here on, batches are retained as they were written. */
    long uncleanedOffset() {
        return Math.max(startOffset, cleaning.cleanedEnd());
    }

    /** As they were written. */
    List<KeyedRecord> records(long from, long to) {
        return from >= to
                ? List.of()
                : batches.subMap(batches.floorKey(from), to).values().stream()
                        .flatMap(batch -> SimulatedFormat.recordsIn(batch.bytes()).stream())
                        .filter(record -> record.offset() >= from && record.offset() < to)
                        .toList();
    }

    long startOfBatchAt(long offset) {
        return batches.floorKey(offset);
    }

    long committedAt(long offset) {
        return batches.floorEntry(offset).getValue().committedAt();
    }

    Attempt attemptAt(long offset) {
        return batches.floorEntry(offset).getValue().attempt();
    }

    long sentAt(long offset) {
        return batches.floorEntry(offset).getValue().attempt().sentAt;
    }

    /** Where a consumer goes on that has read so many batches from an offset. */
    long offsetAfter(long offset, int batchesRead) {
        long next = offset;
        for (int i = 0; i < batchesRead; i++) {
            next = batches.floorEntry(next).getValue().endOffset();
        }
        return next;
    }

    void onBatch(Attempt attempt, byte[] bytes) {
        if (attempt.committed || attempt.wasRefusedForGood()) {
            throw world.violation("%s was committed twice, or though answered with %s", attempt, attempt.result);
        }
        attempt.committed = true;
        if (attempt.partition != partition || !attempt.isCopiedIn(bytes)) {
            throw world.violation("%s was changed on its way into %s", attempt, partition);
        }
        if (attempt.isNumberedByItsNode && new BatchBytes(bytes).producerId() >= 0) {
            attempt.onNumberedCommit.run();
        }
        if (attempt.content.transaction() instanceof SimulatedTransaction transaction) {
            transactions.onBatch(transaction, new BatchBytes(bytes));
        }
        add(attempt, bytes);
    }

    /** It counts as an empty message, which is no older than the one before. */
    void onMarker(NodeProcess leader, BatchBytes marker) {
        long sentAt = nextOffset == 0 ? 0 : sentAt(nextOffset - 1);
        add(new Attempt(-1, partition, Attempt.Content.plain(""), leader, sentAt, sentAt), marker.array());
        transactions.onMarker(Marker.in(marker));
    }

    private void add(Attempt attempt, byte[] bytes) {
        if (new BatchBytes(bytes).baseOffset() != nextOffset) {
            throw world.violation("%s got offset %d, not %d", attempt, new BatchBytes(bytes).baseOffset(), nextOffset);
        }
        checkSequence(attempt);
        nextOffset += attempt.content.records();
        bytesEver += bytes.length;
        batches.put(
                new BatchBytes(bytes).baseOffset(),
                new Batch(attempt, bytes.clone(), nextOffset, bytesEver, world.now()));
    }

    private void checkSequence(Attempt attempt) {
        Attempt.Content content = attempt.content;
        // A transactional producer's sequence starts again with each epoch.
        long producer =
                content.producerId() + (content.transaction() == null ? 0 : (long) content.producerEpoch() << 47);
        if (producer < 0) {
            return;
        }
        int expected = nextSequences.getOrDefault(producer, 0);
        if (content.sequence() != expected) {
            throw world.violation(
                    "%s was duplicated or reordered: sequence %d, not %d", attempt, content.sequence(), expected);
        }
        expectSequence(producer, content.sequence() + content.records());
        idempotent.put(content, nextOffset + content.records());
    }

    void expectSequence(long producerId, int sequence) {
        nextSequences.put(producerId, sequence);
    }

    boolean hasCommitted(Attempt.Content content) {
        return idempotent.containsKey(content);
    }

    /** A retry is answered from such a row, so each batch in it must be one that its producer committed just there. */
    void checkArchived(ProducerRow row) {
        List<Long> words = row.batches();
        for (int i = 0; i < words.size(); i += 3) {
            long sequences = words.get(i);
            if (!(batches.get(words.get(i + 1)) instanceof Batch batch)
                    || new BatchBytes(batch.bytes()).producerId() != row.id()
                    || new BatchBytes(batch.bytes()).producerEpoch() != row.epoch()
                    || new BatchBytes(batch.bytes()).baseSequence() != (int) (sequences >>> 32)
                    || batch.attempt().content.records() != (int) sequences
                    || !hasFingerprint(batch, words.get(i + 2))) {
                throw world.violation("%s archived a batch that it never committed: %s", partition, row);
            }
        }
    }

    private static boolean hasFingerprint(Batch batch, long fingerprint) {
        if (batch.attempt().isNumberedByItsNode && fingerprint == RetryStyle.ANY_BYTES.fingerprint()) {
            return true;
        }
        long given = batch.attempt().content.fingerprint();
        return given == RetryStyle.NO_FINGERPRINT
                ? new BatchBytes(batch.bytes()).isCopyOf(fingerprint)
                : given == fingerprint;
    }

    void onTrimRequest(long offset) {
        trimAskedFor = Math.max(trimAskedFor, offset);
    }

    void noteWhatIsDue() {
        for (Batch batch : batches.tailMap(wasDueBefore).values()) {
            if (isDue(batch, batch.endOffset())) {
                wasDueBefore = batch.endOffset();
            }
        }
        // A cleaned batch may end within the one that was written, and so may a trim.
        for (long end = Math.max(wasDueBefore, startOffset); end < cleaning.cleanedEnd(); ) {
            end = cleaning.endOfBatchAt(end);
            if (!isDue(batches.lowerEntry(end).getValue(), end)) {
                return;
            }
            wasDueBefore = end;
        }
    }

    /** @param end within the batch, where a cleaned one may end */
    private boolean isDue(Batch batch, long end) {
        // Journal time is in whole milliseconds, on several clocks.
        return isExpired(batch.attempt().sentAt, -5 * World.MILLI)
                || (sizeLimit() >= 0 && bytesFrom(endOfBatchAt(end - 1)) >= sizeLimit());
    }

    void onTrim(long newStart) {
        if (newStart > nextOffset) {
            throw world.violation("%s was trimmed to %d, beyond its end", partition, newStart);
        }
        if (newStart > Math.max(startOffset, trimAskedFor)) {
            Batch last = batches.lowerEntry(newStart).getValue();
            if (!isDue(last, newStart) && newStart > wasDueBefore) {
                throw world.violation(
                        "%s was trimmed early: offset %d was %d ms old, with %d bytes after it",
                        partition,
                        newStart - 1,
                        (world.now() - last.attempt().sentAt) / World.MILLI,
                        bytesEver - last.bytesAfter());
            }
        }
        startOffset = Math.max(startOffset, newStart);
    }

    boolean isExpired(long sentAt, long margin) {
        long own = partition.topic().cleanup().deletes() ? partition.topic().retentionMillis() : Topic.UNLIMITED;
        long cap = partition
                .cluster
                .consensus
                .committed()
                .catalog()
                .tenants()
                .limit(partition.topic().tenant(), Quota.RETENTION_MS);
        long retentionMillis = Math.min(own < 0 ? Quota.UNLIMITED : own, cap);
        return retentionMillis != Quota.UNLIMITED && world.now() - sentAt >= retentionMillis * World.MILLI + margin;
    }

    long sizeLimit() {
        return partition.topic().cleanup().deletes() ? partition.topic().retentionBytes() : Topic.UNLIMITED;
    }

    private long endOfBatchAt(long offset) {
        return offset < cleaning.cleanedEnd()
                ? cleaning.endOfBatchAt(offset)
                : batches.floorEntry(offset).getValue().endOffset();
    }

    /** Whether retention still has work to do here, if nothing more is written. */
    boolean awaitsRetention(long horizon) {
        if (startOffset == nextOffset) {
            return false;
        }
        long bytesAfterOldest = bytesFrom(endOfBatchAt(startOffset));
        return isExpired(batches.lastEntry().getValue().attempt().sentAt, -horizon)
                || (sizeLimit() >= 0 && bytesAfterOldest > sizeLimit() * 9 / 8);
    }

    void checkAnswer(Attempt attempt, AppendResult result) {
        if (attempt.committed && attempt.wasRefusedForGood()) {
            throw world.violation("%s was committed, yet answered with %s", attempt, result);
        }
        if (result.outcome() == Outcome.ALREADY_STORED) {
            Long end = idempotent.get(attempt.content);
            if (end == null) {
                throw world.violation("%s was called a duplicate, but isn't committed", attempt);
            }
            if (end - attempt.content.records() >= uncleanedOffset()) {
                throw world.violation("%s was confirmed without its offset, but isn't deleted", attempt);
            }
        }
        if (result.outcome() == Outcome.OK) {
            Batch batch = batches.get(result.baseOffset());
            boolean isThere = batch != null
                    && (batch.attempt() == attempt
                            || (attempt.content.producerId() >= 0
                                    && batch.attempt().content.equals(attempt.content)));
            if (!isThere) {
                throw world.violation("%s was acknowledged, but isn't committed at %d", attempt, result.baseOffset());
            }
            world.reachIf(
                    !attempt.committed && result.baseOffset() < partition.pieces.firstOffsetOf(attempt.piece),
                    Situation.REPEAT_OF_A_BATCH_IN_AN_EARLIER_PIECE);
        }
    }

    boolean isMarker(long offset) {
        return new BatchBytes(batches.floorEntry(offset).getValue().bytes()).isMarker();
    }

    long timestampAt(long offset) {
        return new BatchBytes(batches.floorEntry(offset).getValue().bytes()).maxTimestamp();
    }

    /** The epoch of the committed message at an offset, or -1 if there is none yet. */
    int epochAt(long offset) {
        return offset < 0 || offset >= nextOffset
                ? -1
                : new BatchBytes(batches.floorEntry(offset).getValue().bytes()).leaderEpoch();
    }

    /**
     * A consumer is sent back exactly if it has passed a message of a later epoch than it says.
     *
     * @param end the partition's end on that node when it was asked
     */
    void checkEpochEnd(SimulatedNode node, int epoch, EpochEnd answer, long end) {
        long offset = answer.offset();
        boolean isEarly = offset < end && epochAt(offset) <= epoch;
        boolean isLate = offset > nextOffset || (offset > uncleanedOffset() && epochAt(offset - 1) > epoch);
        boolean namesWrongEpoch =
                answer.epoch() != epoch && (answer.epoch() > epoch || answer.epoch() != epochAt(offset - 1));
        if (isEarly || isLate || namesWrongEpoch) {
            throw world.violation("%s said that epoch %d of %s has %s", node, epoch, partition, answer);
        }
    }

    /**
     * The batch that was found must qualify, and no retained one before it may.
     *
     * @param end the partition's end on that node when it was asked
     */
    void checkTimestamp(SimulatedNode node, long offset, long timestamp, Optional<BatchInfo> answer, long end) {
        boolean isCleanedMatch = answer.filter(found -> found.baseOffset() + found.recordCount() > offset
                        && found.maxTimestamp() >= timestamp
                        && cleaning.wasSwappedIn(found))
                .isPresent();
        boolean isRight = isCleanedMatch
                || answer.map(found -> batches.get(found.baseOffset()) instanceof Batch batch
                                && batch.endOffset() == found.baseOffset() + found.recordCount()
                                && batch.endOffset() > offset
                                && new BatchBytes(batch.bytes()).maxTimestamp() >= timestamp)
                        .orElse(true);
        if (!isRight
                || retainsTimestamp(
                        timestamp, offset, answer.map(BatchInfo::baseOffset).orElse(end))) {
            throw world.violation(
                    "%s looked for time %d from offset %d of %s, and found %s",
                    node, timestamp, offset, partition, answer);
        }
    }

    /** Whether a message in that range, with this timestamp or a later one, is neither trimmed nor cleaned away. */
    boolean retainsTimestamp(long timestamp, long offset, long to) {
        long from = Math.max(offset, startOffset);
        return from < to
                && batches.subMap(batches.floorKey(from), to).values().stream()
                        .filter(batch -> new BatchBytes(batch.bytes()).maxTimestamp() >= timestamp)
                        .flatMapToLong(batch ->
                                LongStream.range(new BatchBytes(batch.bytes()).baseOffset(), batch.endOffset()))
                        .anyMatch(each -> each >= from && each < to && cleaning.survives(each));
    }

    /** For a partition whose metadata has been lost, so that this record of it has stopped. */
    void checkSurvival(long start, long end, boolean keepsItsStart) {
        if (end < nextOffset || (keepsItsStart && start > Math.max(startOffset, trimAskedFor))) {
            throw world.violation(
                    "%s had offsets %d to %d, and has %d to %d",
                    partition, startOffset, nextOffset - 1, start, end - 1);
        }
    }

    /** Whichever of them compaction has kept, each must be what was written at its offset. */
    void checkRecords(List<KeyedRecord> read) {
        for (KeyedRecord record : read) {
            long offset = record.offset();
            if (offset < nextOffset && !records(offset, offset + 1).equals(List.of(record))) {
                throw world.violation("%s has another message at offset %d", partition, offset);
            }
        }
    }

    /** Compares the texts of batches with as much as this has a record of, and returns the offset after that. */
    long checkTexts(long offset, List<String> texts) {
        long next = offset;
        for (int i = 0; i < texts.size() && next < nextOffset; i++) {
            Batch batch = batches.floorEntry(next).getValue();
            if (!batch.attempt().content.text().equals(texts.get(i))) {
                throw world.violation("%s has another message at offset %d", partition, next);
            }
            next = batch.endOffset();
        }
        return next;
    }

    /** What was read must be the committed batches from the one that holds the offset on, without a gap. */
    void checkRead(SimulatedNode node, long offset, List<byte[]> read) {
        long next = offset;
        for (byte[] bytes : read) {
            var batch = new BatchBytes(bytes);
            long end = batch.baseOffset() + batch.recordCount();
            if ((SimulatedFormat.isCleaned(bytes) || batch.isMarker())
                    && cleaning.wasSwappedIn(bytes)
                    && batch.baseOffset() <= next
                    && next < end) {
                world.reach(Situation.CLEANED_BATCH_READ);
                next = end;
                continue;
            }
            Map.Entry<Long, Batch> expected = next < nextOffset ? batches.floorEntry(next) : null;
            if (expected == null || !Arrays.equals(expected.getValue().bytes(), bytes)) {
                throw world.violation(
                        "%s served something at offset %d of %s that isn't committed", node, next, partition);
            }
            next = expected.getValue().endOffset();
        }
    }
}
