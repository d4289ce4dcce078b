package quire.kafka.net;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import quire.pacing.TcpInfo;

class ReplyQueueWatchTest {
    private final ReplySamples first = new ReplySamples(System::nanoTime);
    private final ReplySamples second = new ReplySamples(System::nanoTime);
    private final ReplyQueueWatch watch = new ReplyQueueWatch(List.of(first, second), System.nanoTime());
    private final long startNanos = System.nanoTime();

    @Test
    void aQueueThatMostBytesMeetIsReportedThoughTheyAreSpreadOverLoopsAndSmallReplies() {
        for (int reply = 0; reply < 1500; reply++) {
            send(first, 1000, 40_000, 1000);
            send(second, 1000, 40_000, 1000);
        }

        assertThat(seesQueueAfterMinutes(0)).isTrue();
    }

    @Test
    void oneClientBehindAThinLinkIsNoSignOfAFullNode() {
        send(first, 2 << 20, 100, 1000);
        send(second, 512 << 10, 900_000, 1000);

        assertThat(seesQueueAfterMinutes(0)).isFalse();
    }

    @Test
    void aQueueIsNotPutDownToClientsThatAreSentLittle() {
        send(first, 1 << 20, 40_000, 1000);

        assertThat(seesQueueAfterMinutes(0)).isFalse();
    }

    @Test
    void aClientThatWasLateToAcknowledgeWhatItNowHasIsNoSignOfAQueue() {
        send(first, 4 << 20, 12_000, 0);

        assertThat(seesQueueAfterMinutes(0)).isFalse();
    }

    @Test
    void aReplyCountsForAsLongAsItIsOnItsWay() {
        send(first, 50 << 20, 40_000, 1 << 20);
        assertThat(seesQueueAfterMinutes(60)).isTrue();

        send(first, 50 << 20, 40_000, 1000);
        assertThat(seesQueueAfterMinutes(61)).isFalse();
    }

    private static void send(ReplySamples loop, int bytes, long queueMicros, long undeliveredBytes) {
        loop.onSending(() -> Optional.of(new TcpInfo(0, undeliveredBytes, queueMicros)), bytes);
    }

    private boolean seesQueueAfterMinutes(int minutes) {
        return watch.hasLatelySeenQueue(startNanos + MINUTES.toNanos(minutes));
    }
}
