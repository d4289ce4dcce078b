package quire.feature.transactions.state;

import quire.feature.transactions.protocol.ProducerSession;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Coded;

/**
 * The producer id and epoch that may use a transactional id now.
 *
 * @param epoch if it {@linkplain #isExhausted is exhausted}, nobody has been told of it, and the next producer gets another id
 * @param formerProducerId with {@code formerEpoch}, what the same producer had before, and still has if it missed an answer
 * @param formerEpoch {@link #NO_EPOCH} if nobody may go on from an earlier one
 * @param requestId tells the InitProducerId that made this grant from another that would have made the same; 0 for other causes
 * @param tenantStamp see {@link quire.model.metadata.TenantId}
 * @param journalEpoch the one in which the producer id was given out. A loss since then may have undone later grants and decisions.
 */
public record Grant(
        long producerId,
        int epoch,
        long formerProducerId,
        int formerEpoch,
        Grant.Cause cause,
        int timeoutMillis,
        long requestId,
        long tenantStamp,
        int journalEpoch) {
    public static final int NO_EPOCH = -1;

    public enum Cause implements Coded {
        INITIALISED(0),
        COMMITTED(1),
        ABORTED(2),
        TIMED_OUT(3);

        private final int code;

        Cause(int code) {
            this.code = code;
        }

        public static Cause ofEnd(boolean commits) {
            return commits ? COMMITTED : ABORTED;
        }

        @Override
        public int code() {
            return code;
        }
    }

    /** The last epoch is kept for markers. */
    public boolean isExhausted() {
        return epoch >= Short.MAX_VALUE;
    }

    public boolean isHeldBy(ProducerSession producer) {
        return producer.producerId() == producerId && producer.epoch() == epoch && !isExhausted();
    }

    public boolean follows(ProducerSession producer) {
        return producer.producerId() == formerProducerId && producer.epoch() == formerEpoch && formerEpoch != NO_EPOCH;
    }

    /** @param isHandedOn whether this one's holder may go on to the next. Otherwise it is fenced. */
    public Grant nextEpoch(boolean isHandedOn) {
        return new Grant(
                producerId,
                Math.min(epoch + 1, Short.MAX_VALUE),
                producerId,
                isHandedOn ? epoch : NO_EPOCH,
                cause,
                timeoutMillis,
                requestId,
                tenantStamp,
                journalEpoch);
    }

    public Grant withoutFormer() {
        return new Grant(
                producerId,
                epoch,
                formerProducerId,
                NO_EPOCH,
                cause,
                timeoutMillis,
                requestId,
                tenantStamp,
                journalEpoch);
    }

    public Grant withProducerId(long unused, long newStamp, int newJournalEpoch) {
        return new Grant(
                unused, 0, formerProducerId, formerEpoch, cause, timeoutMillis, requestId, newStamp, newJournalEpoch);
    }

    public Grant initialisedBy(long newRequestId, int newTimeoutMillis) {
        return new Grant(
                producerId,
                epoch,
                formerProducerId,
                formerEpoch,
                Cause.INITIALISED,
                newTimeoutMillis,
                newRequestId,
                tenantStamp,
                journalEpoch);
    }

    public Grant because(Cause newCause) {
        return new Grant(
                producerId,
                epoch,
                formerProducerId,
                formerEpoch,
                newCause,
                timeoutMillis,
                0,
                tenantStamp,
                journalEpoch);
    }

    void write(ByteWriter out) {
        out.int64(producerId)
                .int32(epoch)
                .int64(formerProducerId)
                .int32(formerEpoch)
                .constant(cause)
                .int32(timeoutMillis)
                .int64(requestId)
                .int64(tenantStamp)
                .int32(journalEpoch);
    }

    static Grant read(ByteReader in) {
        return new Grant(
                in.int64(),
                in.int32(),
                in.int64(),
                in.int32(),
                in.constant(Cause.values()),
                in.int32(),
                in.int64(),
                in.int64(),
                in.int32());
    }
}
