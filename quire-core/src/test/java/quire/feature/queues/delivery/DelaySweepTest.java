package quire.feature.queues.delivery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quire.feature.queues.state.QueueRow;
import quire.feature.queues.state.Stretch;
import quire.model.OffsetGaps;

class DelaySweepTest {
    private static final int MESSAGES = 20_000;
    private static final int PER_READ = 50;
    private static final QueueSettings DELAYING = QueueSettings.of(Map.of(QueueSettings.DELAYS, "true"));

    private final Deliveries queue = new Deliveries(QueueRow.started("g", 1, 0, List.of()), DELAYING, 0);
    private final DelaySweep sweep = new DelaySweep(queue);
    private final Random random = new Random(1);
    private final long[] deliveredMillis = new long[MESSAGES];
    private long messagesRead;

    @Test
    void scatteredDelaysAreEachDeliveredOnceAndOnTimeInBoundedMemory() {
        deliverAll(random.longs(MESSAGES, 1, 120_000).toArray());
    }

    @Test
    void equalDelaysReadEachMessageOnlyAFewTimes() {
        deliverAll(LongStream.range(0, MESSAGES).map(i -> 20_000 + 5 * i).toArray());

        assertThat(messagesRead).isLessThan(4L * MESSAGES);
    }

    @Test
    void readThatShowsNothingAdmitsNothingTwice() {
        take(new Window(0, 2), 0, 0, 5000);
        acceptAllAt(1);

        take(new Window(0, 2), 5000);

        assertThat(queue.delays().stretches()).containsExactly(new Stretch(1, 2, 5000, 1));
    }

    @Test
    void stretchThatCannotBeReadHoldsUpNoOtherMessage() {
        take(new Window(0, 1), 0, 5000);

        take(new Window(1, 2), 60_000, 60_000);
        acceptAllAt(60_000);
        assertThat(sweep.nextStep(new Window(1, 2), 60_000, 60_000)).isNull();
        take(new Window(0, 2), 70_000, 5000, 60_000);
        acceptAllAt(70_000);

        assertThat(deliveredMillis).startsWith(70_000, 60_000);
    }

    @Test
    void delaysThatWereOffForAWhileTakeNoRoomOnceTheyAreOnAgain() {
        take(new Window(0, 2), 0, 900_000, 900_000);
        queue.configure(QueueSettings.DEFAULTS);
        take(new Window(0, 2), 0, 900_000);

        queue.configure(DELAYING);
        take(new Window(0, 3), 0, 900_000);

        assertThat(queue.unfinishedCount()).isOne();
        assertThat(queue.delays().count()).isEqualTo(2);
    }

    /** Takes the next step, whose read finds messages with these timestamps. */
    private void take(Window window, long now, long... timestamps) {
        DelaySweep.Step step = requireNonNull(sweep.nextStep(window, now, now));
        var read = new Timestamps();
        for (int i = 0; i < timestamps.length; i++) {
            read.add(step.offset() + i, timestamps[i]);
        }
        sweep.take(step, read, PER_READ, now, now);
    }

    private void deliverAll(long[] timestamps) {
        for (long now = 100; now <= 121_000; now += 100) {
            sweepAt(now, timestamps);
            queue.advanceTo(now);
            acceptAllAt(now);
        }
        for (int offset = 0; offset < MESSAGES; offset++) {
            assertThat(deliveredMillis[offset] - timestamps[offset]).isBetween(0L, 100L);
        }
    }

    private void sweepAt(long now, long[] timestamps) {
        while (sweep.nextStep(new Window(0, MESSAGES), now, now) instanceof DelaySweep.Step step) {
            var read = new Timestamps();
            long first = step.offset() / PER_READ * PER_READ;
            LongStream.range(first, first + PER_READ).forEach(offset -> read.add(offset, timestamps[(int) offset]));
            messagesRead += PER_READ;
            sweep.take(step, read, random.nextInt(10) == 0 ? 1 : PER_READ, now, now);
            assertThat(queue.delays().stretches()).hasSizeLessThanOrEqualTo(DelaySweep.MAX_STRETCHES + 1);
        }
    }

    private void acceptAllAt(long now) {
        var lease = new Lease(this, 1000, () -> now, true);
        queue.lock(lease, MESSAGES, true, MESSAGES, new Window(0, MESSAGES), OffsetGaps.NONE);
        assertThat(lease.trySend()).isTrue();
        for (Lease.Delivery run : lease.deliveries()) {
            for (long offset = run.from(); offset < run.to(); offset++) {
                assertThat(deliveredMillis[(int) offset]).isZero();
                deliveredMillis[(int) offset] = now;
            }
            assertThat(queue.acknowledge(
                            this, List.of(new Acknowledgement(run.from(), run.to(), Acknowledgement.Type.ACCEPT)), now))
                    .isTrue();
        }
    }
}
