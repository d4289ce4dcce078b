package quire.feature.transactions.protocol;

import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * Who a transactional request says that it is from.
 *
 * @param transactionalId in full, with its tenant's prefix
 */
public record ProducerSession(String transactionalId, long producerId, int epoch) {
    public void write(ByteWriter out) {
        out.string(transactionalId).int64(producerId).int32(epoch);
    }

    public static ProducerSession read(ByteReader in) {
        return new ProducerSession(in.string(), in.int64(), in.int32());
    }
}
