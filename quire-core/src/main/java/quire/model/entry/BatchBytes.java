package quire.model.entry;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Checksums;
import quire.model.codec.Lender;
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
 * <p>Most batches are one array. A large one that has come from a socket has only its header in the array, and the rest in a {@link
 * BatchBody}. Only the header may change, and once the engine has the batch, only by {@link #stamp}.
 */
public final class BatchBytes {
    public static final int HEADER_BYTES = 61;
    /** One MiB of records, with room for their framing. */
    public static final int USUAL_MAX_BYTES = (1 << 20) + 1024;

    /** The most that a topic may allow. */
    public static final int MAX_BYTES = (8 << 20) + 1024;

    static final int TRANSACTIONAL = 0x10;
    static final int CONTROL = 0x20;
    private static final int CHECKSUM_AT = 17;
    private static final int CHECKED_FROM = 21;
    private static final int FLAGS_AT = 22;
    private static final int CODEC_BITS = 0x07;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] array;
    private final @Nullable BatchBody body;

    /** @param array is not copied. Two values are equal if they share it. */
    public BatchBytes(byte[] array) {
        this(array, null);
    }

    /** @param array only the header, if there is a body */
    public BatchBytes(byte[] array, @Nullable BatchBody body) {
        this.array = array;
        this.body = body;
    }

    /** Takes what remains in a buffer, which keeps its position. It is copied, unless its owner will lend it. */
    public static BatchBytes from(ByteBuffer bytes, Lender owner) {
        int length = bytes.remaining();
        boolean isLent = length > HEADER_BYTES && owner.lends(length);
        byte[] array = new byte[isLent ? HEADER_BYTES : length];
        bytes.get(bytes.position(), array);
        if (!isLent) {
            return new BatchBytes(array);
        }
        var body = new BatchBody(bytes.slice(bytes.position() + HEADER_BYTES, length - HEADER_BYTES));
        owner.lendTo(body);
        return new BatchBytes(array, body);
    }

    public int length() {
        return array.length + (body == null ? 0 : body.length());
    }

    /** The whole batch, which must not be changed. It is a copy if the batch has a {@link #body}, so the usual paths don't ask. */
    public byte[] array() {
        if (body == null) {
            return array;
        }
        ByteBuffer whole = ByteBuffer.allocate(length());
        copyTo(whole);
        return whole.array();
    }

    /** All that precedes the {@link #body}, without a copy. That is at least the header. */
    public ByteBuffer head() {
        return ByteBuffer.wrap(array);
    }

    /** Null if the {@link #head} is the whole batch. */
    public @Nullable BatchBody body() {
        return body;
    }

    /** Shows a reader what follows the header, without a copy. It must neither change those bytes nor keep the buffer. */
    public <T> T readRecords(Function<ByteBuffer, T> reader) {
        return body == null ? reader.apply(head().position(HEADER_BYTES)) : body.read(reader);
    }

    private void copyTo(ByteBuffer into) {
        into.put(array);
        if (body != null) {
            body.copyTo(into);
        }
    }

    /** For the journal, once the batch is committed and applied. Only its header can be counted on from then on. */
    public void release() {
        if (body != null) {
            body.release();
        }
    }

    /** The CRC32C of what another has been given, followed by the batch from a byte of its header on. It reads no {@link #body}. */
    public int checksumAfter(CRC32C earlier, int from) {
        earlier.update(array, from, array.length - from);
        int ofHead = (int) earlier.getValue();
        return body == null ? ofHead : Checksums.join(ofHead, body.checksum(), body.length());
    }

    public boolean matchesItsChecksum() {
        return (int) INT.get(array, CHECKSUM_AT) == checksumAfter(new CRC32C(), CHECKED_FROM);
    }

    /** After a change to its {@link #head}. */
    public void renewChecksum() {
        INT.set(array, CHECKSUM_AT, checksumAfter(new CRC32C(), CHECKED_FROM));
    }

    /** Makes it that producer's first batch in that epoch. Only before the engine has it. */
    public void beginProducerEpoch(long producerId, short epoch) {
        LONG.set(array, 43, producerId);
        SHORT.set(array, 51, epoch);
        INT.set(array, 53, 0);
        renewChecksum();
    }

    /** Kafka's number for its compression, which is 0 for none. */
    public int codecId() {
        return array[FLAGS_AT] & CODEC_BITS;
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
        return (long) (int) INT.get(array, CHECKSUM_AT) << 32 | Integer.toUnsignedLong((int) INT.get(array, 31));
    }

    /** Whether a whole batch has the same producer, sequence and records as another. kafkajs stamps a retry afresh, so its time may have moved. */
    public boolean isCopyOf(long fingerprint) {
        int checksum = (int) (fingerprint >> 32);
        if ((int) INT.get(array, CHECKSUM_AT) == checksum) {
            return true;
        }
        int lateMillis = (int) INT.get(array, 31) - (int) fingerprint;
        byte[] header = Arrays.copyOf(array, HEADER_BYTES);
        LONG.set(header, 27, (long) LONG.get(array, 27) - lateMillis);
        LONG.set(header, 35, maxTimestamp() - lateMillis);
        var crc = new CRC32C();
        crc.update(header, CHECKED_FROM, HEADER_BYTES - CHECKED_FROM);
        return checksumAfter(crc, HEADER_BYTES) == checksum;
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

    /** @throws BatchGoneException only after its {@link #release} */
    public void write(ByteWriter out) {
        out.int32(length()).raw(array);
        if (body != null) {
            out.summed(body.length(), body.checksum(), body::copyTo);
        }
    }

    /** Reads a batch that {@link #write} wrote. */
    public static BatchBytes read(ByteReader in) {
        return read(in, Lender.NONE);
    }

    /** The same for one that is on its way into the log, and may stay in the reader's buffer until then. */
    static BatchBytes borrow(ByteReader in) {
        return read(in, in.owner());
    }

    private static BatchBytes read(ByteReader in, Lender owner) {
        ByteBuffer batch = in.view();
        if (batch.limit() < HEADER_BYTES) {
            throw new MalformedException("a record batch of " + batch.limit() + " bytes is shorter than its header");
        }
        return from(batch, owner);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof BatchBytes batch && batch.array == array;
    }

    @Override
    public int hashCode() {
        return length();
    }

    @Override
    public String toString() {
        return "a batch of " + length() + " bytes";
    }
}
