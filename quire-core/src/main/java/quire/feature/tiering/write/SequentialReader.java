package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import quire.feature.tiering.bucket.BucketService;
import quire.spi.ByteRanges;

/** Reads many small ranges of one object, mostly in order, with few GETs. One read may be under way at a time. */
final class SequentialReader {
    private final BucketService service;
    private final int end;
    private final int windowBytes;
    private long windowPosition;
    private ByteBuffer window = ByteBuffer.allocate(0);

    /** @param end nothing after this position is wanted */
    SequentialReader(BucketService service, int end, int windowBytes) {
        this.service = service;
        this.end = end;
        this.windowBytes = windowBytes;
    }

    /** A read that fails its checks is repeated with fresh bytes. */
    <T> CompletableFuture<T> checked(Function<ByteRanges, CompletableFuture<T>> read) {
        return service.checked(() -> read.apply(this::get).whenComplete((_, failure) -> {
            if (failure != null) {
                window = ByteBuffer.allocate(0);
            }
        }));
    }

    private CompletableFuture<ByteBuffer> get(String key, long position, int length) {
        if (position >= windowPosition && position + length <= windowPosition + window.remaining()) {
            return completedFuture(window.slice((int) (position - windowPosition), length));
        }
        if (length >= Math.min(windowBytes, end - position)) {
            return service.bucket().get(key, position, length);
        }
        return service.bucket()
                .get(key, position, (int) Math.min(windowBytes, end - position))
                .thenApply(bytes -> {
                    windowPosition = position;
                    window = bytes.slice();
                    return window.slice(0, Math.min(length, window.remaining()));
                });
    }
}
