package quire.partition;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quire.model.Batches;
import quire.model.Entry;
import quire.model.ForgottenStretch;
import quire.model.Messages;
import quire.model.Payload;
import quire.model.Route;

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

    /** It can be judged only once these have been searched for its producer's latest batch. */
    public record MayBeForgotten(List<ForgottenStretch> stretches) implements Verdict {}

    /** It is as old as what long-forgotten producers wrote before this offset, so its original may be there. */
    public record MayBeLate(long endOffset) implements Verdict {}

    public enum Refusal implements Verdict {
        /** It is early or, if its producer has gone back to it, out of order. */
        DOES_NOT_FOLLOW,
        STALE_EPOCH
    }

    /** @param latestBatch its header, or null if the search found none */
    public record Recalled(byte @Nullable [] latestBatch) {}

    /**
     * What else is known of a batch's producer.
     *
     * @param hasGoneBack whether this is its oldest unanswered batch
     * @param reusesSequences whether it may give a stored batch's sequence to other messages, and stamp a retry afresh
     * @param isNotInLog whether a search for this batch's original has ended without it
     * @param recalled null unless the log has been searched since it last wrote
     */
    public record Sender(
            boolean hasGoneBack,
            boolean reusesSequences,
            boolean isNotInLog,
            @Nullable Recalled recalled) {}

    private final JournalState committed;
    private final Long2LongOpenHashMap nextOffsets = new Long2LongOpenHashMap();
    private final Map<ProducerKey, ProducerHistory> producers = new HashMap<>();

    /** Every entry of the journal must have been applied to the state by the time of the first {@link #judge}. */
    public Sequencer(JournalState committed) {
        this.committed = committed;
    }

    public boolean isOpen(Route route) {
        return committed.isOpen(route);
    }

    /** @param firstNewProducerId see {@link Topic#firstNewProducerId} */
    public Verdict judge(long partitionId, byte[] batch, long firstNewProducerId, Sender sender) {
        Fresh fresh = new Fresh(Math.max(nextOffsets.get(partitionId), committed.nextOffset(partitionId)));
        long producerId = Batches.producerId(batch);
        if (producerId < 0) {
            return fresh;
        }
        if (historyOf(new ProducerKey(partitionId, producerId)) instanceof ProducerHistory history) {
            Verdict old = judgeIfOld(partitionId, batch, history, sender);
            return old != null ? old : follows(batch, history, sender) ? fresh : Refusal.DOES_NOT_FOLLOW;
        }
        Partition partition = committed.partition(partitionId);
        if (partition != null && judgeIfForgotten(batch, partition, sender) instanceof Verdict verdict) {
            return verdict;
        }
        boolean mayStartAnywhere =
                producerId < firstNewProducerId || (partition != null && partition.mayHaveForgotten(producerId));
        // Once a batch is in, those before it never will be, and librdkafka reports them as delivered.
        boolean isOldest = Batches.baseSequence(batch) == 0 || (mayStartAnywhere && sender.hasGoneBack());
        return isOldest ? fresh : Refusal.DOES_NOT_FOLLOW;
    }

    private static boolean follows(byte[] batch, ProducerHistory history, Sender sender) {
        if (Batches.producerEpoch(batch) != history.epoch()) {
            return Batches.baseSequence(batch) == 0;
        }
        // Such a client would offer the same sequence again after a refusal, for ever.
        return sender.reusesSequences()
                ? history.hasReached(batch)
                : Batches.baseSequence(batch) == history.nextSequence();
    }

    /** Null if nothing that is retained says that the batch is old, or leaves a gap. */
    private @Nullable Verdict judgeIfForgotten(byte[] batch, Partition partition, Sender sender) {
        if (partition.lastKnownOf(Batches.producerId(batch)) instanceof ProducerHistory history) {
            return judgeByLatest(batch, partition, history, sender);
        }
        List<ForgottenStretch> stretches = partition.stretchesThatMayHold(Batches.producerId(batch));
        if (sender.recalled() == null) {
            List<ForgottenStretch> worthReading = stretches.stream()
                    .filter(each -> isWorthReading(each, sender))
                    .toList();
            if (!worthReading.isEmpty()) {
                return new MayBeForgotten(worthReading);
            }
        }
        if (!(sender.recalled() instanceof Recalled(byte[] latest)) || latest == null) {
            boolean mayBeLate = !stretches.isEmpty()
                    && !isWorthReading(stretches.getFirst(), sender)
                    && Batches.maxTimestamp(batch) <= stretches.getFirst().maxTimestamp();
            return mayBeLate && !sender.isNotInLog()
                    ? new MayBeLate(stretches.getFirst().endOffset())
                    : null;
        }
        return judgeByLatest(
                batch, partition, ProducerHistory.recalled(latest, partition.forgottenStretches()), sender);
    }

    private @Nullable Verdict judgeByLatest(byte[] batch, Partition partition, ProducerHistory history, Sender sender) {
        // What was found is stored even if it has been deleted since. But then a later batch may have gone unread.
        boolean leavesGap = !follows(batch, history, sender) && history.endOffset() > partition.firstRetainedOffset();
        Verdict old = judgeIfOld(partition.id(), batch, history, sender);
        return old == null && leavesGap ? Refusal.DOES_NOT_FOLLOW : old;
    }

    /** Producers come back after a long silence all the time. A fresh timestamp shows that it is no retry, unless retries get one too. */
    private static boolean isWorthReading(ForgottenStretch stretch, Sender sender) {
        return !stretch.isOld()
                || (sender.reusesSequences()
                        && stretch.endOffset() - stretch.startOffset() <= ForgottenStretches.SHORT_OFFSETS);
    }

    /** Null if the batch comes after the producer's latest, or is a new one under a sequence that may be reused. */
    private @Nullable Verdict judgeIfOld(long partitionId, byte[] batch, ProducerHistory history, Sender sender) {
        if (Batches.producerEpoch(batch) != history.epoch()) {
            return Batches.producerEpoch(batch) < history.epoch() ? Refusal.STALE_EPOCH : null;
        }
        long original = history.offsetOfOriginal(batch);
        if (original != ProducerHistory.NOT_SEEN) {
            return new Repeat(original);
        }
        long alike = history.offsetOfSameSequences(batch);
        if (alike != ProducerHistory.NOT_SEEN && Messages.areWorthComparing(batch) && !sender.isNotInLog()) {
            return new OldRepeat(alike, false, false);
        }
        if (!history.hasPassed(batch)) {
            return null;
        }
        long latestOffset = history.latestOffsetOfForgotten(batch);
        if (sender.reusesSequences() && (latestOffset == ProducerHistory.NOT_SEEN || sender.isNotInLog())) {
            return null;
        }
        boolean wasEvicted = committed.partition(partitionId) instanceof Partition partition
                && partition.forgottenStretches().stream().anyMatch(each -> each.mayHold(Batches.producerId(batch)));
        return latestOffset == ProducerHistory.NOT_SEEN
                ? Refusal.DOES_NOT_FOLLOW
                : new OldRepeat(latestOffset, history.isInRun(batch), wasEvicted);
    }

    public void appended(Entry entry, Payload.Batch batch) {
        nextOffsets.put(batch.partitionId(), Batches.baseOffset(batch.bytes()) + Batches.recordCount(batch.bytes()));
        if (Batches.producerId(batch.bytes()) >= 0) {
            ProducerKey key = new ProducerKey(batch.partitionId(), Batches.producerId(batch.bytes()));
            producers.put(
                    key, ProducerHistory.after(historyOf(key), batch.bytes(), entry.position(), entry.timeMillis()));
        }
    }

    /** Lets go of what the committed state now knows. */
    public void committed(Entry entry, Payload.Batch batch) {
        nextOffsets.remove(batch.partitionId(), Batches.baseOffset(batch.bytes()) + Batches.recordCount(batch.bytes()));
        if (Batches.producerId(batch.bytes()) >= 0) {
            producers.computeIfPresent(
                    new ProducerKey(batch.partitionId(), Batches.producerId(batch.bytes())),
                    (_, history) -> history.position() == entry.position() ? null : history);
        }
    }

    private @Nullable ProducerHistory historyOf(ProducerKey key) {
        ProducerHistory uncommitted = producers.get(key);
        return uncommitted != null ? uncommitted : committed.producers().get(key);
    }
}
