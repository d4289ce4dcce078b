package quire.model.entry;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.MalformedException;

/**
 * The bytes of one Kafka record batch (magic 2). The core reads only its header, which is big-endian. Signatures name this
 * type, so that only the code that copies or parses whole batches depends on where the bytes lie.
 *
 * <pre>
 * byte size field
 *    0    8 baseOffset       set by the leader
 *    8    4 length           of what follows
 *   12    4 leaderEpoch      set by the leader
 *   16    1 magic
 *   17    4 checksum         CRC32C from byte 21 on, so the leader's fields don't disturb it
 *   21    2 attributes
 *   23    4 lastOffsetDelta
 *   27    8 baseTimestamp
 *   35    8 maxTimestamp
 *   43    8 producerId       -1 unless the producer is idempotent
 *   51    2 producerEpoch
 *   53    4 baseSequence
 *   57    4 recordCount
 * </pre>
 *
 * @param array is not copied, and only {@link #stamp} may change it. Two values are equal if they share it.
 */
public record BatchBytes(byte[] array) {
    public static final int HEADER_BYTES = 61;
    /** One MiB of records, with room for their framing. */
    public static final int USUAL_MAX_BYTES = (1 << 20) + 1024;

    /** The most that a topic may allow. */
    public static final int MAX_BYTES = (8 << 20) + 1024;

    static final int TRANSACTIONAL = 0x10;
    static final int CONTROL = 0x20;
    private static final int FLAGS_AT = 22;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);

    public int length() {
        return array.length;
    }

    public long baseOffset() {
        return (long) LONG.get(array, 0);
    }

    /** Of the batch at a buffer's position. */
    public static int sizeAt(ByteBuffer batches) {
        return 12 + batches.getInt(batches.position() + 8);
    }

    public int leaderEpoch() {
        return (int) INT.get(array, 12);
    }

    /** True of a {@linkplain #isMarker marker} too. */
    public boolean isTransactional() {
        return (array[FLAGS_AT] & TRANSACTIONAL) != 0;
    }

    /** See {@link Marker}. */
    public boolean isMarker() {
        return (array[FLAGS_AT] & CONTROL) != 0;
    }

    public long endOffset() {
        return baseOffset() + recordCount();
    }

    public int recordCount() {
        return (int) INT.get(array, 23) + 1;
    }

    public long baseTimestamp() {
        return (long) LONG.get(array, 27);
    }

    public long maxTimestamp() {
        return (long) LONG.get(array, 35);
    }

    public long producerId() {
        return (long) LONG.get(array, 43);
    }

    public short producerEpoch() {
        return (short) SHORT.get(array, 51);
    }

    public int baseSequence() {
        return (int) INT.get(array, 53);
    }

    /** What {@link #isCopyOf} needs to know of a batch: its checksum, and the low half of its base timestamp. */
    public long fingerprint() {
        return (long) (int) INT.get(array, 17) << 32 | Integer.toUnsignedLong((int) INT.get(array, 31));
    }

    /** Whether a whole batch has the same producer, sequence and records as another. kafkajs stamps a retry afresh, so its time may have moved. */
    public boolean isCopyOf(long fingerprint) {
        int checksum = (int) (fingerprint >> 32);
        if ((int) INT.get(array, 17) == checksum) {
            return true;
        }
        int lateMillis = (int) INT.get(array, 31) - (int) fingerprint;
        byte[] header = Arrays.copyOf(array, HEADER_BYTES);
        LONG.set(header, 27, (long) LONG.get(array, 27) - lateMillis);
        LONG.set(header, 35, maxTimestamp() - lateMillis);
        var crc = new CRC32C();
        crc.update(header, 21, HEADER_BYTES - 21);
        crc.update(array, HEADER_BYTES, array.length - HEADER_BYTES);
        return (int) crc.getValue() == checksum;
    }

    /** For a partition that no client reads, so the body needn't be records. It has no producer, and is yet to be stamped. */
    public static BatchBytes around(byte[] body, int offsets, long timestamp) {
        return new BatchBytes(ByteBuffer.allocate(HEADER_BYTES + body.length)
                .putInt(8, HEADER_BYTES + body.length - 12)
                .putInt(23, offsets - 1)
                .putLong(35, timestamp)
                .putLong(43, -1)
                .put(HEADER_BYTES, body)
                .array());
    }

    public void stamp(long baseOffset, int leaderEpoch) {
        LONG.set(array, 0, baseOffset);
        INT.set(array, 12, leaderEpoch);
    }

    public void write(ByteWriter out) {
        out.bytes(array);
    }

    /** Reads a batch that {@link #write} wrote. */
    public static BatchBytes read(ByteReader in) {
        byte[] batch = in.bytes();
        if (batch.length < HEADER_BYTES) {
            throw new MalformedException("a record batch of " + batch.length + " bytes is shorter than its header");
        }
        return new BatchBytes(batch);
    }
}
