package quire.feature.tiering.bucket;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import quire.spi.Bucket;
import quire.spi.Buffers;
import quire.spi.ByteRanges;

/** Downloads into pooled buffers, which all go back together. Any thread may call it. */
public final class Loan implements ByteRanges {
    private final Bucket bucket;
    private final Buffers pool;
    private final List<ByteBuffer> lent = new ArrayList<>();
    private boolean isEnded;

    public Loan(Bucket bucket, Buffers pool) {
        this.bucket = bucket;
        this.pool = pool;
    }

    @Override
    public CompletableFuture<ByteBuffer> get(String key, long position, int length) {
        return bucket.get(key, position, length, pool).thenApply(this::lend);
    }

    private synchronized ByteBuffer lend(ByteBuffer bytes) {
        if (isEnded) {
            pool.giveBack(bytes);
            throw new CancellationException("nobody waits for this download any more");
        }
        lent.add(bytes);
        return bytes;
    }

    /** Nothing may read what has come from now on. Downloads that are still under way fail. */
    public synchronized void end() {
        isEnded = true;
        lent.forEach(pool::giveBack);
        lent.clear();
    }
}
