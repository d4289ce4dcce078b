package quire.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import quire.model.codec.Lender;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchGoneException;

class CachedBodiesTest {
    private static final int CAPACITY = 16 << 10;
    private static final Lender FOR_EVER = new Lender() {
        @Override
        public boolean lends(int bytes) {
            return true;
        }

        @Override
        public void lendTo(Borrower borrower) {}
    };

    private final LogCache cache = new LogCache(CAPACITY, 0);
    private final Random random = new Random(1);

    private record Appended(BatchBytes batch, byte[] original) {}

    @Test
    void anAppendedBatchNoLongerNeedsTheBufferThatItCameIn() {
        Appended one = append(3000);

        assertThat(Objects.requireNonNull(one.batch.body()).isBorrowing()).isFalse();
        assertThat(one.batch.array()).isEqualTo(one.original);
    }

    @Test
    void aBatchOutlastsTheCacheUnlessItIsReleased() {
        Appended uncommitted = append(3000);
        Appended committed = append(3000);
        committed.batch.release();
        Appended largerThanTheCache = append(3 * CAPACITY);

        goRound();

        assertThat(uncommitted.batch.array()).isEqualTo(uncommitted.original);
        assertThat(largerThanTheCache.batch.array()).isEqualTo(largerThanTheCache.original);
        assertThatThrownBy(committed.batch::array).isInstanceOf(BatchGoneException.class);
    }

    /** Its second copy pushes out its first. */
    @Test
    void aBatchCanBeAppendedAgain() {
        Appended one = append(CAPACITY * 3 / 4);
        long address = cache.endAddress();
        cache.append(one.batch, address);
        ByteBuffer again = ByteBuffer.allocate(one.original.length);

        assertThat(cache.copy(address, again.capacity(), again)).isTrue();
        assertThat(again.array()).isEqualTo(one.original);
        goRound();
        assertThat(one.batch.array()).isEqualTo(one.original);
    }

    @Test
    void anotherThreadReadsTheSameBytesWhileTheyMove() {
        var latest = new AtomicReference<>(append(CAPACITY / 2));
        var writer = CompletableFuture.runAsync(
                () -> {
                    for (int i = 0; i < 50_000; i++) {
                        latest.set(append(CAPACITY / 2));
                        goRound();
                    }
                },
                task -> Thread.ofPlatform().start(task));

        do {
            Appended one = Objects.requireNonNull(latest.get());
            assertThat(Arrays.mismatch(one.batch.array(), one.original)).isNegative();
        } while (!writer.isDone());
        writer.join();
    }

    private Appended append(int length) {
        byte[] original = new byte[length];
        random.nextBytes(original);
        byte[] buffer = original.clone();
        BatchBytes batch = BatchBytes.from(ByteBuffer.wrap(buffer), FOR_EVER);
        cache.append(batch, cache.endAddress());
        Arrays.fill(buffer, (byte) 0);
        return new Appended(batch, original);
    }

    private void goRound() {
        for (int i = 0; i < 4; i++) {
            cache.append(ByteBuffer.allocate(CAPACITY / 2), cache.endAddress());
        }
    }
}
