package quire.bucket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static quire.bucket.S3BucketTest.assertFails;
import static quire.bucket.S3BucketTest.reply;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import quire.security.TlsLibrary;
import quire.spi.Bucket;
import quire.spi.BucketException.Reason;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** What lies between the client and a store: TLS, proxies, and connections that break. Every server is on this machine. */
class BucketConnectionsTest {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final Duration DEADLINE = Duration.ofSeconds(60);
    private static final String PASSWORD = "public";
    private static final String EMPTY_ANSWER = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
    private static final List<ByteBuffer> SMALL = List.of(ByteBuffer.allocate(1));

    private interface Conversation {
        void hold(Socket client) throws Exception;
    }

    @TempDir
    Path folder;

    private final List<AutoCloseable> opened = new CopyOnWriteArrayList<>();
    private volatile byte[] stored = new byte[0];
    private final Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
    private final HttpHandler oneObject = exchange -> {
        clientPorts.add(exchange.getRemoteAddress().getPort());
        if (exchange.getRequestMethod().equals("PUT")) {
            stored = exchange.getRequestBody().readAllBytes();
            reply(exchange, 200, "");
        } else {
            exchange.sendResponseHeaders(206, stored.length);
            exchange.getResponseBody().write(stored);
            exchange.close();
        }
    };

    @AfterEach
    void stopAll() throws Exception {
        for (AutoCloseable each : opened.reversed()) {
            each.close();
        }
    }

    @ParameterizedTest
    @CsvSource({"BORINGSSL, secp256r1", "JDK, secp256r1", "BORINGSSL, secp521r1"})
    void largeObjectsGoBothWaysOverOneEncryptedConnection(TlsLibrary library, String curve) throws Exception {
        Bucket bucket = open("https://127.0.0.1:" + serveTls("ip:127.0.0.1", curve, true), library);
        byte[] object = new byte[3_000_001];
        new SplittableRandom(1).nextBytes(object);
        ByteBuffer direct = ByteBuffer.allocateDirect(object.length).put(0, object);

        bucket.put("key", List.of(direct.slice(0, 700_000), direct.slice(700_000, 2_300_001)))
                .join();

        assertThat(bucket.get("key", 0, object.length).join()).isEqualTo(ByteBuffer.wrap(object));
        assertThat(clientPorts).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void aCertificateForAnotherHostIsRefused(TlsLibrary library) throws Exception {
        Bucket bucket = open("https://127.0.0.1:" + serveTls("ip:127.0.0.2", "secp256r1", true), library);

        assertFails(bucket.put("key", SMALL), Reason.UNAVAILABLE, "No subject alternative names matching");
        assertThat(clientPorts).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void aCertificateThatTheTrustStoreLacksIsRefused(TlsLibrary library) throws Exception {
        Bucket bucket = open("https://127.0.0.1:" + serveTls("ip:127.0.0.1", "secp256r1", false), library);

        assertFails(bucket.put("key", SMALL), Reason.UNAVAILABLE, "certification path");
        assertThat(clientPorts).isEmpty();
    }

    @Test
    void aProxyMakesATunnelForHttps() throws Exception {
        int port = serveTls("ip:127.0.0.1", "secp256r1", true);
        var asked = new CompletableFuture<String>();
        useProxy(listen(client -> {
            asked.complete(readHead(client));
            try (var server = new Socket(LOOPBACK, port)) {
                say(client, "HTTP/1.1 200 OK\r\n\r\n");
                inBackground(server, from -> from.getInputStream().transferTo(client.getOutputStream()));
                client.getInputStream().transferTo(server.getOutputStream());
            }
        }));

        open("https://127.0.0.1:" + port).put("key", SMALL).join();

        assertThat(stored).hasSize(1);
        assertThat(asked.join()).startsWith("CONNECT 127.0.0.1:" + port).contains("Basic dXNlcjpwdWJsaWM=");
    }

    @Test
    void aProxyIsSentPlainRequestsUnlessTheHostIsExempt() throws Exception {
        var asked = new CopyOnWriteArrayList<String>();
        int server = serve(HttpServer.create(), oneObject);
        useProxy(listen(client -> {
            asked.add(readHead(client));
            say(client, EMPTY_ANSWER);
        }));
        String endpoint = "http://127.0.0.1:" + server + "/base";

        open(endpoint).get("a b", 0, 1).join();
        setProperty("http.nonProxyHosts", "127.*");
        open(endpoint).put("key", SMALL).join();

        assertThat(stored).hasSize(1);
        assertThat(asked)
                .singleElement()
                .asString()
                .startsWith("GET " + endpoint + "/quire/a%20b HTTP/1.1")
                .contains("Basic dXNlcjpwdWJsaWM=")
                .containsIgnoringCase("x-amz-security-token: token");
    }

    @Test
    void aPutThatIsPastItsDeadlineSendsNothingMoreOfItsBuffer() throws Exception {
        var hasFailed = new CompletableFuture<Void>();
        var received = new CompletableFuture<byte[]>();
        int port = listen(client -> {
            hasFailed.join();
            readHead(client);
            received.complete(client.getInputStream().readAllBytes());
        });
        int length = 32 << 20;
        ByteBuffer object = ByteBuffer.allocateDirect(length);
        try (var connections =
                new HttpConnections(HttpRoute.to(URI.create("http://127.0.0.1:" + port)), TlsLibrary.JDK, DEADLINE)) {
            var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.PUT, "/key");
            assertThatIOException()
                    .isThrownBy(() -> connections.call(
                            new HttpCall(head, List.of(object), null, Duration.ofSeconds(1), DEADLINE)))
                    .withMessageContaining("gave up after");
            MemorySegment.ofBuffer(object).fill((byte) 1);
            hasFailed.complete(null);

            byte[] sent = received.get(DEADLINE.toSeconds(), TimeUnit.SECONDS);
            assertThat(sent.length).isBetween(1, length - 1);
            assertThat(Arrays.mismatch(sent, new byte[sent.length])).isEqualTo(-1);
        }
    }

    @Test
    void aRefusalThatComesBeforeTheBodyHasGoneIsNamed() throws Exception {
        String error = "<Error><Code>AccessDenied</Code><Message>No</Message></Error>";
        Bucket bucket = open("http://127.0.0.1:"
                + listen(client -> {
                    readHead(client);
                    say(client, "HTTP/1.1 403 No\r\nContent-Length: " + error.length() + "\r\n\r\n" + error);
                }));

        for (int i = 0; i < 20; i++) {
            assertFails(bucket.put("key", List.of(ByteBuffer.allocateDirect(8 << 20))), Reason.DENIED, "AccessDenied");
        }
    }

    @Test
    void anAnswerThatNobodyAskedForIsNotTakenForTheNext() throws Exception {
        String answer = "HTTP/1.1 206 OK\r\nContent-Length: 1\r\n\r\n";
        Bucket bucket = open("http://127.0.0.1:"
                + listen(client -> {
                    readHead(client);
                    say(client, "HTTP/1.1 100 Continue\r\n\r\n" + answer + "a" + answer + "b");
                    client.getInputStream().readAllBytes();
                }));

        for (int i = 0; i < 3; i++) {
            assertThat(bucket.get("key", 0, 1).join().get()).isEqualTo((byte) 'a');
        }
    }

    @ParameterizedTest
    @CsvSource({
        "'HTTP/1.1 206 OK|Content-Length: 9||short'",
        "'HTTP/1.1 206 OK|Transfer-Encoding: chunked||5|short|'",
        "'SSH-2.0 this is not HTTP||'",
        "''"
    })
    void anAnswerThatBreaksOffIsNoShortObject(String answer) throws Exception {
        Bucket bucket = open("http://127.0.0.1:"
                + listen(client -> {
                    readHead(client);
                    say(client, answer.replace("|", "\r\n"));
                }));

        assertFails(bucket.get("key", 0, 9), Reason.UNAVAILABLE, "no answer");
    }

    @Test
    void aNodeWhoseClockIsWrongSignsByTheStores() throws Exception {
        var storeTime = Instant.parse("2040-06-01T12:00:00Z").atOffset(ZoneOffset.UTC);
        List<String> heads = new CopyOnWriteArrayList<>();
        Bucket bucket = open("http://127.0.0.1:"
                + listen(client -> {
                    heads.add(readHead(client));
                    String date = DateTimeFormatter.RFC_1123_DATE_TIME.format(storeTime);
                    say(client, "HTTP/1.1 403 No\r\nConnection: close\r\nDate: " + date + "\r\n\r\n");
                }));

        assertFails(bucket.get("key", 0, 1), Reason.DENIED, "HTTP 403");
        assertFails(bucket.get("key", 0, 1), Reason.DENIED, "HTTP 403");

        assertThat(heads.getLast()).containsIgnoringCase("x-amz-date: 20400601T12");
    }

    private int serveTls(String name, String curve, boolean isTrusted) throws Exception {
        Path file = certify("server", name, curve);
        setProperty("javax.net.ssl.trustStore", (isTrusted ? file : certify("other", name, curve)).toString());
        setProperty("javax.net.ssl.trustStorePassword", PASSWORD);
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        return serve(server, oneObject);
    }

    private Path certify(String owner, String name, String curve) throws Exception {
        Path file = folder.resolve(owner + ".p12");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(), "-keystore", file.toString()));
        command.addAll(List.of("-genkeypair -keyalg EC -groupname %s -dname CN=%s -ext san=%s -storepass %s"
                .formatted(curve, owner, name, PASSWORD)
                .split(" ")));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        return file;
    }

    private int serve(HttpServer server, HttpHandler handler) throws IOException {
        server.bind(new InetSocketAddress(LOOPBACK, 0), 0);
        server.createContext("/", handler);
        server.start();
        opened.add(() -> server.stop(0));
        return server.getAddress().getPort();
    }

    private void useProxy(int port) {
        setProperty("http.proxyHost", "127.0.0.1");
        setProperty("http.proxyPort", "" + port);
        setProperty("http.proxyUser", "user");
        setProperty("http.proxyPassword", PASSWORD);
        setProperty("http.nonProxyHosts", "none");
    }

    private void setProperty(String name, String value) {
        String before = System.setProperty(name, value);
        opened.add(() -> {
            var _ = before == null ? System.clearProperty(name) : System.setProperty(name, before);
        });
    }

    private int listen(Conversation conversation) throws IOException {
        var port = new ServerSocket(0, 8, LOOPBACK);
        opened.add(port);
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    inBackground(port.accept(), conversation);
                }
            } catch (IOException _) {
                // The test has ended.
            }
        });
        return port.getLocalPort();
    }

    private static void inBackground(Socket socket, Conversation conversation) {
        Thread.startVirtualThread(() -> {
            try (socket) {
                conversation.hold(socket);
            } catch (Exception _) {
                // The other end has gone, and the test judges by what that saw.
            }
        });
    }

    private static String readHead(Socket client) throws IOException {
        InputStream in = client.getInputStream();
        String head = "";
        for (int next; !head.endsWith("\r\n\r\n") && (next = in.read()) >= 0; ) {
            head += (char) next;
        }
        return head;
    }

    private static void say(Socket client, String text) throws IOException {
        client.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    private Bucket open(String endpoint) {
        return open(endpoint, TlsLibrary.BORINGSSL);
    }

    private Bucket open(String endpoint, TlsLibrary library) {
        var bucket = new S3Bucket(
                new BucketAddress(URI.create(endpoint), "us-east-1", "quire", ""),
                StaticCredentialsProvider.create(AwsSessionCredentials.create("local", "any", "token")),
                DEADLINE,
                library);
        opened.add(bucket);
        return bucket;
    }
}
