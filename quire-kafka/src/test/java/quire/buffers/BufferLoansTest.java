package quire.buffers;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.model.entry.BatchBytes;

class BufferLoansTest {
    private static final int LIMIT = 4 << 20;
    private static final int BATCH_BYTES = 5000;

    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final BufferLoans loans = new BufferLoans(LIMIT, timers::add);
    private final Random random = new Random(1);

    /** Two batches that have come in one buffer, which its reader has since let go. */
    private final class Arrival {
        final byte[] sent = new byte[BATCH_BYTES];
        final ByteBuf buffer;
        final List<BatchBytes> batches;

        Arrival(int capacity) {
            random.nextBytes(sent);
            buffer = Unpooled.buffer(capacity).writeBytes(sent);
            batches = Stream.generate(() -> BatchBytes.from(buffer.nioBuffer(), loans.ownerOf(buffer)))
                    .limit(2)
                    .toList();
            buffer.release();
        }

        boolean isHeld() {
            return buffer.refCnt() > 0;
        }

        void moveOn(int batch) {
            Objects.requireNonNull(batches.get(batch).body()).moveTo((_, _, _) -> false, 0, _ -> {});
        }

        void assertOnTheHeap() {
            assertThat(isHeld()).isFalse();
            assertThat(batches).allSatisfy(batch -> {
                assertThat(Objects.requireNonNull(batch.body()).isBorrowing()).isFalse();
                assertThat(batch.array()).isEqualTo(sent);
            });
        }
    }

    @Test
    void aBufferIsHeldUntilItsLastBatchHasLeft() {
        var arrival = new Arrival(BATCH_BYTES);

        arrival.moveOn(0);
        loans.collect();
        assertThat(arrival.isHeld()).isTrue();
        arrival.moveOn(1);
        loans.collect();
        assertThat(arrival.isHeld()).isFalse();
    }

    @Test
    void wholeBuffersCountTowardsTheLimitAndTheOldestGoFirst() {
        List<Arrival> arrivals =
                Stream.generate(() -> new Arrival(LIMIT / 4)).limit(6).toList();

        assertThat(arrivals).map(Arrival::isHeld).containsExactly(false, false, true, true, true, true);
        arrivals.getFirst().assertOnTheHeap();
        assertThat(new Arrival(LIMIT + 1).isHeld()).isFalse();
        assertThat(new Arrival(LIMIT).isHeld()).isTrue();
        arrivals.forEach(Arrival::assertOnTheHeap);
    }

    @Test
    void aBatchThatNobodyTakesIsSentToTheHeapAndThenNoTimerIsLeft() {
        var arrival = new Arrival(BATCH_BYTES);

        timers.remove().run();
        assertThat(arrival.isHeld()).isTrue();
        timers.remove().run();
        arrival.assertOnTheHeap();
        assertThat(timers).isEmpty();
    }

    @Test
    void aSmallBatchIsCopied() {
        ByteBuf buffer = Unpooled.buffer().writeZero(1100);

        assertThat(BatchBytes.from(buffer.nioBuffer(), loans.ownerOf(buffer)).body())
                .isNull();
        assertThat(buffer.refCnt()).isOne();
    }
}
