package quire.kafka.net.share;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {
    private static final int POOL_BYTES = 1 << 20;
    private static final int MARGIN_BYTES = 128 << 10;

    private final MemoryPool pool = new MemoryPool(POOL_BYTES, Runnable::run, new HugeRequests());

    private RequestMemory.Reservation requestOf(String tenant) {
        return new RequestMemory(pool, tenant).reservation(() -> {});
    }

    @Test
    void aQuietTenantsSmallQuestionsGetInOneAtATimeWhileACrowdHasThePoolAndItsOverdrafts() {
        for (int i = 0; i < 100; i++) {
            var _ = requestOf("crowd" + i).tryGrowTo(i < 20 ? 48 << 10 : POOL_BYTES);
        }
        var quiet = new RequestMemory(pool, "quiet");
        var isCalled = new AtomicBoolean();
        RequestMemory.Reservation first = quiet.reservation(() -> {});
        RequestMemory.Reservation second = quiet.reservation(() -> isCalled.set(true));

        assertThat(first.tryGrowTo(1000 + MARGIN_BYTES, MARGIN_BYTES)).isTrue();
        assertThat(second.tryGrowTo(1000 + MARGIN_BYTES, MARGIN_BYTES)).isFalse();
        first.release();
        assertThat(isCalled).isTrue();
    }

    @Test
    void anOverdraftThatGivesSomeBackLetsNoOtherIn() {
        for (RequestMemory.Reservation large : List.of(requestOf("a"), requestOf("b"))) {
            assertThat(large.tryGrowTo(2L * POOL_BYTES)).isTrue();
            large.releaseBeyond(POOL_BYTES);
        }

        assertThat(requestOf("c").tryGrowTo(2L * POOL_BYTES)).isFalse();
    }
}
