package quire.model.entry;

import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * What a partition's open piece knows of an earlier one. The open piece decides where the partition starts, so the earlier
 * one's journal may still hold more than this says.
 *
 * @param startOffset its first retained offset
 * @param oldestMillis no retained batch is older, by the clock of the journal that holds this row
 * @param maxTimestamp the highest timestamp that a producer gave any of its messages, retained or not
 * @param startEpoch the leader epoch of its first retained message, unless it is empty
 * @param lastEpoch that of the last message before its end
 * @param heldFrom its journal has confirmed that it freed all before this offset
 * @param givenUp whether its start has moved because of a loss. Its journal then sets aside what it frees.
 */
public record SealedPiece(
        int number,
        int journal,
        long startOffset,
        long endOffset,
        long retainedBytes,
        long oldestMillis,
        long maxTimestamp,
        int startEpoch,
        int lastEpoch,
        long heldFrom,
        boolean givenUp) {

    /** One whose journal holds just what it says. */
    public SealedPiece(
            int number,
            int journal,
            long startOffset,
            long endOffset,
            long retainedBytes,
            long oldestMillis,
            long maxTimestamp,
            int startEpoch,
            int lastEpoch) {
        this(
                number,
                journal,
                startOffset,
                endOffset,
                retainedBytes,
                oldestMillis,
                maxTimestamp,
                startEpoch,
                lastEpoch,
                startOffset,
                false);
    }

    public boolean isEmpty() {
        return startOffset == endOffset;
    }

    /** Whether it holds what compaction has kept of other pieces. Its batches may span offsets that have no message. */
    public boolean isCopy() {
        return number < 0;
    }

    public SealedPiece emptied() {
        return cutAt(endOffset, 0, oldestMillis, lastEpoch);
    }

    public SealedPiece cutAt(long offset, long bytesLeft, long oldestLeftMillis, int epochAtOffset) {
        return new SealedPiece(
                number,
                journal,
                offset,
                endOffset,
                bytesLeft,
                oldestLeftMillis,
                maxTimestamp,
                epochAtOffset,
                lastEpoch,
                heldFrom,
                givenUp);
    }

    /** What both this row and its journal's own description of the piece still have. If that is nothing, the piece is given up. */
    public SealedPiece within(SealedPiece held) {
        long start = Math.max(startOffset, held.startOffset);
        long end = Math.min(endOffset, held.endOffset);
        if (start >= end) {
            return emptied().asGivenUp();
        }
        if (start == startOffset && end == endOffset) {
            return this;
        }
        return new SealedPiece(
                number,
                journal,
                start,
                end,
                held.retainedBytes,
                oldestMillis,
                maxTimestamp,
                start == startOffset ? startEpoch : held.startEpoch,
                end == endOffset ? lastEpoch : held.lastEpoch,
                held.startOffset,
                givenUp);
    }

    /** With the same messages, which take no more than this. Its journal has yet to confirm that. */
    public SealedPiece shrunkTo(long bytes) {
        return new SealedPiece(
                number,
                journal,
                startOffset,
                endOffset,
                Math.min(retainedBytes, bytes),
                oldestMillis,
                maxTimestamp,
                startEpoch,
                lastEpoch,
                Math.min(heldFrom, startOffset - 1),
                givenUp);
    }

    public SealedPiece asGivenUp() {
        return new SealedPiece(
                number,
                journal,
                startOffset,
                endOffset,
                retainedBytes,
                oldestMillis,
                maxTimestamp,
                startEpoch,
                lastEpoch,
                heldFrom,
                true);
    }

    /** The same once its journal has freed all before its start. */
    public SealedPiece freed() {
        return new SealedPiece(
                number,
                journal,
                startOffset,
                endOffset,
                retainedBytes,
                oldestMillis,
                maxTimestamp,
                startEpoch,
                lastEpoch);
    }

    /** The same by a clock that is so far ahead. */
    public SealedPiece withClockAhead(long millis) {
        return cutAt(startOffset, retainedBytes, oldestMillis + millis, startEpoch);
    }

    public void write(ByteWriter out) {
        out.int32(number)
                .int32(journal)
                .int64(startOffset)
                .int64(endOffset)
                .int64(retainedBytes)
                .int64(oldestMillis)
                .int64(maxTimestamp)
                .int32(startEpoch)
                .int32(lastEpoch)
                .int64(heldFrom)
                .bool(givenUp);
    }

    public static SealedPiece read(ByteReader in) {
        return new SealedPiece(
                in.int32(),
                in.int32(),
                in.int64(),
                in.int64(),
                in.int64(),
                in.int64(),
                in.int64(),
                in.int32(),
                in.int32(),
                in.int64(),
                in.bool());
    }
}
