package quire.kafka.api.queue;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import quire.feature.queues.Claim;
import quire.feature.queues.delivery.Deliveries;
import quire.feature.queues.delivery.Lease;
import quire.feature.queues.delivery.QueueSettings;
import quire.feature.queues.delivery.Window;
import quire.feature.queues.state.QueueRow;
import quire.kafka.InMemoryBroker;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionRef;
import quire.model.OffsetGaps;
import quire.model.entry.Aborts;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

class LoanRecordsTest {
    @Test
    void aReplyEndsWhereACleaningHasCutABatch() {
        try (var broker = new InMemoryBroker(9092)) {
            LoanRecords loan = lendThreeMessages(broker);
            loan.take(0, firstMessages(2), Aborts.NONE);
            ByteBuf uncleaned = firstMessages(3);

            loan.cutToVisible(uncleaned);

            assertThat(uncleaned.readableBytes()).isZero();
            loan.release();
        }
    }

    /** Or a worker that takes one job at a time would pay for the whole batch each time. */
    @Test
    void aWorkerPaysForItsOwnMessagesOfABatchOfTheUsualSize() {
        try (var broker = new InMemoryBroker(9092)) {
            LoanRecords loan = lendThreeMessages(broker);
            var records =
                    Collections.nCopies(15, new SimpleRecord(new byte[1000])).toArray(SimpleRecord[]::new);

            loan.take(
                    0,
                    Unpooled.wrappedBuffer(
                            MemoryRecords.withRecords(Compression.NONE, records).buffer()),
                    Aborts.NONE);

            assertThat(loan.costBytes()).isBetween(3000L, 3200L);
            loan.release();
        }
    }

    private static LoanRecords lendThreeMessages(InMemoryBroker broker) {
        Topic topic = broker.createTopic("acme.jobs", 1);
        Route route = broker.cluster().catalog().routeOf(topic, 0);
        var lease = new Lease("worker", 1000, () -> 0, true);
        new Deliveries(QueueRow.started("acme.g", 1, 0, List.of()), QueueSettings.DEFAULTS, 0)
                .lock(lease, 3, true, 3, new Window(0, 3), OffsetGaps.NONE);
        return new LoanRecords(
                PartitionRef.named(topic.name(), 0),
                new Location.Here(topic, 0, route, requireNonNull(broker.led(route.journal()))),
                new Claim.Loan(route, 1, lease, 100, false));
    }

    private static ByteBuf firstMessages(int count) {
        var records = Collections.nCopies(count, new SimpleRecord(new byte[1])).toArray(SimpleRecord[]::new);
        return Unpooled.wrappedBuffer(
                MemoryRecords.withRecords(Compression.NONE, records).buffer());
    }
}
