package quire.model.entry;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Ends a producer's transaction in one partition. It is stored as Kafka's control batch, which takes an offset, and which clients
 * read but don't show. After the {@linkplain BatchBytes header} comes one record:
 *
 * <pre>
 * length (varint), attributes (1), timestamp delta (varint), offset delta (varint),
 * key's length (varint), version (2), 1 for a commit or 0 for an abort (2),
 * value's length (varint), version (2), coordinator's epoch (4), count of headers (varint)
 * </pre>
 *
 * <p>It has no timestamp, so no search by time finds it.
 */
public record Marker(long producerId, int epoch, boolean commits) {
    private static final int NONE = -1;
    private static final int KEY_BYTES = 4;
    private static final int VALUE_BYTES = 6;

    /** Without the record's length and its offset delta. */
    private static final int FIXED_RECORD_BYTES = 15;

    private static final int OUTCOME_BEFORE_END = 9;
    private static final int LENGTH_ENDS_AT = 12;
    private static final int CHECKSUM_AT = 17;
    private static final int CHECKED_FROM = 21;

    /** The batch must be whole. */
    public static Marker in(BatchBytes batch) {
        return new Marker(
                batch.producerId(), batch.producerEpoch(), batch.array()[batch.length() - OUTCOME_BEFORE_END] != 0);
    }

    /** It is yet to be stamped. */
    public BatchBytes toBatch() {
        return toBatchAfter(0);
    }

    /** For a cleaned copy, whose batches also span the offsets that were removed before their records. */
    public BatchBytes toBatchAfter(int removedOffsets) {
        byte[] offsetDelta = varint(removedOffsets);
        int recordBytes = FIXED_RECORD_BYTES + offsetDelta.length;
        ByteBuffer out = ByteBuffer.allocate(BatchBytes.HEADER_BYTES + 1 + recordBytes);
        out.putLong(0)
                .putInt(out.capacity() - LENGTH_ENDS_AT)
                .putInt(NONE)
                .put((byte) 2)
                .putInt(0);
        out.putShort((short) (BatchBytes.TRANSACTIONAL | BatchBytes.CONTROL)).putInt(removedOffsets);
        out.putLong(NONE).putLong(NONE);
        out.putLong(producerId).putShort((short) epoch).putInt(NONE).putInt(1);

        out.put(varint(recordBytes)).put((byte) 0).put(varint(0)).put(offsetDelta);
        out.put(varint(KEY_BYTES)).putInt(commits ? 1 : 0);
        out.put(varint(VALUE_BYTES));

        var checksum = new CRC32C();
        checksum.update(out.array(), CHECKED_FROM, out.capacity() - CHECKED_FROM);
        return new BatchBytes(out.putInt(CHECKSUM_AT, (int) checksum.getValue()).array());
    }

    /** Kafka's encoding of a number that isn't negative: doubled, and then seven bits at a time from the lowest. */
    private static byte[] varint(int value) {
        var out = new ByteArrayOutputStream();
        long left = 2L * value;
        for (; left > 0x7f; left >>= 7) {
            out.write((int) (left & 0x7f) | 0x80);
        }
        out.write((int) left);
        return out.toByteArray();
    }
}
