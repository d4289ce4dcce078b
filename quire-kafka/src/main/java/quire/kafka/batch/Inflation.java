package quire.kafka.batch;

import org.apache.kafka.common.errors.RecordTooLargeException;

/** How many bytes may still be decompressed on behalf of one request. */
public final class Inflation {
    public static final int MAX_BYTES = 128 << 20;

    /** Setting a decompressor up costs about as much as running it over this many bytes. */
    static final int SETUP_BYTES = 8 << 10;

    private final int allowedBytes;
    private long bytesLeft;
    private long inflatedBytes;

    public Inflation(int allowedBytes) {
        this.allowedBytes = allowedBytes;
        bytesLeft = allowedBytes;
    }

    public long spentBytes() {
        return allowedBytes - bytesLeft;
    }

    public boolean isSpent() {
        return bytesLeft < 0;
    }

    public long inflatedBytes() {
        return inflatedBytes;
    }

    /** For bytes that came out of a decompressor. */
    void inflated(int bytes) {
        inflatedBytes += bytes;
        spend(bytes);
    }

    void spend(long bytes) {
        bytesLeft -= bytes;
        if (isSpent()) {
            throw new RecordTooLargeException(
                    "A request's batches may hold at most " + (MAX_BYTES >> 20) + " MiB once decompressed.");
        }
    }
}
