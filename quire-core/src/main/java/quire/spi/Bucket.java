package quire.spi;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The objects under one prefix of an object store. No call blocks. Futures complete on any thread, and fail with a {@link
 * BucketException}. Nothing that comes back can be trusted: it may be short, wrong or from another object.
 */
public interface Bucket extends ByteRanges {
    /** The most that one listing returns, and one deletion takes. */
    int MAX_KEYS = 1000;

    /** How much longer a call may take for the bytes that it carries: enough for a link of 64 KB/s. */
    static long transferMillis(long bytes) {
        return bytes / 64;
    }

    /** @param storedMillis when the store got the object, by its own clock and perhaps in whole seconds. 0 if it doesn't tell. */
    record Listed(String key, long sizeBytes, long storedMillis) {}

    /** One that fails may still take effect, even later. So it may be repeated only with the same bytes. */
    CompletableFuture<Void> put(String key, List<ByteBuffer> parts);

    /** The first keys after {@code after} that start so, in order, or none at the end. Recent changes may not show. */
    CompletableFuture<List<Listed>> list(String startingWith, String after);

    /** Keys that don't exist are no error. One that fails may have deleted some, or all but its {@link BucketException#refusedKeys}. */
    CompletableFuture<Void> delete(List<String> keys);

    /** The objects under another prefix of the same store, which is empty or ends in a slash. */
    Bucket under(String prefix);

    /** How far the store's clock is ahead of this node's, by its answers so far. 0 if they agree, or if it doesn't tell its time. */
    default long clockAheadMillis() {
        return 0;
    }
}
