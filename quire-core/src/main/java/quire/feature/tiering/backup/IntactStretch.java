package quire.feature.tiering.backup;

import java.util.List;
import quire.feature.producers.SavedProducers;
import quire.feature.tiering.backup.RestoreMessage.LostSpan;
import quire.model.Piece;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;

/**
 * A stretch of a saved piece that lies between lost ones. A table or a groups' shard is restored as its longest, since a piece has no
 * holes, and nobody could delete records to get past one there.
 *
 * @param bytesBefore all that the piece ever held before it
 * @param startEpoch that of its first message, or of the one before
 */
record IntactStretch(long from, long bytesBefore, int startEpoch, long to, long bytesAfter) {
    /** @param lost in order. Of equal stretches, the earliest is taken. */
    static IntactStretch longestOf(SavedPiece saved, List<LostSpan> lost) {
        SealedPiece all = saved.extent();
        var rest = new IntactStretch(
                all.startOffset(),
                saved.bytesEver() - all.retainedBytes(),
                all.startEpoch(),
                all.endOffset(),
                saved.bytesEver());
        IntactStretch longest = rest.before(lost.getFirst());
        for (LostSpan span : lost) {
            longest = longest.orLonger(rest.before(span));
            rest = new IntactStretch(span.to(), span.bytesAfter(), span.lastEpoch(), rest.to, rest.bytesAfter);
        }
        return longest.orLonger(rest);
    }

    /** A piece may start within the lost batches. */
    private IntactStretch before(LostSpan lost) {
        return new IntactStretch(
                from, bytesBefore, startEpoch, Math.max(from, lost.from()), Math.max(bytesBefore, lost.bytesBefore()));
    }

    private IntactStretch orLonger(IntactStretch other) {
        return other.bytes() > bytes() ? other : this;
    }

    private long bytes() {
        return bytesAfter - bytesBefore;
    }

    /**
     * The audit and the next write deal with an earlier end, as after any restore.
     *
     * @param hasConsumers whether the offsets before it must become a gap. Nobody keeps a place in a shard.
     */
    SavedPiece cut(SavedPiece saved, boolean hasConsumers) {
        SealedPiece all = saved.extent();
        Piece piece = saved.piece();
        return new SavedPiece(
                saved.id(),
                saved.bornMillis(),
                hasConsumers ? piece.withGaps(piece.gaps().with(all.startOffset(), from)) : piece,
                new SealedPiece(
                        all.number(),
                        all.journal(),
                        from,
                        to,
                        bytes(),
                        all.oldestMillis(),
                        all.maxTimestamp(),
                        startEpoch,
                        all.lastEpoch()),
                bytesAfter,
                SavedProducers.cutTo(from, to, saved.sections()));
    }
}
