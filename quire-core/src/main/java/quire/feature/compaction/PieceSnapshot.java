package quire.feature.compaction;

import java.io.IOException;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import quire.model.Piece;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.spi.JournalContext;
import quire.spi.ReplicaView;

/**
 * A compacted partition as its open piece showed it at one moment. Any thread may use it.
 *
 * @param own the open piece, as a list would have it
 * @param all the trim that would take all of the open piece
 * @param firstOffset of the partition's first message
 * @param dirtyOffset of its first uncleaned one
 */
record PieceSnapshot(
        Piece piece,
        SealedPiece own,
        Payload.Trim all,
        long bornMillis,
        long firstOffset,
        long dirtyOffset,
        Cleaning cleaning,
        long nowMillis) {
    /** What a pass may take of the uncleaned messages. */
    record Cleanable(long endOffset, long bytes) {}

    static PieceSnapshot of(Partition open, JournalContext journal) {
        return of(open, journal.id(), journal.replica().state(), journal.nowMillis());
    }

    static PieceSnapshot of(Partition open, int journal, JournalState state, long nowMillis) {
        return new PieceSnapshot(
                open.piece(),
                open.asSealedPiece(journal),
                state.trimOfAll(open),
                // The oldest format noted no births. A piece's oldest time starts at its birth, and only rises.
                open.bornMillis() == 0 ? open.oldestMillis() : open.bornMillis(),
                open.firstMessageOffset(),
                open.firstUncleanedOffset(),
                Cleanings.of(state, open.id()),
                nowMillis);
    }

    long pieceId() {
        return all.partitionId();
    }

    /** Where the messages begin that the last pass kept only for a queue. The greatest long if there are none. */
    long firstLeftover() {
        long first = Math.max(firstOffset, cleaning.leftoversFrom());
        return first < Math.min(cleaning.leftoversTo(), piece.cleanedEnd()) ? first : Long.MAX_VALUE;
    }

    long cleanBytes() {
        long bytes = 0;
        for (SealedPiece row : piece.history()) {
            bytes += row.isCopy() ? row.retainedBytes() : 0;
        }
        return bytes;
    }

    long dirtyBytes() {
        return own.retainedBytes() + piece.bytesInHistory() - cleanBytes();
    }

    boolean hasMessagesElsewhereFrom(long offset) {
        return piece.history().stream().anyMatch(row -> isElsewhere(row) && row.endOffset() > offset);
    }

    /** Whether a message lies in another journal. */
    boolean isElsewhere(long offset) {
        for (SealedPiece row : piece.history()) {
            if (isElsewhere(row) && row.startOffset() <= offset && offset < row.endOffset()) {
                return true;
            }
        }
        return false;
    }

    private boolean isElsewhere(SealedPiece row) {
        return !row.isEmpty() && row.journal() != own.journal();
    }

    long oldestDirtyMillis() {
        for (SealedPiece row : piece.history()) {
            if (isDirty(row)) {
                return row.oldestMillis();
            }
        }
        return own.oldestMillis();
    }

    private static boolean isDirty(SealedPiece row) {
        return !row.isCopy() && !row.isEmpty();
    }

    /** By this journal's clock, which an earlier piece's batches don't go by. None of them is younger than the next piece's first. */
    long writtenBy(CommittedBatch batch) {
        return batch.partitionId() == pieceId() ? batch.timeMillis() : earlierPieceEndedBy(batch.endOffset());
    }

    private long earlierPieceEndedBy(long offset) {
        for (SealedPiece row : piece.history()) {
            if (isDirty(row) && row.startOffset() >= offset) {
                return Math.min(row.oldestMillis(), bornMillis);
            }
        }
        return bornMillis;
    }

    /** Blocks on the disk. An earlier piece is cleanable only as a whole. Nothing from the limit on is. */
    Cleanable cleanable(CleaningRules rules, long limitOffset, ReplicaView replica) throws IOException {
        long sparedFrom = nowMillis - rules.sparedMillis();
        long laggingFrom = nowMillis - rules.policy().minLagMillis();
        var found = new Cleanable(dirtyOffset, 0);
        for (SealedPiece row : piece.history()) {
            if (isDirty(row)) {
                long newest = earlierPieceEndedBy(row.endOffset());
                long bytes = found.bytes() + row.retainedBytes();
                if (row.endOffset() > limitOffset
                        || newest >= laggingFrom
                        || (newest >= sparedFrom && dirtyBytes() - bytes < rules.sparedBytes())) {
                    return found;
                }
                found = new Cleanable(row.endOffset(), bytes);
            }
        }
        Optional<BatchInfo> firstKept = Stream.of(
                        replica.firstBatchAfter(
                                pieceId(), 0, sparedFrom, Math.max(0, all.bytesBefore() - rules.sparedBytes())),
                        replica.firstBatchAfter(pieceId(), 0, laggingFrom, 0),
                        limitOffset < own.endOffset() ? replica.firstBatchAfter(pieceId(), limitOffset, 0, 0) : null)
                .filter(batch -> batch != null && batch.baseOffset() < own.endOffset())
                .min(Comparator.comparingLong(BatchInfo::baseOffset));
        long keptBytes =
                all.bytesBefore() - firstKept.map(BatchInfo::bytesBefore).orElse(all.bytesBefore());
        return new Cleanable(
                Math.min(limitOffset, firstKept.map(BatchInfo::baseOffset).orElse(own.endOffset())),
                found.bytes() + Math.max(0, own.retainedBytes() - keptBytes));
    }
}
