package quire.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import quire.kafka.cluster.PartitionRef;

class RefusedBatchesTest {
    private static final PartitionRef ORDERS = PartitionRef.named("shop.orders", 0);

    private long nowNanos;
    private final Queue<Runnable> sweeps = new ArrayDeque<>();
    private final RefusedBatches refused = new RefusedBatches(() -> nowNanos, sweeps::add);

    @Test
    void aProducerThatFallsSilentLeavesNothingBehind() {
        refused.remember(ORDERS, batch(7, 0));

        pass(RefusedBatches.MEMORY_MILLIS + 1);
        sweeps.remove().run();

        assertThat(refused.size()).isZero();
        assertThat(sweeps).isEmpty();
    }

    @Test
    void aRecentRefusalStaysInForceButKeepsNoOldOnes() {
        for (int producer = 100; producer < 200; producer++) {
            refused.remember(ORDERS, batch(producer, 0));
        }
        pass(RefusedBatches.MEMORY_MILLIS);
        refused.remember(ORDERS, batch(7, 0));

        pass(1);
        sweeps.remove().run();

        assertThat(refused.size()).isOne();
        assertThat(refused.wouldOvertake(ORDERS, batch(7, 1))).isTrue();
        assertThat(sweeps).hasSize(1);
    }

    @Test
    void aNameThatIsTooLongForATopicIsNotKept() {
        refused.remember(PartitionRef.named("x".repeat(30_000), 0), batch(7, 0));

        assertThat(refused.size()).isZero();
    }

    private void pass(long millis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    }

    private static byte[] batch(long producerId, int sequence) {
        return Utils.toArray(MemoryRecords.withIdempotentRecords(
                        Compression.NONE, producerId, (short) 0, sequence, new SimpleRecord(new byte[1]))
                .buffer());
    }
}
