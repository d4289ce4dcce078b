package quire.feature.transactions.partition;

import quire.feature.transactions.protocol.ProducerSession;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * A transaction that has begun in a partition, and has no marker there yet.
 *
 * @param firstOffset that of its first batch. Until it has one, where the partition ended when it began.
 * @param isAborting whether its marker is an abort. A restart replays only the marker's header, which doesn't say.
 */
public record OpenTransaction(
        String tenant,
        ProducerSession producer,
        long serial,
        long firstOffset,
        boolean hasBatches,
        boolean isAborting) {
    static OpenTransaction begunAt(long offset, PartitionEntry.BeginTransaction begin) {
        return new OpenTransaction(begin.tenant(), begin.producer(), begin.serial(), offset, false, false);
    }

    /** Roughly the encoded size of one. */
    static int sizeBytes(String tenant, ProducerSession producer) {
        return 48 + tenant.length() + producer.transactionalId().length();
    }

    public long producerId() {
        return producer.producerId();
    }

    OpenTransaction withFirstBatchAt(long offset) {
        return new OpenTransaction(tenant, producer, serial, offset, true, isAborting);
    }

    OpenTransaction aborting() {
        return new OpenTransaction(tenant, producer, serial, firstOffset, hasBatches, true);
    }

    void write(ByteWriter out) {
        out.string(tenant)
                .struct(producer, ProducerSession::write)
                .int64(serial)
                .int64(firstOffset)
                .bool(hasBatches)
                .bool(isAborting);
    }

    static OpenTransaction read(ByteReader in) {
        return new OpenTransaction(
                in.string(), in.struct(ProducerSession::read), in.int64(), in.int64(), in.bool(), in.bool());
    }
}
