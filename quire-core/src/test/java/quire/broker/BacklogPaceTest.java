package quire.broker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogPaceTest {
    private static final int READ_BYTES = 1 << 20;

    private final BacklogPace pace = new BacklogPace();
    private BacklogPace.Acknowledged total = new BacklogPace.Acknowledged(0, 0, 0);

    private void acknowledge(long batches, long bytes, long microsEach) {
        total = new BacklogPace.Acknowledged(
                total.batches() + batches, total.bytes() + bytes, total.micros() + batches * microsEach);
        pace.tick(total);
    }

    /** Returns how many reads the tick had room for. */
    private int readAllThatIsAllowed(int millisEach) {
        int reads = 0;
        for (; pace.mayStart(); reads++) {
            pace.started(READ_BYTES);
            pace.finished(millisEach * 1_000_000L);
        }
        return reads;
    }

    private void calmTraffic() {
        for (int tick = 0; tick < 20; tick++) {
            acknowledge(100, 1000, 2000);
        }
    }

    @Test
    void aCrowdOfReadersStartsSlowlyAndGetsAllTheThreadsIfProducersDoNotNotice() {
        calmTraffic();
        int reads = readAllThatIsAllowed(1);
        assertThat(reads).isLessThan(20);

        for (int tick = 0; tick < 40; tick++) {
            acknowledge(100, 1000, 2000);
            reads = readAllThatIsAllowed(1);
        }

        assertThat(reads).isEqualTo(400);
    }

    @Test
    void readersGiveWayBeforeAcknowledgementsTakeTwiceAsLong() {
        calmTraffic();
        for (int tick = 0; tick < 600; tick++) {
            long ackMicros = 2000 + 20L * readAllThatIsAllowed(1);
            assertThat(ackMicros).isLessThan(4000);
            acknowledge(100, 1000, ackMicros);
        }
    }

    @Test
    void aConsumerOnASlowDiskStillGainsOnItsProducer() {
        calmTraffic();
        acknowledge(100, 10 * READ_BYTES, 50_000);

        assertThat(readAllThatIsAllowed(5)).isGreaterThan(10);
    }
}
