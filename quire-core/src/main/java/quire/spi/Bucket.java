package quire.spi;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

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

    record Listed(String key, long sizeBytes) {}

    /** @param last where the next page begins, or empty at the end. A page may have no keys, though more follow. */
    record HiddenPage(List<String> keys, String last) {
        public static final HiddenPage NONE = new HiddenPage(List.of(), "");
    }

    /** Up to so many bytes, in a buffer that it takes, and that the caller gives back. A call that fails leaves none taken. */
    CompletableFuture<ByteBuffer> get(String key, long position, int length, Buffers buffers);

    @Override
    default CompletableFuture<ByteBuffer> get(String key, long position, int length) {
        return get(key, position, length, Buffers.HEAP);
    }

    /** @param check is lent the bytes, on any thread and perhaps again by another try, and gives whether the scan goes on. It mustn't block or throw. */
    record Part(int length, Predicate<ByteBuffer> check) {}

    /**
     * Reads an object from its start with one request, as parts that follow each other. It also succeeds if a check has stopped it, or if the
     * object has ended early, so only the checks know what was read. A real store's client holds one part at a time, in a buffer that it takes.
     */
    default CompletableFuture<Void> scan(String key, List<Part> parts, Buffers buffers) {
        return get(key, 0, parts.stream().mapToInt(Part::length).sum()).thenAccept(bytes -> {
            for (Part part : parts) {
                if (bytes.remaining() < part.length || !part.check.test(bytes.slice(bytes.position(), part.length))) {
                    return;
                }
                bytes.position(bytes.position() + part.length);
            }
        });
    }

    /**
     * One that fails may still take effect, even later. So it may be repeated only with the same bytes. Whether it fails or not, it
     * completes only once nothing reads the parts any more.
     */
    CompletableFuture<Void> put(String key, List<ByteBuffer> parts);

    /** The same, from a caller that knows the parts' CRC32C, so that they needn't be read for it. */
    default CompletableFuture<Void> put(String key, List<ByteBuffer> parts, int checksum) {
        return put(key, parts);
    }

    /** The first keys after {@code after} that start so, in order, or none at the end. Recent changes may not show. */
    CompletableFuture<List<Listed>> list(String startingWith, String after);

    /**
     * Like {@link #list}, but for the keys that have no object, and of which the store still keeps versions. It gives none if the store
     * has no such listing, or the login no right to it.
     */
    CompletableFuture<HiddenPage> listHidden(String startingWith, String after);

    /**
     * Erases every version of the keys. Those that don't exist are no error. One that fails may have erased some, or all but its {@link
     * BucketException#refusedKeys}, and may have left others {@linkplain #listHidden hidden}.
     */
    CompletableFuture<Void> delete(List<String> keys);

    /** The objects under another prefix of the same store, which is empty or ends in a slash. */
    Bucket under(String prefix);

    /** How far the store's clock is ahead of this node's, by its answers so far. 0 if they agree, or if it doesn't tell its time. */
    default long clockAheadMillis() {
        return 0;
    }
}
