package quire.feature.producers;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.PieceIds;
import quire.model.RetryStyle;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.Marker;
import quire.model.entry.Payload;
import quire.model.metadata.Route;
import quire.spi.JournalView;
import quire.spi.PieceView;

/**
 * Gives batches their offsets on a leader, and recognises repeats. It lays what is appended but not yet committed over
 * the committed state, and is thrown away when the leader steps down.
 */
public final class Sequencer {
    public sealed interface Verdict {}

    public record Fresh(long baseOffset) implements Verdict {}

    public record Repeat(long baseOffset) implements Verdict {}

    /**
     * Older than the batches that are remembered, or perhaps one of them with new times. Only the log can tell where its
     * original is, at or before an offset.
     *
     * @param isCertain whether it lies in its producer's unbroken run, so that it was stored even if it can't be found
     * @param wasEvicted whether its producer's run may be longer than is known, so that the batch may be stored anyway
     */
    public record OldRepeat(long latestOffset, boolean isCertain, boolean wasEvicted) implements Verdict {}

    /**
     * It can be judged only once these have been searched for its producer's row.
     *
     * @param isThorough whether they include the old ones
     */
    public record MayBeForgotten(List<ProducerArchiveRange> ranges, boolean isThorough) implements Verdict {}

    public enum Refusal implements Verdict {
        /** It is early or, if its producer has gone back to it, out of order. */
        DOES_NOT_FOLLOW,
        STALE_EPOCH
    }

    /**
     * @param row null if the search found none
     * @param unsearched the producers among whom it may then still be, since their rows are gone or may have been superseded by such
     */
    public record Recalled(
            @Nullable ProducerRow row, boolean isThorough, List<ProducerArchiveRange.Producers> unsearched) {
        public Recalled(@Nullable ProducerRow row, boolean isThorough) {
            this(row, isThorough, List.of());
        }
    }

    /**
     * What else is known of a batch's producer.
     *
     * @param hasGoneBack whether this is its oldest unanswered batch
     * @param isNotInLog whether a search for this batch's original has ended without it
     * @param recalled null unless the archives have been searched since it last wrote
     */
    public record Sender(
            boolean hasGoneBack,
            RetryStyle style,
            boolean isNotInLog,
            @Nullable Recalled recalled) {}

    /**
     * What operators have given up.
     *
     * @param epoch the journal's, when it last may have lost entries; 0 if it never has
     * @param mayPrecedePiece whether the partition may have lost batches before it moved here
     */
    public record Losses(int epoch, boolean mayPrecedePiece) {}

    private final JournalView committed;
    private final Producers committedProducers;
    private final Long2LongOpenHashMap nextOffsets = new Long2LongOpenHashMap();
    private final Map<ProducerKey, ProducerHistory> producers = new HashMap<>();

    /** Every entry of the journal must have been applied to the state by the time of the first {@link #judge}. */
    public Sequencer(JournalView committed) {
        this.committed = committed;
        this.committedProducers = Producers.of(committed);
    }

    public boolean isOpen(Route route) {
        return committed.isOpen(route);
    }

    /** @param firstNewProducerId see {@link Topic#firstNewProducerId} */
    public Verdict judge(long partitionId, BatchBytes batch, long firstNewProducerId, Sender sender) {
        Fresh fresh = fresh(partitionId);
        long producerId = batch.producerId();
        if (producerId < 0) {
            return fresh;
        }
        if (historyOf(new ProducerKey(partitionId, producerId)) instanceof ProducerHistory history) {
            return judgeIfNotNext(partitionId, batch, history, sender) instanceof Verdict verdict ? verdict : fresh;
        }
        PieceView partition = committed.partition(partitionId);
        if (partition != null
                && sender.recalled() instanceof Recalled recalled
                && recalled.row() instanceof ProducerRow row) {
            ProducerHistory archived = ProducerHistory.handedOff(row, 0, 0);
            return judgeIfNotNext(partitionId, batch, archived, sender) instanceof Verdict verdict ? verdict : fresh;
        }
        if (partition != null && searchCalledFor(batch, partition, sender) instanceof Verdict search) {
            return search;
        }
        boolean mayStartAnywhere = producerId < firstNewProducerId
                || committedProducers.forgottenBy(partitionId).mayInclude(producerId);
        // Once a batch is in, those before it never will be, and librdkafka reports them as delivered.
        boolean isOldest = batch.baseSequence() == 0 || (mayStartAnywhere && sender.hasGoneBack());
        return isOldest ? fresh : Refusal.DOES_NOT_FOLLOW;
    }

    /**
     * For a batch that {@linkplain Refusal#DOES_NOT_FOLLOW doesn't follow}, though its producer has gone back to it. If the
     * missing ones may have been acknowledged and then given up, they will never come. Once a producer has written since the
     * loss, it is held to its sequence again. A transaction always is, since it must not commit without them.
     */
    public Verdict judgeGap(long partitionId, BatchBytes batch, Sender sender, Losses losses) {
        ProducerHistory history = rememberedOrRecalled(partitionId, batch, sender);
        boolean mayBeLost = history == null
                ? losses.epoch() > 0 || losses.mayPrecedePiece()
                : leavesGap(batch, history, sender) && mayPrecede(losses, partitionId, history);
        return mayBeLost && !batch.isTransactional() ? fresh(partitionId) : Refusal.DOES_NOT_FOLLOW;
    }

    /**
     * For a batch that has been judged new. It may repeat a stored one all the same, if its producer's row was left out of a
     * backup, or given up with an archive.
     *
     * @param firstNewProducerId see {@link quire.model.metadata.Restoration}
     * @param fromOffset no original lies before this
     */
    public boolean mayBeStored(
            long partitionId, BatchBytes batch, Sender sender, long firstNewProducerId, long fromOffset) {
        boolean precedesRestore = batch.producerId() >= 0 && batch.producerId() < firstNewProducerId;
        if ((!precedesRestore && sender.recalled() == null)
                || !(committed.partition(partitionId) instanceof PieceView piece)) {
            return false;
        }
        ProducerHistory history = rememberedOrRecalled(partitionId, batch, sender);
        // A refusal in another partition makes some clients send their unanswered batches here again, under a new
        // epoch.
        Stream<ProducerArchiveRange.Producers> restored =
                committedProducers.forgottenBy(partitionId).restored().stream()
                        .filter(old -> precedesRestore
                                && (history == null
                                        || (history.epoch() != batch.producerEpoch()
                                                && history.endOffset() <= old.messagesEnd())));
        Stream<ProducerArchiveRange.Producers> givenUp =
                history == null && sender.recalled() instanceof Recalled recalled
                        ? recalled.unsearched().stream()
                        : Stream.empty();
        return Stream.concat(restored, givenUp)
                .filter(producers -> producers.expiryMillis(piece.firstUncleanedOffset()) > committed.timeMillis())
                .anyMatch(producers -> producers.mayHaveWritten(batch, sender.style(), fromOffset));
    }

    private @Nullable ProducerHistory rememberedOrRecalled(long partitionId, BatchBytes batch, Sender sender) {
        ProducerHistory history = historyOf(new ProducerKey(partitionId, batch.producerId()));
        return history == null
                        && sender.recalled() instanceof Recalled recalled
                        && recalled.row() instanceof ProducerRow row
                ? ProducerHistory.handedOff(row, 0, 0)
                : history;
    }

    private boolean mayPrecede(Losses losses, long partitionId, ProducerHistory history) {
        return committed.epochBefore(history.position() + 1) < losses.epoch()
                || (losses.mayPrecedePiece()
                        && committed.partition(partitionId) instanceof PieceView piece
                        && history.timeMillis() <= piece.bornMillis());
    }

    private Fresh fresh(long partitionId) {
        return new Fresh(nextOffset(partitionId));
    }

    public long nextOffset(long partitionId) {
        return Math.max(nextOffsets.get(partitionId), committed.nextOffset(partitionId));
    }

    /** Gives a marker its offset, so the entry must be appended at once. */
    public Payload.Batch place(Marker marker, long partitionId, int leaderEpoch) {
        BatchBytes batch = marker.toBatch();
        batch.stamp(nextOffset(partitionId), leaderEpoch);
        nextOffsets.put(partitionId, batch.endOffset());
        return new Payload.Batch(partitionId, batch);
    }

    /** Whether the batch goes back in its producer's sequence, although that producer has written since an offset. */
    public boolean goesBackSince(long offset, long partitionId, BatchBytes batch) {
        return historyOf(new ProducerKey(partitionId, batch.producerId())) instanceof ProducerHistory history
                && history.epoch() == batch.producerEpoch()
                && history.endOffset() > offset
                && history.hasPassed(batch);
    }

    /** The size of the archive that the batch would one day add a row to, or 0 if it brings the table no new one. */
    public long archiveBytesIfNewProducer(long partitionId, BatchBytes batch) {
        long producerId = batch.producerId();
        return producerId >= 0
                        && committed.partition(PieceIds.archiveOf(partitionId)) instanceof PieceView archive
                        && historyOf(new ProducerKey(partitionId, producerId)) == null
                ? archive.retainedBytes()
                : 0;
    }

    private @Nullable Verdict judgeIfNotNext(
            long partitionId, BatchBytes batch, ProducerHistory history, Sender sender) {
        Verdict old = judgeIfOld(partitionId, batch, history, sender);
        return old != null || follows(batch, history, sender) ? old : Refusal.DOES_NOT_FOLLOW;
    }

    private static boolean follows(BatchBytes batch, ProducerHistory history, Sender sender) {
        if (batch.producerEpoch() != history.epoch()) {
            return batch.baseSequence() == 0;
        }
        // Such a client would offer the same sequence again after a refusal, for ever.
        return sender.style().reusesSequences()
                ? history.hasReached(batch)
                : batch.baseSequence() == history.nextSequence();
    }

    private static boolean leavesGap(BatchBytes batch, ProducerHistory history, Sender sender) {
        return !follows(batch, history, sender)
                && (batch.producerEpoch() != history.epoch() || !history.hasPassed(batch));
    }

    private @Nullable MayBeForgotten searchCalledFor(BatchBytes batch, PieceView partition, Sender sender) {
        long producerId = batch.producerId();
        List<ProducerArchiveRange> all = committedProducers
                .forgottenBy(partition, committed.timeMillis())
                .ranges();
        int old = ProducerArchiveRanges.countOld(all, committed.timeMillis());
        // A fresh timestamp shows that it is no late retry, unless retries get one too.
        boolean mayBeLate = all.stream()
                .limit(old)
                .anyMatch(each -> each.mayHold(producerId)
                        && (sender.style().restamps()
                                || batch.maxTimestamp() <= each.producers().maxTimestamp()));
        if (sender.recalled() instanceof Recalled recalled && (recalled.isThorough() || !mayBeLate)) {
            return null;
        }
        List<ProducerArchiveRange> worthReading = all.stream()
                .skip(mayBeLate ? 0 : old)
                .filter(each -> each.mayHold(producerId))
                .toList();
        return worthReading.isEmpty() ? null : new MayBeForgotten(worthReading, mayBeLate);
    }

    /** Null if the batch comes after the producer's latest, or is a new one under a sequence that may be reused. */
    private @Nullable Verdict judgeIfOld(long partitionId, BatchBytes batch, ProducerHistory history, Sender sender) {
        if (batch.producerEpoch() != history.epoch()) {
            return batch.producerEpoch() < history.epoch() ? Refusal.STALE_EPOCH : null;
        }
        long original = history.offsetOfOriginal(batch, sender.style().fingerprint());
        if (original != ProducerHistory.NOT_SEEN) {
            return new Repeat(original);
        }
        long alike = history.offsetOfSameSequences(batch);
        if (alike != ProducerHistory.NOT_SEEN && RecordFingerprint.areWorthComparing(batch) && !sender.isNotInLog()) {
            return new OldRepeat(alike, false, false);
        }
        // Its client took the sequence back for want of an answer. Were it given away, the retry would come under a new
        // one.
        if (sender.style().waitsForOriginal() && history.latestStartsLike(batch)) {
            return Refusal.DOES_NOT_FOLLOW;
        }
        if (!history.hasPassed(batch)) {
            return null;
        }
        long latestOffset = history.latestOffsetOfForgotten(batch);
        if (sender.style().reusesSequences() && (latestOffset == ProducerHistory.NOT_SEEN || sender.isNotInLog())) {
            return null;
        }
        boolean wasEvicted = committedProducers.forgottenBy(partitionId).ranges().stream()
                .anyMatch(each -> each.mayHold(batch.producerId()));
        return latestOffset == ProducerHistory.NOT_SEEN
                ? Refusal.DOES_NOT_FOLLOW
                : new OldRepeat(latestOffset, history.isInRun(batch), wasEvicted);
    }

    /**
     * The entry that must precede a fresh batch, if its producer's row would otherwise begin anew, and say nothing of earlier ones.
     *
     * @param isForgetting whether an uncommitted entry may be about to take rows from the table
     */
    public ProducerEntry.@Nullable RestoreProducer restorationFor(
            long partitionId, BatchBytes batch, Sender sender, boolean isForgetting) {
        long producerId = batch.producerId();
        if (producerId < 0 || (!isForgetting && sender.recalled() == null)) {
            return null;
        }
        var key = new ProducerKey(partitionId, producerId);
        if (producers.containsKey(key)) {
            return null;
        }
        ProducerRow row = committedProducers.table().get(key) instanceof ProducerHistory history
                ? history.toHandOff(producerId, history.timeMillis())
                : sender.recalled() instanceof Recalled recalled ? recalled.row() : null;
        // After a gap the row begins anew. Restored without its batch, it would pass for one from after the loss.
        return row == null || leavesGap(batch, ProducerHistory.handedOff(row, 0, 0), sender)
                ? null
                : new ProducerEntry.RestoreProducer(partitionId, row);
    }

    public void appended(Entry entry, ProducerEntry.RestoreProducer restored) {
        producers.put(
                new ProducerKey(restored.pieceId(), restored.producer().id()),
                ProducerHistory.handedOff(restored.producer(), entry.position(), entry.timeMillis()));
    }

    public void appended(Entry entry, Payload.Batch batch, long fingerprint) {
        nextOffsets.put(
                batch.partitionId(), batch.bytes().baseOffset() + batch.bytes().recordCount());
        if (batch.bytes().producerId() >= 0) {
            ProducerKey key = new ProducerKey(batch.partitionId(), batch.bytes().producerId());
            producers.put(
                    key,
                    ProducerHistory.after(
                            historyOf(key), batch.bytes(), fingerprint, entry.position(), entry.timeMillis()));
        }
    }

    /** Lets go of what the committed state now knows. */
    public void committed(Entry entry, Payload.Batch batch) {
        nextOffsets.remove(
                batch.partitionId(), batch.bytes().baseOffset() + batch.bytes().recordCount());
        if (batch.bytes().producerId() >= 0) {
            producers.computeIfPresent(
                    new ProducerKey(batch.partitionId(), batch.bytes().producerId()),
                    (_, history) -> history.position() == entry.position() ? null : history);
        }
    }

    private @Nullable ProducerHistory historyOf(ProducerKey key) {
        ProducerHistory uncommitted = producers.get(key);
        return uncommitted != null ? uncommitted : committedProducers.table().get(key);
    }
}
