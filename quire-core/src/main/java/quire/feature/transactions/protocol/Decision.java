package quire.feature.transactions.protocol;

import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * How one transaction ended. It never changes once it has been told.
 *
 * @param producerId that of the transaction's batches, even if its transactional id has since been given another
 * @param markerEpoch the epoch for its markers, up to 32,767: that of its batches, or one more if the producer may not use that again
 * @param serial rises with each transaction of the producer id, from 1 or more. The two together name the transaction.
 */
public record Decision(long producerId, int markerEpoch, long serial, boolean commits) {
    /** Matches no transaction. */
    public static final Decision NONE = new Decision(-1, -1, 0, false);

    public void write(ByteWriter out) {
        out.int64(producerId).int32(markerEpoch).int64(serial).bool(commits);
    }

    public static Decision read(ByteReader in) {
        return new Decision(in.int64(), in.int32(), in.int64(), in.bool());
    }
}
