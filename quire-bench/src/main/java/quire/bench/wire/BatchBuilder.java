package quire.bench.wire;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Writes and reads uncompressed record batches in place, with no object per record.
 *
 * <pre>
 * byte size field                  byte size field
 *    0    8 baseOffset               27    8 baseTimestamp
 *    8    4 length, from byte 12     35    8 maxTimestamp
 *   12    4 leaderEpoch              43    8 producerId
 *   16    1 magic, always 2          51    2 producerEpoch
 *   17    4 CRC32C, from byte 21     53    4 baseSequence
 *   21    2 attributes               57    4 recordCount
 *   23    4 lastOffsetDelta          61      records
 *
 * A record, in varints: length, attributes, timestampDelta, offsetDelta, key length, value length, value, headers.
 * </pre>
 */
public final class BatchBuilder {
    private static final int LENGTH_AT = 8;
    private static final int LENGTH_FROM = 12;
    private static final int CRC_AT = 17;
    private static final int CRC_FROM = 21;
    private static final int LAST_OFFSET_DELTA_AT = 23;
    private static final int COUNT_AT = 57;
    private static final int HEADER_BYTES = 61;

    /** Puts a batch's {@code index}th value at the buffer's position. */
    public interface Values {
        void put(int index, ByteBuffer out);
    }

    /** Receives what a fetch brought. */
    public interface Reader {
        /** The value lies at {@code position} in {@code buffer}, and only during the call. */
        void record(long offset, ByteBuffer buffer, int position, int length);

        void corruptBatch(long baseOffset, int count);
    }

    /** What makes a batch idempotent. A retry must have the same, timestamp included. */
    public record Stamp(long producerId, short epoch, int baseSequence, long timestamp) {
        public static Stamp withoutIdempotence() {
            return new Stamp(-1, (short) -1, -1, System.currentTimeMillis());
        }
    }

    private BatchBuilder() {}

    public static int sizeOf(int count, int valueBytes) {
        int size = HEADER_BYTES;
        for (int i = 0; i < count; i++) {
            int body = recordBodyBytes(i, valueBytes);
            size += ByteUtils.sizeOfVarint(body) + body;
        }
        return size;
    }

    private static int recordBodyBytes(int index, int valueBytes) {
        return 4 + ByteUtils.sizeOfVarint(index) + ByteUtils.sizeOfVarint(valueBytes) + valueBytes;
    }

    public static void write(ByteBuffer out, Stamp stamp, int count, int valueBytes, Values values) {
        int start = out.position();
        out.putLong(0)
                .putInt(0)
                .putInt(-1)
                .put((byte) 2)
                .putInt(0)
                .putShort((short) 0)
                .putInt(count - 1);
        out.putLong(stamp.timestamp)
                .putLong(stamp.timestamp)
                .putLong(stamp.producerId)
                .putShort(stamp.epoch)
                .putInt(stamp.baseSequence)
                .putInt(count);
        for (int i = 0; i < count; i++) {
            ByteUtils.writeVarint(recordBodyBytes(i, valueBytes), out);
            out.putShort((short) 0); // attributes and timestamp delta
            ByteUtils.writeVarint(i, out);
            ByteUtils.writeVarint(-1, out);
            ByteUtils.writeVarint(valueBytes, out);
            values.put(i, out);
            out.put((byte) 0);
        }
        out.putInt(start + LENGTH_AT, out.position() - start - LENGTH_FROM);
        out.putInt(start + CRC_AT, checksum(out, start, out.position()));
    }

    /** Reads every whole batch. The last one may be cut short by a fetch's size limit, and is left. */
    public static void read(ByteBuffer in, Reader reader) {
        for (int start = in.position(); in.limit() - start >= HEADER_BYTES; ) {
            int size = LENGTH_FROM + in.getInt(start + LENGTH_AT);
            if (size > in.limit() - start) {
                return;
            }
            if (size < HEADER_BYTES) {
                reader.corruptBatch(in.getLong(start), 1);
                return;
            }
            if (checksum(in, start, start + size) == in.getInt(start + CRC_AT)) {
                readRecords(in, start, reader);
            } else {
                reader.corruptBatch(
                        in.getLong(start), Math.clamp(in.getInt(start + LAST_OFFSET_DELTA_AT) + 1L, 1, size));
            }
            start += size;
        }
    }

    private static void readRecords(ByteBuffer in, int start, Reader reader) {
        long baseOffset = in.getLong(start);
        in.position(start + HEADER_BYTES);
        for (int left = in.getInt(start + COUNT_AT); left > 0; left--) {
            int end = ByteUtils.readVarint(in) + in.position();
            in.get();
            ByteUtils.readVarlong(in);
            int offsetDelta = ByteUtils.readVarint(in);
            int keyBytes = Math.max(0, ByteUtils.readVarint(in));
            in.position(in.position() + keyBytes);
            int valueBytes = ByteUtils.readVarint(in);
            reader.record(baseOffset + offsetDelta, in, in.position(), valueBytes);
            in.position(end);
        }
    }

    private static int checksum(ByteBuffer buffer, int start, int end) {
        var crc = new CRC32C();
        crc.update(buffer.slice(start + CRC_FROM, end - start - CRC_FROM));
        return (int) crc.getValue();
    }
}
