package quire.partition;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quire.model.Batches;
import quire.model.Entry;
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

    /** Older than the batches that are remembered. Only the log can tell where its original is, at or before an offset. */
    public record OldRepeat(long latestOffset) implements Verdict {}

    public enum Refusal implements Verdict {
        OUT_OF_ORDER,
        /** It may be next, but an earlier batch was turned away just now. Worth retrying. */
        OVERTAKING,
        STALE_EPOCH
    }

    private final JournalState committed;
    private final TurnedAway turnedAway;
    private final Long2LongOpenHashMap nextOffsets = new Long2LongOpenHashMap();
    private final Map<ProducerKey, ProducerHistory> producers = new HashMap<>();

    /** Every entry of the journal must have been applied to the state by the time of the first {@link #judge}. */
    public Sequencer(JournalState committed, TurnedAway turnedAway) {
        this.committed = committed;
        this.turnedAway = turnedAway;
    }

    public boolean isOpen(Route route) {
        return committed.isOpen(route);
    }

    /** @param firstNewProducerId see {@link Topic#firstNewProducerId} */
    public Verdict judge(long partitionId, byte[] batch, long firstNewProducerId) {
        Fresh fresh = new Fresh(Math.max(nextOffsets.get(partitionId), committed.nextOffset(partitionId)));
        long producerId = Batches.producerId(batch);
        if (producerId < 0) {
            return fresh;
        }
        ProducerKey key = new ProducerKey(partitionId, producerId);
        ProducerHistory history = historyOf(key);
        int sequence = Batches.baseSequence(batch);
        if (history == null) {
            Partition partition = committed.partition(partitionId);
            boolean mayBeForgotten = partition != null && partition.mayHaveForgotten(producerId);
            if (sequence != 0 && producerId >= firstNewProducerId && !mayBeForgotten) {
                return Refusal.OUT_OF_ORDER;
            }
            boolean mayOvertake = turnedAway.wouldOvertake(key, sequence)
                    || (sequence != 0 && turnedAway.hasJustArrived(partitionId));
            return mayOvertake ? Refusal.OVERTAKING : fresh;
        }
        if (Batches.producerEpoch(batch) != history.epoch()) {
            return Batches.producerEpoch(batch) < history.epoch()
                    ? Refusal.STALE_EPOCH
                    : sequence == 0 ? fresh : Refusal.OUT_OF_ORDER;
        }
        long original = history.offsetOfOriginal(batch);
        if (original != ProducerHistory.NOT_SEEN) {
            return new Repeat(original);
        }
        if (sequence == history.nextSequence()) {
            return fresh;
        }
        long latestOffset = history.latestOffsetOfForgotten(batch);
        return latestOffset == ProducerHistory.NOT_SEEN ? Refusal.OUT_OF_ORDER : new OldRepeat(latestOffset);
    }

    public void appended(Entry entry, Payload.Batch batch) {
        nextOffsets.put(batch.partitionId(), Batches.baseOffset(batch.bytes()) + Batches.recordCount(batch.bytes()));
        if (Batches.producerId(batch.bytes()) >= 0) {
            ProducerKey key = new ProducerKey(batch.partitionId(), Batches.producerId(batch.bytes()));
            producers.put(
                    key, ProducerHistory.after(historyOf(key), batch.bytes(), entry.position(), entry.timeMillis()));
        }
    }

    public void continued(long pieceId) {
        turnedAway.noteArrival(pieceId);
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
