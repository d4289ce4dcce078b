package quire.kafka.batch;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.model.entry.BatchBytes;
import quire.spi.BatchFormat;
import quire.spi.BatchFormat.KeyDigest;

/**
 * Steps through a stored batch's records in bounded memory, whatever they hold. Kafka's own reader allocates all that a record asks
 * for, which may be gigabytes. A scanner goes ahead, and further streams follow it for the records whose contents are wanted. A thread
 * may have one open at a time.
 */
public final class StoredRecords implements BatchFormat.Records {
    private static final ThreadLocal<MessageDigest> KEY_DIGESTS = ThreadLocal.withInitial(StoredRecords::newDigest);

    private final BatchBytes batch;
    private final RecordScanner scanner;
    private final MessageDigest keys = KEY_DIGESTS.get();
    private @Nullable KeyDigest key;

    private final Inflation inflation = new Inflation(Integer.MAX_VALUE);

    /** One for each time that the same record has been read. */
    private final List<RecordFields> followers = new ArrayList<>(1);

    private int readings;

    public StoredRecords(BatchBytes batch) {
        this.batch = batch;
        this.scanner = new RecordScanner(batch.array(), inflation);
        keys.reset();
        scanner.digestKeysInto(keys);
    }

    private static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    @Override
    public boolean next() {
        if (!scanner.next()) {
            return false;
        }
        readings = 0;
        ByteBuffer digest = scanner.hasKey() ? ByteBuffer.wrap(keys.digest()) : null;
        key = digest == null ? null : new KeyDigest(digest.getLong(), digest.getLong());
        return true;
    }

    @Override
    public long offset() {
        return batch.baseOffset() + scanner.offsetDelta();
    }

    @Override
    public @Nullable KeyDigest key() {
        return key;
    }

    @Override
    public boolean isTombstone() {
        return !scanner.hasValue();
    }

    @Override
    public long sizeBytes() {
        return scanner.contentBytes();
    }

    @Override
    public BatchFormat.Builder beginBatch(long baseOffset) {
        return new CleanedBatchBuilder(batch, baseOffset, timestamp(), Math.max(BatchBytes.MAX_BYTES, batch.length()));
    }

    BatchBytes batch() {
        return batch;
    }

    public long timestamp() {
        return scanner.timestamp();
    }

    /** How much has been decompressed so far. */
    public long inflatedBytes() {
        return inflation.inflatedBytes();
    }

    /** The present record's key, value and headers. Each further call for one record costs another decompressor. */
    public RecordFields fields() throws IOException {
        return follow(0);
    }

    /** The same as they are encoded, byte for byte. */
    public InputStream content() throws IOException {
        return follow(scanner.contentBytes());
    }

    private RecordFields follow(int bytes) throws IOException {
        if (readings == followers.size()) {
            followers.add(new RecordFields(batch));
        }
        return followers.get(readings++).select(scanner.contentStart(), bytes);
    }

    @Override
    public void close() {
        try (scanner) {
            for (RecordFields follower : followers) {
                follower.release();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
