package quire.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import quire.model.codec.Lender;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchGoneException;

class CachedBodiesTest {
    private static final int CAPACITY = 16 << 10;
    private static final int CHUNK_BYTES = CAPACITY / 16;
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

    private record Appended(BatchBytes batch, byte[] original, byte[] buffer) {}

    @Test
    void aFlushFillsWhatTheEngineOnlyReserved() {
        Appended one = reserve(500, 0);
        assertThat(isBorrowing(one)).isTrue();

        assertThat(cache.unflushed(0, 500)).isEqualTo(ByteBuffer.wrap(one.original));
        assertThat(isBorrowing(one)).isFalse();
    }

    @Test
    void aReaderThatComesBeforeTheFlushFillsItToo() {
        reserve(500, 0);
        Appended second = reserve(500, 0);
        ByteBuffer read = ByteBuffer.allocate(500);

        assertThat(cache.copy(500, 500, read)).isTrue();
        assertThat(read.array()).isEqualTo(second.original);
    }

    @Test
    void theEngineFillsForItselfWhileTheDiskIsBehind() {
        reserve(CAPACITY / 2, 0);

        assertThat(isBorrowing(reserve(500, 0))).isFalse();
    }

    @Test
    void aBatchThatIsAppendedAgainBeforeItsFlushFillsBothPlaces() {
        Appended one = reserve(500, 0);
        cache.append(one.batch, 0);

        assertThat(isBorrowing(one)).isFalse();
        assertThat(cache.unflushed(0, 500)).isEqualTo(ByteBuffer.wrap(one.original));
        assertThat(cache.unflushed(500, 1000)).isEqualTo(ByteBuffer.wrap(one.original));
    }

    @Test
    void aLenderMayTakeItsBufferBackWhileTheFlusherAndALinkReadIt() {
        try (var others = Executors.newFixedThreadPool(2)) {
            for (int i = 0; i < 5_000; i++) {
                long address = cache.endAddress();
                Appended one = reserve(CHUNK_BYTES, address);
                var flushed =
                        CompletableFuture.supplyAsync(() -> cache.unflushed(address, address + CHUNK_BYTES), others);
                var sent = CompletableFuture.supplyAsync(one.batch::array, others);
                for (int spins = random.nextInt(2_000); spins > 0; spins--) {
                    Thread.onSpinWait();
                }
                Objects.requireNonNull(one.batch.body()).giveBack();
                Arrays.fill(one.buffer, (byte) 0);

                assertThat(flushed.join()).isEqualTo(ByteBuffer.wrap(one.original));
                assertThat(sent.join()).isEqualTo(one.original);
            }
        }
    }

    @Test
    void aFlushedBatchNoLongerNeedsTheBufferThatItCameIn() {
        Appended one = append(3000);

        assertThat(isBorrowing(one)).isFalse();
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

    private static boolean isBorrowing(Appended one) {
        return Objects.requireNonNull(one.batch.body()).isBorrowing();
    }

    /** And flushes. */
    private Appended append(int length) {
        Appended one = reserve(length, cache.endAddress());
        cache.unflushed(cache.endAddress() - 1, cache.endAddress());
        Arrays.fill(one.buffer, (byte) 0);
        return one;
    }

    private Appended reserve(int length, long flushedAddress) {
        byte[] original = new byte[length];
        random.nextBytes(original);
        byte[] buffer = original.clone();
        BatchBytes batch = BatchBytes.from(ByteBuffer.wrap(buffer), FOR_EVER);
        cache.append(batch, flushedAddress);
        return new Appended(batch, original, buffer);
    }

    private void goRound() {
        for (int i = 0; i < 4; i++) {
            cache.append(ByteBuffer.allocate(CAPACITY / 2), cache.endAddress());
        }
    }
}
