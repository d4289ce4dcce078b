package quire.feature.tiering.backup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import quire.feature.tiering.backup.RestoreMessage.LostSpan;
import quire.feature.tiering.object.Span;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;

/** The offsets of one saved piece that have been shown to be in the bucket. Whatever it hasn't been given is a gap. */
final class Coverage {
    private final SavedPiece saved;
    private final boolean hasRivals;

    /** By where it ends, the longest chain of extents that follow each other exactly. */
    private final NavigableMap<Long, Span> chains = new TreeMap<>();

    /** @param hasRivals whether the extents are all that the bucket has, which may overlap, and not those of a map */
    Coverage(SavedPiece saved, boolean hasRivals) {
        this.saved = saved;
        this.hasRivals = hasRivals;
    }

    /** Rivals must come in the order of their ends. */
    void add(Span span) {
        Span before = hasRivals ? chains.get(span.baseOffset()) : chains.remove(span.baseOffset());
        chains.merge(
                span.endOffset(),
                before == null ? span : before.through(span),
                BinaryOperator.minBy(Comparator.comparingLong(Span::baseOffset)));
    }

    /** In order, from that offset to the piece's end. */
    List<LostSpan> gapsFrom(long start) {
        SealedPiece all = saved.extent();
        List<LostSpan> gaps = new ArrayList<>();
        long to = all.endOffset();
        long bytesAfter = saved.bytesEver();
        int epoch = all.lastEpoch();
        while (to > start) {
            // A map that is made anew can't take a part of an extent.
            var reaching = hasRivals ? chains.floorEntry(to) : chains.ceilingEntry(to);
            if (reaching != null
                    && reaching.getKey() >= to
                    && reaching.getValue().baseOffset() < to) {
                to = reaching.getValue().baseOffset();
                bytesAfter = reaching.getValue().bytesBefore();
                epoch = reaching.getValue().firstEpoch();
                continue;
            }
            var before = chains.lowerEntry(to);
            boolean isFirst = before == null || before.getKey() <= start;
            long from = isFirst ? start : before.getKey();
            long bytesBefore = isFirst
                    ? saved.bytesEver() - all.retainedBytes()
                    : before.getValue().bytesAfter();
            gaps.add(new LostSpan(saved.id(), from, bytesBefore, to, bytesAfter, epoch));
            to = from;
        }
        return gaps.reversed();
    }
}
