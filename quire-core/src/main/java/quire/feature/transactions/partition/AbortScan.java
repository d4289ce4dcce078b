package quire.feature.transactions.partition;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import quire.model.OffsetRange;
import quire.model.entry.Abort;
import quire.model.entry.BatchBytes;
import quire.model.entry.Marker;
import quire.model.entry.Placeholder;

/**
 * Finds the aborts that an {@link AbortIndex} no longer lists, by following the batches' headers and markers ahead of one reader. It
 * goes on from where it stopped, so a reader that keeps going has each batch scanned once.
 */
final class AbortScan {
    /** Once it holds this many, it takes up no transaction that begins beyond what it was asked for. */
    private static final int MAX_ABORTS_AHEAD = 4096;

    private final long pieceId;
    private final ArrayDeque<Abort> found = new ArrayDeque<>();

    /** By producer, the first offsets of the transactions whose markers are still to come, lowest first. */
    private final SequencedMap<Long, Long> undecided = new LinkedHashMap<>();

    private long start;
    private long position;

    /** It has ignored the transactions that began here or later. */
    private long followedUntil = Long.MAX_VALUE;

    AbortScan(long pieceId, long start) {
        this.pieceId = pieceId;
        this.start = start;
        this.position = start;
    }

    /** The next offset that it needs. */
    long position() {
        return position;
    }

    /** How many transactions it holds. */
    int size() {
        return found.size() + undecided.size();
    }

    boolean canAnswer(OffsetRange range) {
        return range.partitionId() == pieceId
                && start <= range.from()
                && range.from() <= position
                && range.to() <= followedUntil;
    }

    /** Whether no transaction in the range can still turn out to be an unlisted abort. */
    boolean hasAnswered(OffsetRange range, AbortIndex.Unlisted unlisted) {
        if (position >= unlisted.to() || position >= range.to() + unlisted.longest()) {
            return true;
        }
        return position >= range.to()
                && (undecided.isEmpty() || undecided.firstEntry().getValue() >= range.to());
    }

    void add(BatchBytes batch, OffsetRange wanted, AbortIndex index) {
        if (batch.baseOffset() > position) {
            skipLostOffsets(batch.baseOffset(), index);
        }
        if (position >= wanted.to() && found.size() >= MAX_ABORTS_AHEAD) {
            followedUntil = Math.min(followedUntil, position);
        }
        if (Placeholder.MAY_HIDE_AN_ABORT.matches(batch)) {
            skipLostOffsets(batch.endOffset(), index);
        } else if (Placeholder.AMONG_COMMITS.matches(batch)) {
            undecided.clear();
        } else if (batch.isMarker()) {
            if (undecided.remove(batch.producerId()) instanceof Long first
                    && !Marker.in(batch).commits()) {
                found.add(new Abort(batch.producerId(), first, batch.baseOffset()));
            }
        } else if (batch.isTransactional() && position < followedUntil) {
            undecided.putIfAbsent(batch.producerId(), batch.baseOffset());
        }
        position = batch.endOffset();
    }

    /** A restore or an accepted loss has taken them, perhaps with markers. What the index can't vouch for counts as aborted. */
    void skipLostOffsets(long end, AbortIndex index) {
        long doubtFrom = index.doubtAt(position);
        undecided.forEach((producerId, first) -> {
            if (first >= doubtFrom && !index.isKnownCommitted(producerId, first)) {
                found.add(new Abort(producerId, first, position));
            }
        });
        undecided.clear();
        position = end;
    }

    /** Those in the range. It can then answer only for what follows. */
    List<Abort> take(OffsetRange range) {
        List<Abort> inRange = found.stream()
                .filter(abort -> abort.overlaps(range.from(), range.to()))
                .toList();
        found.removeIf(abort -> abort.markerOffset() < range.to());
        start = range.to();
        return inRange;
    }
}
