package quire.model;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Route;

/**
 * A piece's place in its partition. A partition is a run of pieces, each in one journal, of which only the last is open.
 *
 * @param epochShift as in the {@link Route} that led here
 * @param sealed whether it has ended. After that, only trims and damage change what it hands to its successor.
 * @param history the earlier pieces that their journals may still hold, oldest first. Their numbers may have gaps,
 *     since empty ones are dropped. Any {@linkplain SealedPiece#isCopy cleaned copies} come first, and the empty pieces
 *     that they have replaced may follow them.
 * @param gaps all that lies between the offsets of these pieces. One stays until a message after it goes, so that a consumer
 *     in it is never out of range.
 */
public record Piece(int number, int epochShift, boolean sealed, List<SealedPiece> history, OffsetGaps gaps) {
    /** The most that a partition may have, the open one included, but not those that a gap follows. Only those that are empty are removed. */
    public static final int MAX_PIECES = 64;

    /** How many ids a move leaves free, since a partition that can't jump after an accepted loss can't be written. */
    public static final int IDS_KEPT_FOR_JUMPS = 8;

    /** Shared by all the partitions that have never moved. */
    public static final Piece FIRST = new Piece(0, 0, false, List.of(), OffsetGaps.NONE);

    /** Of the partition, up to this one, but for cleaned copies and those that an accepted loss has ended. */
    public int count() {
        int count = 1;
        for (int i = 0; i < history.size(); i++) {
            SealedPiece row = history.get(i);
            count += !row.isCopy() && gaps.skip(row.endOffset()) == row.endOffset() ? 1 : 0;
        }
        return count;
    }

    /** Whether the partition has room for another piece, whose id no listed one has. */
    public boolean canMoveOn() {
        return count() < MAX_PIECES && areNextIdsFree(1 + IDS_KEPT_FOR_JUMPS);
    }

    /** How many of the next numbers have the ids of listed pieces, and so must be passed over by a jump. Empty if no id is free. */
    public OptionalInt takenIdsAhead() {
        return IntStream.range(0, PieceIds.LATER_SLOTS - 1)
                .filter(this::isIdFree)
                .findFirst();
    }

    private boolean areNextIdsFree(int count) {
        return IntStream.range(0, count).allMatch(this::isIdFree);
    }

    private boolean isIdFree(int beyondNext) {
        return history.stream()
                .noneMatch(row -> row.number() > 0
                        && Math.floorMod(row.number() - number - 1, PieceIds.LATER_SLOTS) == beyondNext);
    }

    /** Null if the earlier pieces retain nothing. */
    public @Nullable SealedPiece oldestRetained() {
        for (int i = 0; i < history.size(); i++) {
            if (!history.get(i).isEmpty()) {
                return history.get(i);
            }
        }
        return null;
    }

    /** The last cleaned copy that retains anything, or null. */
    public @Nullable SealedPiece lastCopy() {
        SealedPiece last = null;
        for (int i = 0; i < history.size() && history.get(i).isCopy(); i++) {
            last = history.get(i).isEmpty() ? last : history.get(i);
        }
        return last;
    }

    /** The cleaned copies that retain anything, in order. */
    public List<SealedPiece> copies() {
        return history.stream().filter(row -> row.isCopy() && !row.isEmpty()).toList();
    }

    /** Whether that copy has been swapped in, and retains anything. */
    public boolean hasCopy(int copyNumber) {
        return copies().stream().anyMatch(row -> row.number() == copyNumber);
    }

    /** Changes at each swap of copies, and is 0 if there are none. */
    public long cleaningStamp() {
        long stamp = 0;
        for (int i = 0; i < history.size() && history.get(i).isCopy(); i++) {
            stamp = history.get(i).isEmpty()
                    ? stamp
                    : stamp * 1_000_000_007L + history.get(i).number();
        }
        return stamp;
    }

    /** All that is retained before this offset lies in cleaned copies. 0 if nothing does. */
    public long cleanedEnd() {
        return lastCopy() instanceof SealedPiece last ? last.endOffset() : 0;
    }

    /**
     * Lists cleaned copies in place of all that lies before their end. What they don't cover of that becomes gaps.
     *
     * @param partitionStart it may have moved into them while they were written, but not past them
     * @param startEpoch the leader epoch at that start
     * @param remainders what is left of an earlier piece in which they end
     * @param keptBefore the earlier copies that end by this offset stay
     */
    public Piece withCopies(
            List<SealedPiece> copies,
            long partitionStart,
            int startEpoch,
            List<SealedPiece> remainders,
            long keptBefore) {
        long start = Math.max(partitionStart, keptBefore);
        long end = copies.getLast().endOffset();
        List<SealedPiece> kept =
                copies().stream().filter(row -> row.endOffset() <= keptBefore).toList();
        List<SealedPiece> rows = new ArrayList<>(kept);
        OffsetGaps around = gaps.from(end);
        for (OffsetGaps.Gap gap : gaps.all()) {
            around = gap.to() <= keptBefore ? around.with(gap.from(), gap.to()) : around;
        }
        long covered = start;
        for (SealedPiece copy : copies) {
            long from = Math.max(gaps.skip(start), copy.startOffset());
            if (from >= copy.endOffset()) {
                rows.add(copy.emptied());
            } else {
                int epoch = from == copy.startOffset() ? copy.startEpoch() : Math.max(copy.startEpoch(), startEpoch);
                rows.add(copy.cutAt(from, copy.retainedBytes(), copy.oldestMillis(), epoch));
                around = around.with(covered, from);
                covered = copy.endOffset();
            }
        }
        for (SealedPiece row : history) {
            if (!kept.contains(row)) {
                rows.add(
                        row.endOffset() <= end
                                ? row.emptied()
                                : remainders.stream().reduce(row, this::trimmed));
            }
        }
        return withHistory(List.copyOf(rows)).withGaps(around);
    }

    public long bytesInHistory() {
        long bytes = 0;
        for (int i = 0; i < history.size(); i++) {
            bytes += history.get(i).retainedBytes();
        }
        return bytes;
    }

    /** In the history after one of its pieces. */
    public long bytesAfter(int pieceNumber) {
        return history.stream()
                .dropWhile(row -> row.number() != pieceNumber)
                .skip(1)
                .mapToLong(SealedPiece::retainedBytes)
                .sum();
    }

    /**
     * The earlier pieces whose journals have bytes to free, or an empty piece to drop. The last one stays for as long as any
     * holds messages, since it has the only other copy of this list.
     */
    public List<SealedPiece> unfreed() {
        if (history.isEmpty()) {
            return List.of();
        }
        boolean keepsLast = oldestRetained() != null;
        return history.stream()
                .filter(row -> row.isEmpty()
                        ? !(keepsLast && isLastAndHoldsNothingCleaned(row))
                        : row.heldFrom() < row.startOffset())
                .toList();
    }

    private boolean isLastAndHoldsNothingCleaned(SealedPiece row) {
        return !row.isCopy()
                && row.number() == number - 1
                && (row.heldFrom() == row.endOffset() || row.endOffset() > cleanedEnd());
    }

    public Piece withSeal() {
        return new Piece(number, epochShift, true, history, gaps);
    }

    /** Keeps what remains of one earlier piece, and nothing of those before it. The start never goes back. */
    public Piece trimmedTo(SealedPiece remainder) {
        return withHistory(history.stream().map(row -> trimmed(row, remainder)).toList())
                .withoutGapsBefore(gaps.skipBack(remainder.startOffset()));
    }

    private SealedPiece trimmed(SealedPiece row, SealedPiece remainder) {
        if (goesWith(row, remainder)) {
            return (remainder.givenUp() && !row.isEmpty() ? row.asGivenUp() : row).emptied();
        }
        if (row.number() != remainder.number() || row.startOffset() > remainder.startOffset()) {
            return row;
        }
        // A copy that the start moved into is listed at its whole size. Its journal must hear of the true one too.
        if (row.isCopy()
                && row.startOffset() == remainder.startOffset()
                && row.retainedBytes() != remainder.retainedBytes()) {
            return row.shrunkTo(remainder.retainedBytes());
        }
        // The trim may have been decided before a hole shortened the piece.
        return row.endOffset() == remainder.endOffset()
                ? remainder
                : remainder.startOffset() >= row.endOffset() ? row.emptied() : row;
    }

    /**
     * Whether a trim of one piece takes all of another. A cleaned copy goes by offsets, since the trim may have been decided before
     * the copy took over its piece's messages, or may only confirm that they were freed.
     */
    private boolean goesWith(SealedPiece row, SealedPiece remainder) {
        if (!row.isCopy()) {
            return row.number() < remainder.number();
        }
        return remainder.isCopy()
                ? row.number() != remainder.number() && row.endOffset() <= remainder.startOffset()
                : gaps.skip(cleanedEnd()) < remainder.startOffset();
    }

    /** Records as gaps what an earlier piece has lost, and keeps the pieces before it. */
    public Piece withHoleAround(SealedPiece survivor) {
        for (SealedPiece row : history) {
            if (row.number() == survivor.number() && !row.isEmpty()) {
                SealedPiece left = row.within(survivor);
                return withHistory(history.stream()
                                .map(each -> each.equals(row) ? left : each)
                                .toList())
                        .withGaps(gaps.with(row.startOffset(), left.startOffset())
                                .with(left.endOffset(), row.endOffset()));
            }
        }
        return this;
    }

    /** No gap goes before the messages ahead of it do. */
    public Piece withoutGapsBefore(long offset) {
        return withGaps(gaps.from(
                oldestRetained() instanceof SealedPiece oldest ? Math.min(offset, oldest.startOffset()) : offset));
    }

    public Piece withGaps(OffsetGaps changed) {
        return new Piece(number, epochShift, sealed, history, changed);
    }

    /** Nothing remains before its own messages. */
    public Piece withHistoryEmptied() {
        return oldestRetained() == null && gaps.isEmpty()
                ? this
                : withHistory(history.stream().map(SealedPiece::emptied).toList())
                        .withGaps(OffsetGaps.NONE);
    }

    /** Forgets an earlier piece, if it is empty. */
    public Piece unlisted(int pieceNumber) {
        return withHistory(history.stream()
                .filter(row -> row.number() != pieceNumber || !row.isEmpty())
                .toList());
    }

    private Piece withHistory(List<SealedPiece> rows) {
        return new Piece(number, epochShift, sealed, rows, gaps);
    }

    public void write(ByteWriter out) {
        out.int32(number)
                .int32(epochShift)
                .bool(sealed)
                .structs(history, SealedPiece::write)
                .struct(gaps, OffsetGaps::write);
    }

    public static Piece read(ByteReader in) {
        return new Piece(in.int32(), in.int32(), in.bool(), in.structs(SealedPiece::read), in.struct(OffsetGaps::read));
    }
}
