package quire.storage.log;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.Coded;
import quire.model.entry.BatchBody;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.registry.EntryCodec;
import quire.storage.index.IndexEntry;

/**
 * A view of one record of a data file. Big-endian; the file's first record holds the format version.
 *
 * <pre>
 * byte size field
 *    0    4 checksum     CRC32C from byte 4 to the record's end, xor {@link DataFile#seal}
 *    4    4 length       includes this header
 *    8    1 kind
 *    9    4 replica      its key, or 0
 *   13    4 unflushed    how many bytes before this record were not known to be flushed when it was appended
 *   17      body         see {@link Kind}; for BATCH and COPY:
 *
 *   17    8 partition
 *   25    8 time         journal time
 *   33    8 bytesBefore  all the bytes that the partition ever held before this batch
 *   41    8 position     BATCH only
 *   49    4 epoch        for a COPY, its {@link IndexEntry#origin}
 *   53    4 uncommitted  BATCH only: position minus the journal's committed end at the time
 *   57      the client's batch
 * </pre>
 *
 * @param bytes exactly the record, from index 0, unless it was made by {@link #withoutMessages}
 */
public record LogRecord(long address, ByteBuffer bytes) {
    public static final int HEADER_BYTES = 17;
    public static final int BATCH_HEADER_BYTES = IndexEntry.RECORD_HEADER_BYTES;
    public static final int BYTES_BEFORE_MESSAGES = BATCH_HEADER_BYTES + BatchBytes.HEADER_BYTES;

    private static final int LENGTH_AT = 4;
    static final int KIND_AT = 8;
    static final int REPLICA_AT = 9;
    private static final int UNFLUSHED_AT = 13;
    private static final int PARTITION_AT = 17;
    private static final int TIME_AT = 25;
    private static final int BYTES_BEFORE_AT = 33;
    private static final int POSITION_AT = 41;
    private static final int EPOCH_AT = 49;
    private static final int UNCOMMITTED_AT = 53;

    /** Indexed by code. The codes have no gaps. */
    private static final Kind[] KINDS =
            Stream.of(Kind.values()).sorted(Comparator.comparingInt(Kind::code)).toArray(Kind[]::new);

    public enum Kind implements Coded {
        /** Starts every file, and follows joining a cluster. An {@link StoreIdentity}. */
        IDENTITY(0),
        /** A journal entry that holds a client's batch. */
        BATCH(1),
        /** A committed batch from another replica. */
        COPY(2),
        /** Any other journal entry: committed end (8), then the {@link Entry}. */
        CONTROL(3),
        /** Committed end (8), new end (8). */
        TRUNCATE(4),
        /** Committed end (8), the origin of the copies that it adopts (4), then the state. */
        INSTALL(5),
        /** A new replica of a journal (4). */
        CREATE(6),
        DROP(7),
        /** No body. Follows the last flush before a lull, as proof that the flush finished. */
        MARK(8),
        /** Committed end (8), end (8). The entries between them follow once more, and replace the old only if all do. */
        REWRITE(9),
        /** No body. It follows the last write to a segment, and is no part of the log: the next write replaces it. */
        END(10),
        /** Committed end (8), then the number and the goal of the transfer whose copies follow. */
        TRANSFER(11),
        /** No body. The replica no longer belongs to its journal, but keeps its batches. */
        SHELVE(12),
        /** Zeros, where a deleted topic's batch was. */
        ERASED(13);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    /** The length that the header at this index claims, or 0 if it can't be a header. */
    static int claimedLength(ByteBuffer buffer, int index) {
        int length = buffer.getInt(index + LENGTH_AT);
        int kind = buffer.get(index + KIND_AT);
        return kind >= 0 && kind < KINDS.length && length >= leastLength(KINDS[kind]) ? length : 0;
    }

    /** Covers the fields that are read at fixed places. */
    private static int leastLength(Kind kind) {
        return switch (kind) {
            case BATCH, COPY -> BYTES_BEFORE_MESSAGES;
            case CONTROL, TRUNCATE, INSTALL, REWRITE, TRANSFER -> HEADER_BYTES + Long.BYTES;
            default -> HEADER_BYTES;
        };
    }

    /** Null unless the bytes are exactly the record that was written at this address. */
    public static @Nullable LogRecord verified(DataFile file, long address, ByteBuffer bytes) {
        if (bytes.limit() < HEADER_BYTES || claimedLength(bytes, 0) != bytes.limit()) {
            return null;
        }
        CRC32C crc = new CRC32C();
        crc.update(bytes.slice(4, bytes.limit() - 4));
        return bytes.getInt(0) == ((int) crc.getValue() ^ file.seal(address)) ? new LogRecord(address, bytes) : null;
    }

    /** Starts a header in an emptied heap buffer. {@link #finishHeader} completes it. */
    static ByteBuffer startHeader(ByteBuffer header, Kind kind, int replica) {
        return header.clear().putLong(0).put((byte) kind.code()).putInt(replica).putInt(0);
    }

    static void putBatchFields(ByteBuffer header, IndexEntry batch, long position, int epoch, int uncommitted) {
        header.putLong(batch.partitionId()).putLong(batch.timeMillis()).putLong(batch.bytesBefore());
        header.putLong(position).putInt(epoch).putInt(uncommitted);
    }

    static void finishHeader(ByteBuffer header, byte[] rest, int seal, long unflushedBytes) {
        CRC32C crc = startChecksum(header, rest.length, unflushedBytes);
        crc.update(rest);
        header.putInt(0, (int) crc.getValue() ^ seal);
    }

    static void finishHeader(ByteBuffer header, BatchBytes batch, int seal, long unflushedBytes) {
        header.putInt(0, batch.checksumAfter(startChecksum(header, batch.length(), unflushedBytes), 0) ^ seal);
    }

    private static CRC32C startChecksum(ByteBuffer header, int restBytes, long unflushedBytes) {
        header.putInt(LENGTH_AT, header.position() + restBytes)
                .putInt(UNFLUSHED_AT, (int) Math.min(unflushedBytes, Integer.MAX_VALUE));
        CRC32C crc = new CRC32C();
        crc.update(header.array(), 4, header.position() - 4);
        return crc;
    }

    /** The bytes to write over a record, so that its file still reads as sound. */
    public static ByteBuffer erased(DataFile file, long address, int length) {
        ByteBuffer bytes =
                startHeader(ByteBuffer.allocate(length), Kind.ERASED, 0).position(length);
        finishHeader(bytes, LogWriter.NO_BODY, file.seal(address), 0);
        return bytes.flip();
    }

    /** A copy that outlasts the buffer. If it holds a batch, that ends after its header. */
    public LogRecord withoutMessages() {
        byte[] kept = new byte[holdsBatch() ? BYTES_BEFORE_MESSAGES : length()];
        bytes.get(0, kept);
        return new LogRecord(address, ByteBuffer.wrap(kept));
    }

    public int length() {
        return bytes.getInt(LENGTH_AT);
    }

    public long end() {
        return address + length();
    }

    public Kind kind() {
        return KINDS[bytes.get(KIND_AT)];
    }

    public int replica() {
        return bytes.getInt(REPLICA_AT);
    }

    /** The log was flushed up to here before this record was written. */
    public long provenFlushedAddress() {
        int unflushed = bytes.getInt(UNFLUSHED_AT);
        return unflushed == Integer.MAX_VALUE ? 0 : address - unflushed;
    }

    public ByteReader body() {
        return new ByteReader(bytes.slice(HEADER_BYTES, length() - HEADER_BYTES));
    }

    public boolean holdsBatch() {
        return kind() == Kind.BATCH || kind() == Kind.COPY;
    }

    /** For BATCH, CONTROL, TRUNCATE, INSTALL, REWRITE and TRANSFER. */
    public long committedEnd() {
        return kind() == Kind.BATCH
                ? bytes.getLong(POSITION_AT) - bytes.getInt(UNCOMMITTED_AT)
                : bytes.getLong(HEADER_BYTES);
    }

    /** The rest of the body, for CONTROL, TRUNCATE, INSTALL, REWRITE and TRANSFER. */
    public ByteReader afterCommittedEnd() {
        ByteReader in = body();
        in.int64();
        return in;
    }

    /** For BATCH and CONTROL. */
    public Entry entry() {
        return kind() == Kind.BATCH
                ? entryOf(batchBytes(bytes.limit() - BATCH_HEADER_BYTES))
                : afterCommittedEnd().struct(EntryCodec::read);
    }

    /** For a BATCH whose messages lie elsewhere. */
    public Entry entryWith(BatchBody messages) {
        return entryOf(new BatchBytes(batchBytes(BatchBytes.HEADER_BYTES).array(), messages));
    }

    private Entry entryOf(BatchBytes batch) {
        var payload = new Payload.Batch(bytes.getLong(PARTITION_AT), batch);
        return new Entry(bytes.getLong(POSITION_AT), bytes.getInt(EPOCH_AT), bytes.getLong(TIME_AT), payload);
    }

    /** For BATCH and COPY. */
    public CommittedBatch batch() {
        return new CommittedBatch(
                bytes.getLong(PARTITION_AT),
                bytes.getLong(TIME_AT),
                bytes.getLong(BYTES_BEFORE_AT),
                batchBytes(bytes.limit() - BATCH_HEADER_BYTES));
    }

    /** For BATCH and COPY. */
    public IndexEntry indexEntry() {
        BatchBytes header = batchBytes(BatchBytes.HEADER_BYTES);
        int sizeBytes = length() - BATCH_HEADER_BYTES;
        return new IndexEntry(
                replica(),
                bytes.getLong(PARTITION_AT),
                header.baseOffset() + header.recordCount(),
                header.recordCount(),
                sizeBytes,
                header.maxTimestamp(),
                bytes.getLong(TIME_AT),
                bytes.getLong(BYTES_BEFORE_AT) + sizeBytes,
                header.leaderEpoch(),
                address,
                kind() == Kind.COPY ? bytes.getInt(EPOCH_AT) : IndexEntry.FROM_JOURNAL);
    }

    private BatchBytes batchBytes(int count) {
        byte[] batch = new byte[count];
        bytes.get(BATCH_HEADER_BYTES, batch);
        return new BatchBytes(batch);
    }
}
