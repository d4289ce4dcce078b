package quire.simulator;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import quire.spi.Bucket;
import quire.spi.Buffers;

/** One process's way to the bucket. What it has sent takes effect even if it ends, but answers wait for its thread. */
record BucketLink(Bucket bucket, Lane answers, LongSupplier nodeAheadMillis) implements Bucket {
    @Override
    public long clockAheadMillis() {
        return -nodeAheadMillis.getAsLong();
    }

    @Override
    public CompletableFuture<Void> put(String key, List<ByteBuffer> parts) {
        return deliver(bucket.put(key, parts));
    }

    @Override
    public CompletableFuture<ByteBuffer> get(String key, long position, int length, Buffers buffers) {
        return deliver(bucket.get(key, position, length, buffers));
    }

    @Override
    public CompletableFuture<List<Listed>> list(String startingWith, String after) {
        return deliver(bucket.list(startingWith, after));
    }

    @Override
    public CompletableFuture<HiddenPage> listHidden(String startingWith, String after) {
        return deliver(bucket.listHidden(startingWith, after));
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return deliver(bucket.delete(keys));
    }

    @Override
    public Bucket under(String prefix) {
        return new BucketLink(bucket.under(prefix), answers, nodeAheadMillis);
    }

    private <T> CompletableFuture<T> deliver(CompletableFuture<T> answer) {
        return answer.whenCompleteAsync((_, _) -> {}, answers);
    }
}
