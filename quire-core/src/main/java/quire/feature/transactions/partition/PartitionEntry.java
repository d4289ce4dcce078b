package quire.feature.transactions.partition;

import java.util.List;
import quire.feature.transactions.protocol.ProducerSession;
import quire.model.codec.ByteReader;
import quire.model.codec.Kinds;
import quire.model.codec.Since;
import quire.model.entry.FeaturePayload;

/** The journal entries, other than batches and markers, that change {@link PartitionTransactions}. */
public sealed interface PartitionEntry extends FeaturePayload {
    /** Comes before a transaction's first batch in a partition, once its coordinator has enlisted that. */
    record BeginTransaction(long pieceId, String tenant, ProducerSession producer, long serial)
            implements PartitionEntry {
        @Override
        public int fieldBytes() {
            return OpenTransaction.sizeBytes(tenant, producer);
        }
    }

    /**
     * Comes before the markers of an abort.
     *
     * @param mostListed how many aborts each of the pieces may then list: see {@link AbortIndex}
     */
    record AbortTransaction(long producerId, List<Long> pieceIds, int mostListed) implements PartitionEntry {
        @Override
        public int fieldBytes() {
            return 16 + Long.BYTES * pieceIds.size();
        }
    }

    /** Comes before an abort, if the partition has gaps that its {@link AbortIndex} hasn't noted. */
    @Since(2)
    record NoteGaps(long pieceId) implements PartitionEntry {
        @Override
        public int fieldBytes() {
            return Long.BYTES;
        }
    }

    /** Comes before the marker of a commit that began in an earlier piece. */
    @Since(2)
    record NoteCommit(long pieceId, long producerId) implements PartitionEntry {
        @Override
        public int fieldBytes() {
            return 2 * Long.BYTES;
        }
    }

    Kinds<FeaturePayload> KINDS = new Kinds<FeaturePayload>("entry of a partition's transactions")
            .add(
                    160,
                    BeginTransaction.class,
                    (m, out) -> out.int64(m.pieceId())
                            .string(m.tenant())
                            .struct(m.producer(), ProducerSession::write)
                            .int64(m.serial()),
                    in -> new BeginTransaction(in.int64(), in.string(), in.struct(ProducerSession::read), in.int64()))
            .add(
                    161,
                    AbortTransaction.class,
                    (m, out) -> out.int64(m.producerId())
                            .list(m.pieceIds(), (id, o) -> o.int64(id))
                            .int32(m.mostListed()),
                    in -> new AbortTransaction(in.int64(), in.list(ByteReader::int64), in.int32()))
            .add(162, NoteGaps.class, (m, out) -> out.int64(m.pieceId()), in -> new NoteGaps(in.int64()))
            .add(
                    163,
                    NoteCommit.class,
                    (m, out) -> out.int64(m.pieceId()).int64(m.producerId()),
                    in -> new NoteCommit(in.int64(), in.int64()));
}
