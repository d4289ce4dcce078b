package quire.sqs;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsResult;
import quire.kafka.KafkaConfig;

/** The one message is more than the sockets hold, and than its tenant's share of the memory for replies. */
class SlowReceiversTest extends SqsFrontEndAlone {
    private static final int BODY_BYTES = 16 << 20;

    private final SqsAnswer.Delivery delivery = new SqsAnswer.Delivery(0, 1, 0, contentOfOneMessage(BODY_BYTES));

    SlowReceiversTest() throws IOException {
        super(new KafkaConfig.Limits(BODY_BYTES, Duration.ofMinutes(10), Duration.ofSeconds(30)));
        desk.onReceive = (_, _) -> CompletableFuture.completedFuture(
                new SqsAnswer(SqsResult.OK, List.of(delivery), List.of(), new SqsAnswer.Counts(0, 0, 0)));
    }

    private Socket askForTheMessage() throws IOException {
        var socket = new Socket();
        socket.setReceiveBufferSize(64 << 10);
        socket.connect(new InetSocketAddress("127.0.0.1", port()));
        socket.getOutputStream().write("""
                POST /default/q HTTP/1.1\r
                Host: localhost\r
                Connection: close\r
                Content-Type: application/x-www-form-urlencoded\r
                Content-Length: 21\r
                \r
                Action=ReceiveMessage""".getBytes(US_ASCII));
        return socket;
    }

    @Test
    void aSteadyReaderGetsItsWholeReplyThoughItsOwnTenantsMemoryIsFull() throws Exception {
        long readBytes = 0;
        try (Socket socket = askForTheMessage()) {
            for (int count; (count = socket.getInputStream().readNBytes(200_000).length) > 0; readBytes += count) {
                Thread.sleep(100);
            }
        }

        assertThat(readBytes).isGreaterThan(BODY_BYTES);
        assertThat(desk.givenBack).isEmpty();
    }

    @Test
    void aMessageWhoseReplyIsCutShortIsGivenBack() throws Exception {
        try (Socket socket = askForTheMessage()) {
            assertThat(socket.getInputStream().readNBytes(12))
                    .asString(US_ASCII)
                    .isEqualTo("HTTP/1.1 200");
        }

        for (int looks = 0; looks < 600 && desk.givenBack.isEmpty(); looks++) {
            Thread.sleep(50);
        }
        assertThat(desk.givenBack.size()).isOne();
    }
}
