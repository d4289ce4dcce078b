package quire.partition;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.model.PieceIds;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;

/** Decides whether cleaned copies may take their sources' place, and lists them. */
final class CopySwap {
    private CopySwap() {}

    /** Null unless the piece is open, each copy is whole, and the partition still has all that they hold from its start on. */
    static @Nullable List<Partition> copiesOf(Payload.SwapInCopies swap, Partition open, JournalState state) {
        long start = open.firstRetainedOffset();
        if (open.piece().sealed()
                || !fitsBetweenKeptCopies(swap, open)
                || open.firstMessageOffset() >= swap.copies().getLast().endOffset()
                || !swap.gaps().from(start).equals(open.piece().gaps().from(start))) {
            return null;
        }
        List<Partition> copies = new ArrayList<>();
        for (Payload.CopyRange range : swap.copies()) {
            if (!(state.partition(PieceIds.of(PieceIds.partitionOf(open.id()), range.number()))
                            instanceof Partition copy
                    && copy.piece().number() == range.number()
                    && !copy.piece().sealed()
                    && copy.startOffset() == range.startOffset()
                    && copy.nextOffset() == range.endOffset())) {
                return null;
            }
            copies.add(copy);
        }
        return copies;
    }

    /** A swap whose append had timed out may have come between. */
    private static boolean fitsBetweenKeptCopies(Payload.SwapInCopies swap, Partition open) {
        if (swap.keptBefore() == 0 && swap.keptUntil() == 0) {
            return true;
        }
        long end = swap.copies().getLast().endOffset();
        long cleanedEnd = open.piece().cleanedEnd();
        return (swap.keptUntil() == 0 ? cleanedEnd <= end : cleanedEnd == swap.keptUntil())
                && open.firstUncleanedOffset() >= swap.keptBefore()
                && open.piece().copies().stream().noneMatch(row -> spans(row, swap.keptBefore()) || spans(row, end));
    }

    private static boolean spans(SealedPiece row, long offset) {
        return row.startOffset() < offset && offset < row.endOffset();
    }

    /** They are sealed first, since other threads read them as soon as they are listed. */
    static void list(Payload.SwapInCopies swap, Partition open, List<Partition> copies) {
        long start = open.firstRetainedOffset();
        List<SealedPiece> rows = new ArrayList<>();
        for (Partition copy : copies) {
            copy.setPiece(copy.piece().withSeal());
            long oldestMillis = swap.written().millisOf(Math.max(start, copy.startOffset()), copy.oldestMillis());
            rows.add(copy.asSealedPiece(swap.journal())
                    .cutAt(copy.startOffset(), copy.retainedBytes(), oldestMillis, copy.startEpoch()));
        }
        open.listCopies(rows, swap.remainders(), swap.keptBefore());
    }
}
