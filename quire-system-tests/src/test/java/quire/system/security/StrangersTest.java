package quire.system.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.security.ClientLogin;
import quire.security.Pem;
import quire.security.TlsLibrary;
import quire.system.Await;
import quire.system.Directories;
import quire.system.SecureCluster;
import quire.system.hostile.BareTls;
import quire.system.hostile.StrangerAttack;
import quire.system.hostile.StrangerFlood;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StrangersTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final byte[] API_VERSIONS = StrangerAttack.request(ApiKeys.API_VERSIONS, 0, "");

    private final Path dir = Directories.temporary("quire-strangers");
    private final SecureCluster cluster = new SecureCluster(dir.resolve("cluster"), LoneNode.setting(library()));
    private final int port = cluster.layout.address(1).port();

    TlsLibrary library() {
        return TlsLibrary.BORINGSSL;
    }

    @AfterAll
    void stop() {
        cluster.close();
        Directories.delete(dir);
    }

    @ParameterizedTest
    @ValueSource(ints = {70, 250})
    void silentStrangersFromManyAddressesKeepNobodyFromLoggingIn(int addresses) throws Exception {
        ClientLogin login = cluster.operator();
        List<Socket> strangers = connect(port, 2500, addresses);
        try (SSLSocket client = secured("TLSv1.3")) {
            logIn(client, login);
        } finally {
            close(strangers);
        }
    }

    @Test
    void aNodeSaysWhichLibraryItUses() {
        boolean isNative = library() == TlsLibrary.BORINGSSL && TlsLibrariesTest.hasBoringSsl();
        assertThat(cluster.logs()).contains(isNative ? "TLS is by BoringSSL" : "TLS is by the JDK");
    }

    @Test
    void anAddressThatHasOnlyFailedCanStillLogIn() throws Exception {
        InetAddress source = InetAddress.getByName("127.99.0.1");
        try (Socket failure = new Socket("127.0.0.1", port, source, 0)) {
            failure.getOutputStream().write(new byte[100]);
            failure.getInputStream().readAllBytes();
        }

        var tls = Pem.trusting(Files.readString(cluster.authorities())).getSocketFactory();
        try (var client = (SSLSocket) tls.createSocket("127.0.0.1", port, source, 0)) {
            client.setSoTimeout((int) PATIENCE.toMillis());
            logIn(client, cluster.operator());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void onEveryPortStrangersGiveWayToEachOtherBeforeTheirTimeIsUp(int offset) throws Exception {
        List<Socket> strangers = connect(port + offset, offset == 0 ? 2500 : 800, 250);
        try {
            Await.until("a hundred have been closed", PATIENCE, () -> {
                for (Socket stranger : strangers) {
                    if (isClosed(stranger)) {
                        stranger.close();
                    }
                }
                return strangers.stream().filter(Socket::isClosed).count() >= 100;
            });
            assertThat(strangers.subList(0, 10))
                    .as("the first, whose time would be up first")
                    .anyMatch(stranger -> !stranger.isClosed());
        } finally {
            close(strangers);
        }
    }

    @Test
    void aClientThatHasLoggedInMayUpdateItsKeysButNotWithoutEnd() throws Exception {
        try (SSLSocket client = secured("TLSv1.3")) {
            logIn(client, cluster.operator());
            client.startHandshake();
            call(client, API_VERSIONS);

            assertThatThrownBy(() -> {
                        for (int i = 0; i < 200; i++) {
                            client.startHandshake();
                            call(client, API_VERSIONS);
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void aClientMayNotRenegotiate() throws Exception {
        try (SSLSocket client = secured("TLSv1.2")) {
            logIn(client, cluster.operator());

            assertThatThrownBy(() -> {
                        client.startHandshake();
                        call(client, API_VERSIONS);
                    })
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void aRecordFullOfKeyUpdatesIsNotWorkedThrough() throws IOException {
        // It can't be told from outside how far the node got, except by its answers: one for each.
        assertThat(bytesAnswered(
                        port, BareTls.HANDSHAKE, "\30\0\0\1\1".repeat(3000).getBytes(US_ASCII)))
                .isLessThan(3000);
    }

    @Test
    void aStrangerGetsOnlyAFewAnswersHoweverMuchItAsks() throws IOException {
        byte[] versions = new String(API_VERSIONS, US_ASCII).repeat(1000).getBytes(US_ASCII);
        byte[] expectations = "GET / HTTP/1.1\r\nExpect: x\r\n\r\n".repeat(500).getBytes(US_ASCII);

        assertThat(bytesAnswered(port, BareTls.DATA, versions)).isBetween(100L, 10_000L);
        assertThat(bytesAnswered(port + 3, BareTls.DATA, expectations)).isBetween(50L, 3000L);
    }

    @Test
    void besideEveryFloodOnEveryPortATenantLogsInAndWritesAndTheClusterIsHealthy() throws Exception {
        Map<String, Object> settings = cluster.settings(cluster.createTenant("quiet"));
        List<StrangerFlood> floods = new ArrayList<>();
        try {
            for (StrangerAttack attack : StrangerAttack.values()) {
                for (int offset = 0; offset < 4; offset++) {
                    floods.add(StrangerFlood.start(attack, port + offset, 4, 70, Duration.ofMillis(500)));
                }
            }
            Await.until(
                    "all are under way", PATIENCE, () -> floods.stream().allMatch(flood -> flood.connections() >= 4));
            try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
                producer.send(new ProducerRecord<>("quiet.orders", "one")).get();
            }
            cluster.quire("", "health", "--wait").checked();
        } finally {
            floods.forEach(StrangerFlood::close);
        }
        assertThat(cluster.logs()).doesNotContain("Exception");
    }

    /** Until the node closes the connection, or falls silent. */
    private static long bytesAnswered(int port, byte type, byte[] record) throws IOException {
        long bytes = 0;
        try (Socket socket = new Socket("127.0.0.1", port)) {
            BareTls.handshake(socket).send(type, record);
            for (; socket.getInputStream().read() >= 0; bytes++) {
                socket.setSoTimeout(2000);
            }
            return bytes;
        } catch (SocketTimeoutException | SocketException _) {
            return bytes;
        }
    }

    private static List<Socket> connect(int port, int count, int addresses) throws IOException {
        List<Socket> sockets = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            var channel = SocketChannel.open().bind(new InetSocketAddress("127.1.0." + (1 + i % addresses), 0));
            sockets.add(channel.socket());
            channel.connect(new InetSocketAddress("127.0.0.1", port));
            channel.configureBlocking(false);
        }
        return sockets;
    }

    private static boolean isClosed(Socket socket) {
        try {
            return socket.getChannel().read(ByteBuffer.allocate(100)) < 0;
        } catch (IOException _) {
            return true;
        }
    }

    private static void close(List<Socket> sockets) throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private SSLSocket secured(String protocol) throws IOException, GeneralSecurityException {
        var socket = (SSLSocket) Pem.trusting(Files.readString(cluster.authorities()))
                .getSocketFactory()
                .createSocket("127.0.0.1", port);
        socket.setEnabledProtocols(new String[] {protocol});
        socket.setSoTimeout((int) PATIENCE.toMillis());
        return socket;
    }

    private static void logIn(Socket client, ClientLogin login) throws IOException {
        String plain = "\0" + login.name() + "\0" + login.password();
        call(client, StrangerAttack.request(ApiKeys.SASL_HANDSHAKE, 1, "\0\5PLAIN"));
        assertThat(call(
                                client,
                                StrangerAttack.request(
                                        ApiKeys.SASL_AUTHENTICATE, 0, "\0\0\0" + (char) plain.length() + plain))
                        .getShort(4))
                .isZero();
    }

    private static ByteBuffer call(Socket client, byte[] request) throws IOException {
        client.getOutputStream().write(request);
        var in = new DataInputStream(client.getInputStream());
        return ByteBuffer.wrap(in.readNBytes(in.readInt()));
    }
}
