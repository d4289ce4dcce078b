package quire.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.bucket.S3BucketTest.assertFails;
import static quire.bucket.S3BucketTest.reply;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.security.TlsLibrary;
import quire.spi.BucketException.Reason;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

class CheckedPutsTest {
    private static final String CRC_HEADER = "x-amz-checksum-crc32c";

    /** The published check values of "123456789". */
    private static final String CRC = "4waSgw==";

    private static final String MD5 = "JfnnlDI7RTiF9RgfG2JNCw==";

    enum Store {
        CHECKS,
        ECHOES_WITHOUT_CHECKING,
        IGNORES,
        REFUSES_THE_HEADER,
        DOWN
    }

    private final List<String> accepted = new CopyOnWriteArrayList<>();
    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::answer);
    private final S3Bucket bucket = new S3Bucket(
            new BucketAddress(
                    URI.create("http://127.0.0.1:" + server.getAddress().getPort()), "us-east-1", "quire", ""),
            StaticCredentialsProvider.create(AwsBasicCredentials.create("local", "any")),
            Duration.ofSeconds(60),
            TlsLibrary.BORINGSSL);
    private volatile Store store = Store.CHECKS;

    CheckedPutsTest() throws IOException {
        server.start();
    }

    @AfterEach
    void stop() {
        bucket.close();
        server.stop(0);
    }

    private void answer(HttpExchange exchange) throws IOException {
        String crc = exchange.getRequestHeaders().getFirst(CRC_HEADER);
        if (store == Store.DOWN) {
            reply(exchange, 503, "");
        } else if (crc != null && (store == Store.REFUSES_THE_HEADER || (store == Store.CHECKS && !crc.equals(CRC)))) {
            reply(exchange, 400, "<Error><Code>BadDigest</Code></Error>");
        } else {
            if (crc != null && store != Store.IGNORES) {
                exchange.getResponseHeaders().add(CRC_HEADER, crc);
            }
            accepted.add(crc != null ? crc : exchange.getRequestHeaders().getFirst("Content-MD5"));
            reply(exchange, 200, "");
        }
    }

    private CompletableFuture<Void> put() {
        accepted.clear();
        return bucket.put(
                "key",
                List.of(StandardCharsets.US_ASCII.encode("1234"), ByteBuffer.wrap(new byte[] {53, 54, 55, 56, 57})));
    }

    @Test
    void anOutageAtTheStartDoesNotDecideAgainstCrc() {
        store = Store.DOWN;
        assertFails(put(), Reason.UNAVAILABLE, "HTTP 503");
        store = Store.CHECKS;

        put().join();

        assertThat(accepted).containsExactly(CRC);
    }

    @ParameterizedTest
    @EnumSource(names = {"ECHOES_WITHOUT_CHECKING", "IGNORES", "REFUSES_THE_HEADER"})
    void aStoreThatFailsTheTrialGetsMd5(Store kind) {
        store = kind;

        put().join();
        assertThat(accepted).endsWith(MD5);

        put().join();
        assertThat(accepted).containsExactly(MD5);
    }

    @Test
    void aStoreThatStopsConfirmingGetsMd5UntilItPassesAnotherTrial() {
        put().join();
        store = Store.IGNORES;
        put().join();
        assertThat(accepted).containsExactly(CRC, MD5);

        store = Store.CHECKS;
        for (int i = 0; i < 65; i++) {
            put().join();
        }

        assertThat(accepted).containsExactly(CRC);
    }
}
