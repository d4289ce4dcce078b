package quire.buffers;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScratchBuffersTest {
    private final UnpooledByteBufAllocator pool = new UnpooledByteBufAllocator(true);

    private static void asALoop(Runnable work) {
        FastThreadLocalThread.runWithFastThreadLocal(work);
    }

    private long pooledBytes() {
        return pool.metric().usedDirectMemory();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, ScratchBuffers.SMALL_BYTES, ScratchBuffers.SMALL_BYTES + 1, ScratchBuffers.LARGE_BYTES})
    void aBufferIsUsedAgainOnlyOnceEverybodyHasReleasedIt(int bytes) {
        asALoop(() -> {
            ByteBuf first = ScratchBuffers.take(pool, bytes).writeZero(bytes);
            ByteBuf part = first.retainedSlice();
            first.release();

            ByteBuf second = ScratchBuffers.take(pool, bytes);
            assertThat(second).isNotSameAs(first);
            second.release();
            part.release();

            ByteBuf third = ScratchBuffers.take(pool, bytes);
            assertThat(third).isSameAs(first);
            assertThat(third.writerIndex()).isZero();
            assertThat(pooledBytes()).isZero();
            third.release();
        });
    }

    @Test
    void clientsThatKeepThemAllGetBuffersThatFitFromThen() {
        asALoop(() -> {
            List<ByteBuf> kept = new ArrayList<>();
            for (int i = 0; i < ScratchBuffers.LARGE_COUNT + 100; i++) {
                kept.add(ScratchBuffers.take(pool, 5000));
            }

            assertThat(kept.stream().mapToLong(ByteBuf::capacity).sum())
                    .isEqualTo(ScratchBuffers.LARGE_COUNT * ScratchBuffers.LARGE_BYTES + 100 * 5000);
            kept.forEach(ByteBuf::release);
            assertThat(pooledBytes()).isZero();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 32 << 10, ScratchBuffers.LARGE_BYTES + 1})
    void aReadGetsNoMoreRoomThanItAskedFor(int bytes) {
        asALoop(() -> {
            ByteBuf buffer = ScratchBuffers.takeForRead(pool, bytes);

            assertThat(buffer.readableBytes()).isZero();
            assertThat(buffer.writableBytes()).isEqualTo(bytes);
            buffer.release();
        });
    }

    @Test
    void oneThatOutlastsItsLoopIsFreedByItsHolder() {
        List<ByteBuf> kept = new ArrayList<>();
        asALoop(() -> kept.add(ScratchBuffers.take(pool, 1).writeByte(7)));

        assertThat(kept.getFirst().readByte()).isEqualTo((byte) 7);
        assertThat(kept.getFirst().release()).isTrue();
    }

    @Test
    void aThreadThatWouldNeverFreeThemKeepsNone() {
        assertThat(ScratchBuffers.take(pool, 1).release()).isTrue();
    }
}
