package quire.feature.tiering.bucket;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import quire.spi.Bucket;
import quire.spi.BucketException;

/**
 * The keys that the bucket wouldn't delete, though it answered. They hold up no other deletion, and are reported and tried again until
 * they are gone. Those that a restart forgets, or that don't fit, are found again by a listing, or among the {@link HiddenKeys}. Any thread may call it.
 */
final class RefusedDeletions {
    /** With the server's reasons. The first is tried next. */
    private final SequencedMap<String, String> keys = new LinkedHashMap<>();

    CompletableFuture<Void> delete(Bucket bucket, List<String> doomed) {
        return bucket.delete(doomed).thenRun(() -> note(doomed, List.of(), "")).exceptionallyCompose(failure -> {
            if (Failures.cause(failure) instanceof BucketException refusal
                    && !refusal.refusedKeys().isEmpty()) {
                note(doomed, refusal.refusedKeys(), Failures.describe(refusal));
                return completedFuture(null);
            }
            return failedFuture(failure);
        });
    }

    private synchronized void note(List<String> tried, List<String> refused, String why) {
        tried.forEach(keys::remove);
        refused.stream().limit(Bucket.MAX_KEYS - keys.size()).forEach(key -> keys.put(key, why));
    }

    /**
     * Tries one key, and the rest of its folder if that one goes: each deletion that fails may add a delete marker, and a request takes
     * the keys of one cluster. The bucket's own service reports a failure.
     */
    synchronized void retrySome(Bucket bucket) {
        if (!keys.isEmpty()) {
            String first = keys.firstEntry().getKey();
            var _ = delete(bucket, List.of(first)).thenRun(() -> retryBeside(bucket, first));
        }
    }

    private synchronized void retryBeside(Bucket bucket, String tried) {
        String folder = tried.substring(0, tried.indexOf('/') + 1);
        List<String> others =
                keys.keySet().stream().filter(key -> key.startsWith(folder)).toList();
        if (!keys.containsKey(tried) && !others.isEmpty()) {
            var _ = delete(bucket, others);
        }
    }

    synchronized Optional<String> warning() {
        return keys.values().stream()
                .findFirst()
                .map(why -> "can't erase %d objects from the bucket: %s".formatted(keys.size(), why));
    }
}
