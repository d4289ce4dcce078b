package quire.feature.queues.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.QueueRow;
import quire.feature.queues.state.Range;
import quire.model.OffsetGaps;

class DeliveriesTest {
    @Test
    void thousandsThatKeepFailingTakeTurnsWithNewMessages() {
        Deliveries queue = queueWith(new Range(0, 5000, Fate.AVAILABLE, 9, 0));

        assertThat(Stream.generate(() -> lend(queue, 10)).limit(4).flatMap(List::stream))
                .containsExactly(
                        new Lease.Delivery(5000, 5010, 1),
                        new Lease.Delivery(0, 1, 10),
                        new Lease.Delivery(5010, 5020, 1),
                        new Lease.Delivery(1, 2, 10));
    }

    @Test
    void thousandsThatAwaitTheirLettersKeepNoNewMessageOut() {
        assertThat(lend(queueWith(new Range(0, 5000, Fate.REJECTED, 1, 0)), 10))
                .containsExactly(new Lease.Delivery(5000, 5010, 1));
    }

    @Test
    void fifthDeliveryBacksOffByAnUnevenTimeEvenAfterADisconnect() {
        Deliveries queue = queueWith(new Range(0, 3, Fate.AVAILABLE, 3, 0));
        lend(queue, 3);

        queue.releaseAllOf(this, false, 1000);

        assertThat(queue.takeUpdate(1).changes())
                .map(Range::dueMillis)
                .isNotEmpty()
                .allMatch(due -> due > 9000 && due <= 13_000);
    }

    @Test
    void renewalLastsAsLongAsTheSettingNowSays() {
        Deliveries queue = queueWith(new Range(0, 1, Fate.AVAILABLE, 0, 0));
        lend(queue, 1);
        queue.configure(QueueSettings.of(Map.of(QueueSettings.LOCK_MS, "600000")));

        queue.acknowledge(this, List.of(new Acknowledgement(0, 1, Acknowledgement.Type.RENEW)), 1000);

        assertThat(queue.advanceTo(600_999)).isZero();
        assertThat(queue.advanceTo(601_000)).isOne();
    }

    private static Deliveries queueWith(Range unfinished) {
        return new Deliveries(
                QueueRow.started("g", 1, unfinished.to(), List.of(unfinished)), QueueSettings.DEFAULTS, 0);
    }

    private List<Lease.Delivery> lend(Deliveries queue, int most) {
        var lease = new Lease(this, queue.settings().lockMillis(), () -> 0, true);
        queue.lock(lease, most, true, queue.room(), new Window(0, Long.MAX_VALUE), OffsetGaps.NONE);
        assertThat(lease.trySend()).isTrue();
        return lease.deliveries();
    }
}
