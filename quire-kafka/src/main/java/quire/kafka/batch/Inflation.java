package quire.kafka.batch;

import org.apache.kafka.common.errors.RecordTooLargeException;

/** How many bytes may still be decompressed for one piece of work. */
public final class Inflation {
    public static final int MAX_BYTES = 128 << 20;

    /** As much as the largest batch holds without compression. */
    static final int USUAL_BYTES = 8 << 20;

    /** Setting a decompressor up costs about as much as running it over this many bytes. */
    private static final int SETUP_BYTES = 8 << 10;

    private final int allowedBytes;
    private long bytesLeft;
    private long inflatedBytes;
    private int prepaidBytes;

    public Inflation(int allowedBytes) {
        this.allowedBytes = allowedBytes;
        bytesLeft = allowedBytes;
    }

    /** What a reader pays for decompression, on top of the stored bytes. Usual batches cost nothing more. */
    public static long surchargeBytes(long inflatedBytes) {
        return Math.max(0, inflatedBytes - USUAL_BYTES) / 4;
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

    /** A batch counts as no less than its own size, since blocks that inflate to nothing are the slowest of all. */
    void begin(int compressedBytes) {
        prepaidBytes = compressedBytes;
        spend((long) SETUP_BYTES + compressedBytes);
    }

    /** For bytes that came out of a decompressor. */
    void inflated(int bytes) {
        inflatedBytes += bytes;
        int paid = Math.min(prepaidBytes, bytes);
        prepaidBytes -= paid;
        spend(bytes - paid);
    }

    private void spend(long bytes) {
        bytesLeft -= bytes;
        if (isSpent()) {
            throw new RecordTooLargeException(
                    "A batch may hold at most " + (MAX_BYTES >> 20) + " MiB once decompressed.");
        }
    }
}
