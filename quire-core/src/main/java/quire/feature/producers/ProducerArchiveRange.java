package quire.feature.producers;

import quire.model.PieceIds;
import quire.model.RetryStyle;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.metadata.CommitFloor;
import quire.spi.BatchSource;

/**
 * A stretch of an archive, which holds the rows of some producers that a partition has forgotten. Each row has an offset.
 *
 * @param written a replica that has applied less than this can't tell what the stretch holds
 * @param bytesBefore all that the archive had ever held before it
 */
public record ProducerArchiveRange(
        Archive archive, CommitFloor written, long startOffset, long endOffset, long bytesBefore, Producers producers) {

    public BatchSource.Extent extent() {
        return new BatchSource.Committed(archive.journal(), archive.id(), archive.piece(), endOffset, written);
    }

    /**
     * A hidden partition beside one piece, in the same journal. It may outlast the piece.
     *
     * @param piece its number, since pieces' ids come round
     */
    public record Archive(int journal, long pieceId, int piece) {
        public long id() {
            return PieceIds.archiveOf(pieceId);
        }

        void write(ByteWriter out) {
            out.int32(journal).int64(pieceId).int32(piece);
        }

        static Archive read(ByteReader in) {
            return new Archive(in.int32(), in.int64(), in.int32());
        }
    }

    /**
     * @param maxTimestamp the greatest that they have put on a message
     * @param messagesEnd the partition's offset after their last batch
     * @param timeMillis the journal time of that batch
     */
    public record Producers(long lowestId, long highestId, long maxTimestamp, long messagesEnd, long timeMillis) {
        public Producers and(Producers other) {
            return new Producers(
                    Math.min(lowestId, other.lowestId),
                    Math.max(highestId, other.highestId),
                    Math.max(maxTimestamp, other.maxTimestamp),
                    Math.max(messagesEnd, other.messagesEnd),
                    Math.max(timeMillis, other.timeMillis));
        }

        /** They are of interest for a day after they last wrote, and for as long as any of their messages is retained. */
        long expiryMillis(long firstRetainedOffset) {
            return messagesEnd > firstRetainedOffset ? Long.MAX_VALUE : timeMillis + ProducerEviction.LIFETIME_MILLIS;
        }

        /**
         * Whether any of a batch's messages may be among theirs, at or after an offset. The first timestamp decides, since a
         * client that begins a new epoch may put fresh messages behind those that it sends again.
         */
        boolean mayHaveWritten(BatchBytes batch, RetryStyle style, long fromOffset) {
            return batch.producerId() >= lowestId
                    && batch.producerId() <= highestId
                    && messagesEnd > fromOffset
                    && (style.restamps() || Math.min(batch.baseTimestamp(), batch.maxTimestamp()) <= maxTimestamp);
        }

        Producers withClockAhead(long millis) {
            return new Producers(lowestId, highestId, maxTimestamp, messagesEnd, timeMillis + millis);
        }

        void write(ByteWriter out) {
            out.int64(lowestId)
                    .int64(highestId)
                    .int64(maxTimestamp)
                    .int64(messagesEnd)
                    .int64(timeMillis);
        }

        static Producers read(ByteReader in) {
            return new Producers(in.int64(), in.int64(), in.int64(), in.int64(), in.int64());
        }
    }

    public long rows() {
        return endOffset - startOffset;
    }

    public boolean mayHold(long producerId) {
        return producerId >= producers.lowestId && producerId <= producers.highestId;
    }

    /** @param next of the same archive */
    public ProducerArchiveRange joinedTo(ProducerArchiveRange next) {
        return new ProducerArchiveRange(
                archive, next.written, startOffset, next.endOffset, bytesBefore, producers.and(next.producers));
    }

    public ProducerArchiveRange withClockAhead(long millis) {
        return new ProducerArchiveRange(
                archive, written, startOffset, endOffset, bytesBefore, producers.withClockAhead(millis));
    }

    public void write(ByteWriter out) {
        out.struct(archive, Archive::write)
                .struct(written, CommitFloor::write)
                .int64(startOffset)
                .int64(endOffset)
                .int64(bytesBefore)
                .struct(producers, Producers::write);
    }

    public static ProducerArchiveRange read(ByteReader in) {
        return new ProducerArchiveRange(
                in.struct(Archive::read),
                in.struct(CommitFloor::read),
                in.int64(),
                in.int64(),
                in.int64(),
                in.struct(Producers::read));
    }
}
