package quire.feature.tiering.read;

import static quire.model.WatchedFuture.completedFuture;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import quire.model.WatchedFuture;

/**
 * Lets all who want the same thing share one download, and keeps the results that were used last. What is in the bucket never
 * changes, so nothing here goes stale. A failure is not kept.
 */
final class DownloadCache<K, V> {
    private record Kept<V>(V value, long bytes) {}

    private final long maxBytes;
    private final ToLongFunction<V> heapBytes;
    private final Map<K, CompletableFuture<V>> underWay = new HashMap<>();
    private final LinkedHashMap<K, Kept<V>> kept = new LinkedHashMap<>(16, 0.75f, true);
    private long keptBytes;

    DownloadCache(long maxBytes, ToLongFunction<V> heapBytes) {
        this.maxBytes = maxBytes;
        this.heapBytes = heapBytes;
    }

    /** Null unless it is kept or under way. */
    @Nullable
    CompletableFuture<V> find(K key) {
        return kept.get(key) instanceof Kept<V> hit ? completedFuture(hit.value()) : underWay.get(key);
    }

    /** @param download must complete on the engine thread */
    CompletableFuture<V> get(K key, Supplier<CompletableFuture<V>> download) {
        if (find(key) instanceof CompletableFuture<V> shared) {
            return shared;
        }
        var result = new WatchedFuture<V>();
        underWay.put(key, result);
        var _ = download.get().whenComplete((value, failure) -> {
            // First, so that whoever hears of a failure can try afresh.
            underWay.remove(key);
            if (failure == null) {
                keep(key, new Kept<>(value, heapBytes.applyAsLong(value)));
                result.complete(value);
            } else {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }

    private void keep(K key, Kept<V> result) {
        kept.put(key, result);
        keptBytes += result.bytes();
        while (keptBytes > maxBytes) {
            keptBytes -= kept.pollFirstEntry().getValue().bytes();
        }
    }

    long keptBytes() {
        return keptBytes;
    }
}
