package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.PRODUCE_BY_NAME;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.outcome;
import static quire.kafka.Requests.produce;
import static quire.kafka.TestServer.await;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import quire.kafka.KafkaConfig.Limits;

class SlowProducerTest {
    private static final int PIECE_BYTES = 5000;

    /** The first request takes 6 s, which is twice what a stalled client is allowed while others wait for its memory. */
    @Test
    void aProducerThatSendsSteadilyKeepsItsTurnThoughOthersWait() throws IOException {
        var limits = new Limits(4 << 20, Duration.ofMinutes(10), Duration.ofSeconds(30));
        try (var node = new SecureServer(limits, List.of());
                RawClient slow = node.connectAs("acme")) {
            node.broker.createTopic("acme.images", 1);
            byte[] frame = slow.frame(produce("acme.images", 0, batch("x".repeat(300_000))), PRODUCE_BY_NAME);
            slow.write(Arrays.copyOf(frame, PIECE_BYTES));
            await("it has memory", () -> node.server.stats().heldRequestBytes() > 300_000);
            List<RawClient> others =
                    Stream.generate(() -> node.connectAs("acme")).limit(30).toList();
            others.forEach(other -> other.write(Arrays.copyOf(frame, 2 * PIECE_BYTES)));
            await("others wait", () -> node.server.stats().pausedConnections() >= 20);

            for (int from = PIECE_BYTES; from < frame.length; from += PIECE_BYTES) {
                slow.write(Arrays.copyOfRange(frame, from, Math.min(from + PIECE_BYTES, frame.length)));
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }

            assertThat(outcome(slow)).isEqualTo(Errors.NONE);
            others.forEach(RawClient::close);
        }
    }
}
