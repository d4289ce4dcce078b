package quire.feature.tiering;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quire.feature.tiering.bucket.Failures;
import quire.spi.Bucket;
import quire.spi.BucketException;
import quire.spi.Buffers;

/** The part of a {@link SimulatedBucket} that lies under a prefix. */
record PrefixedBucket(SimulatedBucket store, String prefix) implements Bucket {
    @Override
    public CompletableFuture<Void> put(String key, List<ByteBuffer> parts) {
        return store.put(prefix + key, parts);
    }

    @Override
    public CompletableFuture<ByteBuffer> get(String key, long position, int length, Buffers buffers) {
        return store.get(prefix + key, position, length, buffers);
    }

    @Override
    public CompletableFuture<List<Listed>> list(String startingWith, String after) {
        return store.list(prefix + startingWith, prefix + after)
                .thenApply(page -> page.stream()
                        .map(each -> new Listed(each.key().substring(prefix.length()), each.sizeBytes()))
                        .toList());
    }

    @Override
    public CompletableFuture<HiddenPage> listHidden(String startingWith, String after) {
        return store.listHidden(prefix + startingWith, prefix + after)
                .thenApply(page -> new HiddenPage(
                        withoutPrefix(page.keys()),
                        page.last().isEmpty() ? "" : page.last().substring(prefix.length())));
    }

    private List<String> withoutPrefix(List<String> keys) {
        return keys.stream().map(key -> key.substring(prefix.length())).toList();
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return store.delete(keys.stream().map(key -> prefix + key).toList())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Failures.cause(failure) instanceof BucketException refusal
                                ? new BucketException(
                                        refusal.reason(),
                                        Failures.describe(refusal),
                                        withoutPrefix(refusal.refusedKeys()))
                                : failure));
    }

    @Override
    public Bucket under(String other) {
        return store.under(other);
    }
}
