package quire.feature.tiering.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BufferPoolTest {
    private final BufferPool pool = new BufferPool(16 << 10);

    @Test
    void aBufferIsOffTheHeapAndServesAnyRequestOfItsSizeClassAgain() {
        ByteBuffer first = pool.take(3000);
        assertThat(first.isDirect()).isTrue();
        assertThat(pool.take(3000)).isNotSameAs(first);

        pool.giveBack(first.position(7));

        assertThat(pool.take(4096)).isSameAs(first);
        assertThat(first.position()).isZero();
        assertThat(first.limit()).isEqualTo(4096);
    }

    @Test
    void beyondItsLimitItLendsFromTheHeapAndKeepsNoneOfThat() {
        ByteBuffer all = pool.take(16 << 10);
        ByteBuffer more = pool.take(1024);
        assertThat(more.isDirect()).isFalse();

        pool.giveBack(more);
        pool.giveBack(all);

        assertThat(pool.takenBytes()).isZero();
        assertThat(pool.take(1024).isDirect()).isTrue();
    }

    @Test
    void idleBuffersOfOneSizeMakeRoomForThoseOfAnother() {
        for (int size = 256; size <= 16 << 10; size *= 2) {
            int bytes = size;
            List<ByteBuffer> all = Stream.generate(() -> pool.take(bytes))
                    .limit((16 << 10) / size)
                    .toList();
            assertThat(pool.directBytes()).isEqualTo(16 << 10);
            assertThat(all).allMatch(ByteBuffer::isDirect);
            all.forEach(pool::giveBack);
        }
        assertThat(pool.takenBytes()).isZero();
    }

    @Test
    void aBufferThatIsGivenBackTwiceIsNotLentTwice() {
        ByteBuffer buffer = pool.take(1024);
        pool.giveBack(buffer);

        assertThatThrownBy(() -> pool.giveBack(buffer)).isInstanceOf(IllegalStateException.class);
        assertThat(pool.take(1024)).isNotSameAs(pool.take(1024));
    }
}
