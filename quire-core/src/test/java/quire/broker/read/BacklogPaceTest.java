package quire.broker.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import quire.model.Ticks;

class BacklogPaceTest {
    private static final long MILLI = 1_000_000;
    private static final long NO_PRODUCERS = -1;

    private final BacklogPace pace = new BacklogPace(0);
    private long now;
    private int running;
    private int mostReadsInARow;

    /** A tick in which reads of a millisecond are always waiting. Returns how many it had room for. */
    private int busyTick(IntToLongFunction slowestAckGivenReads) {
        int reads = 0;
        int inARow = 0;
        for (int millisecond = 0; millisecond < Ticks.MILLIS; millisecond++) {
            now += MILLI;
            for (; running > 0; running--) {
                pace.finished(MILLI, now);
            }
            for (; pace.mayStart(now); running++) {
                pace.started();
            }
            reads += running;
            inARow = running == 0 ? 0 : inARow + 1;
            mostReadsInARow = Math.max(mostReadsInARow, inARow);
        }
        pace.tick(slowestAckGivenReads.applyAsLong(reads), true);
        return reads;
    }

    /** Returns the reads of the last. */
    private int busyTicks(int count, IntToLongFunction slowestAckGivenReads) {
        for (int tick = 1; tick < count; tick++) {
            busyTick(slowestAckGivenReads);
        }
        return busyTick(slowestAckGivenReads);
    }

    private void calmTraffic() {
        for (int tick = 0; tick < 50; tick++) {
            now += Ticks.MILLIS * MILLI;
            pace.tick((tick % 10 == 0 ? 200 : 10) * MILLI, false);
        }
    }

    @Test
    void aCrowdOfReadersStartsSlowlyAndGetsAllTheThreadsIfProducersDoNotNotice() {
        calmTraffic();

        assertThat(busyTick(_ -> 10 * MILLI)).isLessThan(20);
        assertThat(mostReadsInARow).isLessThan(5);

        assertThat(busyTicks(40, _ -> 10 * MILLI)).isEqualTo(400);
    }

    @Test
    void withNoProducersThereIsSoonNoLimit() {
        assertThat(busyTicks(8, _ -> NO_PRODUCERS)).isEqualTo(400);
    }

    @Test
    void readersGiveWayLongBeforeAcknowledgementsTakeTwiceAsLongHoweverLongTheyGoOn() {
        calmTraffic();
        IntToLongFunction slowedByReads = reads -> 10 * MILLI + reads * MILLI / 5;

        for (int tick = 0; tick < 3000; tick++) {
            assertThat(slowedByReads.applyAsLong(busyTick(slowedByReads))).isLessThan(15 * MILLI);
        }
    }

    @Test
    void readersAreNotBlamedForGoodWhenSomethingElseHasSlowedTheProducers() {
        calmTraffic();
        assertThat(busyTicks(20, _ -> 50 * MILLI)).isLessThan(10);

        assertThat(busyTicks(200, _ -> 50 * MILLI)).isEqualTo(400);
    }
}
