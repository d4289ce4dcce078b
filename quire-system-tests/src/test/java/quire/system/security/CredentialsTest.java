package quire.system.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quire.system.security.LoneNode.LONG;
import static quire.system.security.LoneNode.PATIENCE;
import static quire.system.security.LoneNode.VERIFIER;

import java.io.IOException;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.security.Pem;
import quire.security.Tls;
import quire.security.TlsLibrary;
import quire.system.Await;
import quire.system.Distribution;
import quire.system.PortBlock;

@Execution(ExecutionMode.CONCURRENT)
class CredentialsTest {
    private static final String HOST = "127.0.0.1";

    private final PortBlock ports = PortBlock.reserve();
    private final TestAuthority authority = new TestAuthority("nodes");
    private final Path dir;
    private final LoneNode node;

    CredentialsTest(@TempDir Path dir) throws Exception {
        this.dir = dir;
        Distribution.build();
        node = new LoneNode(dir.resolve("node"), authority, HOST, ports.first());
    }

    @AfterEach
    void stop() {
        node.close();
        ports.close();
    }

    private void awaitStatus(String login, int status) {
        Await.until(
                login + " gets " + status,
                PATIENCE,
                () -> node.get("/api/node", login).startsWith("HTTP/1.1 " + status));
    }

    @Test
    void anOperatorIsRevokedWhateverElseIsWrongWithTheFolderEvenTheLastOne() throws Exception {
        Path operators = node.start().security.resolve("operators");
        awaitStatus("operator.ada", 200);

        Files.writeString(node.security.resolve("node.key"), "not a key");
        Files.write(operators, List.of("nonsense", "operator.bob:" + VERIFIER));
        awaitStatus("operator.ada", 401);
        awaitStatus("operator.bob", 200);
        assertThat(node.get("/api/node", "operator.bob")).contains("line 1 of operators");

        Distribution.run("operator", "revoke", "operator.bob", "--file", operators.toString())
                .checked();
        awaitStatus("operator.bob", 401);
        assertThat(Distribution.run("operator", "revoke", "operator.bob", "--file", operators.toString())
                        .err())
                .contains("has no login");
    }

    @Test
    void overHttpNoOperatorGetsInWhileTheFileCannotBeReadAgain() throws Exception {
        Path operators = node.start().security.resolve("operators");
        awaitStatus("operator.ada", 200);

        // Reading a pipe hangs, as a disk may.
        Path pipe = node.security.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Files.move(pipe, operators, StandardCopyOption.ATOMIC_MOVE);
        Thread.sleep(Duration.ofSeconds(2));
        assertThat(node.get("/api/node", "operator.ada")).startsWith("HTTP/1.1 503");

        Path hung = Files.move(operators, pipe);
        Files.write(operators, List.of("operator.bob:" + VERIFIER));
        FileChannel.open(hung, StandardOpenOption.READ, StandardOpenOption.WRITE)
                .close();
        awaitStatus("operator.bob", 200);
        awaitStatus("operator.ada", 401);
    }

    @Test
    void aNewPasswordLeavesTheFileReadableByWhoeverCouldReadIt() throws Exception {
        Path operators = node.security.resolve("operators");
        Files.setPosixFilePermissions(operators, PosixFilePermissions.fromString("rw-r-----"));
        if (System.getProperty("user.name").equals("root")) {
            Files.setAttribute(operators, "unix:uid", 12_345);
        }
        Map<String, Object> before = Files.readAttributes(operators, "unix:uid,gid,mode");

        Distribution.run("operator", "add", "operator.ada", "--file", operators.toString())
                .checked();

        assertThat(Files.readString(operators)).doesNotContain("ada:" + VERIFIER);
        assertThat(Files.readAttributes(operators, "unix:uid,gid,mode")).isEqualTo(before);
    }

    @ParameterizedTest
    @EnumSource
    void anUnfitCertificateIsNeverTakenIntoUse(TlsLibrary library) throws Exception {
        node.with(library);
        authority.issue(node.security, "127.0.0.9", LONG);
        assertThat(node.start().log()).contains("node.pem doesn't name this node's host, 127.0.0.1");
        authority.issue(node.security, HOST, LONG);
        node.start();

        authority.issue(node.security, HOST, Duration.ofDays(-2));
        awaitRefusal("node.pem expired at");
        new TestAuthority("nodes").issue(node.security, HOST, LONG);
        awaitRefusal("node.pem is not signed by an authority in ca.pem");
        authority.issue(node.security, "127.0.0.9", LONG);
        awaitRefusal("node.pem doesn't name this node's host");
    }

    private void awaitRefusal(String reason) throws IOException {
        node.awaitLog("refused: " + reason);
        assertThat(node.get("/api/node", "operator.ada")).contains("200 OK", reason);
    }

    @ParameterizedTest
    @EnumSource
    void anExpiryIsAnnouncedAndThenEndsReadinessAndResumedSessions(TlsLibrary library) throws Exception {
        node.with(library);
        node.start();
        authority.issue(node.security, HOST, Duration.ofSeconds(12));
        node.awaitLog("the certificate in node.pem expires at");
        assertThat(node.get("/metrics", "operator.ada"))
                .containsPattern("quire_certificate_expiry_seconds\\{file=\"node.pem\"} \\d\\d?\\.");
        assertThat(node.get("/api/node", "operator.ada")).contains("node.pem expires at");

        // This client has a session to resume, and so wouldn't look at the certificate by itself.
        node.awaitLog("the certificate in node.pem expired at");
        assertThatThrownBy(() -> node.get("/health/live", "")).isInstanceOf(SSLHandshakeException.class);
        SSLSocketFactory pinned = Pem.trusting(Files.readString(node.security.resolve("node.pem")))
                .getSocketFactory();
        assertThat(node.http(pinned, "GET /health/ready HTTP/1.1\r\n\r\n")).contains(" 503 ", "node.pem expired at");
    }

    @ParameterizedTest
    @EnumSource
    void aCertificateForAnotherHostCannotClaimAControllersId(TlsLibrary library) throws Exception {
        node.with(library);
        node.start();
        try (var impostor = new LoneNode(dir.resolve("impostor"), authority, "127.0.0.2", node.port + 4)) {
            impostor.start(2, "127.0.0.2", LoneNode.controllers(node.port));

            node.awaitLog("action=\"speak as controller 2\" outcome=\"refused");
            node.awaitLog("action=\"join as node 2\" outcome=\"refused");
            assertThat(node.log()).doesNotContain("who=\"node 2\"");
        }
        try (var genuine = new LoneNode(dir.resolve("genuine"), authority, HOST, node.port + 4)) {
            genuine.start(2, HOST, LoneNode.controllers(node.port));

            node.awaitLog("who=\"node 2\" from=\"127.0.0.1\" action=\"join\" outcome=\"done\"");
        }
    }

    @ParameterizedTest
    @EnumSource
    void overHttpACertificateGetsANodesReportAtMost(TlsLibrary library) throws Exception {
        node.with(library);
        node.start();
        var printer = new LoneNode(dir.resolve("printer"), authority, "127.0.0.2", 0);
        try (Tls member = Tls.watch(node.security, HOST, library);
                Tls outsider = Tls.watch(printer.security, "127.0.0.2", library)) {
            assertThat(node.http(member.nodeSockets(), "GET /api/node HTTP/1.1\r\n\r\n"))
                    .contains("200 OK");
            assertThat(node.http(outsider.nodeSockets(), "GET /api/node HTTP/1.1\r\n\r\n"))
                    .contains("401 Unauthorized");
            for (String request : List.of("GET /api/usage", "POST /api/controller/accept-loss")) {
                assertThat(node.http(
                                member.nodeSockets(), request + " HTTP/1.1\r\nContent-Type: application/json\r\n\r\n"))
                        .contains("401 Unauthorized");
            }
        }
    }

    @Test
    void theConsoleCannotBeFramedOrReachedUnderAForeignNameAndALoginIsAuditedOnce() throws Exception {
        node.start();

        assertThat(node.get("/", "operator.ada")).contains("200 OK", "frame-ancestors 'none'", "x-frame-options: DENY");
        for (String host : List.of("evil.example:80", "localhost.evil.example", "LOCALHOST:1", "[::1]:1", "10.1.2.3")) {
            assertThat(node.http(node.trusting, "GET /api/session HTTP/1.1\r\nHost: " + host + "\r\n\r\n"))
                    .startsWith(host.contains("evil") ? "HTTP/1.1 403" : "HTTP/1.1 401");
            assertThat(node.http(node.trusting, "GET / HTTP/1.1\r\nHost: " + host + "\r\n\r\n"))
                    .startsWith(host.contains("evil") ? "HTTP/1.1 403" : "HTTP/1.1 200");
        }
        node.get("/metrics", "operator.ada");
        assertThat(node.log())
                .containsOnlyOnce("who=\"operator.ada\" from=\"127.0.0.1\" action=\"log in\" outcome=\"done\"");
    }

    @Test
    void theHttpPortShowsThePublicCertificateOnlyToThoseWhoUseItsOwnName() throws Exception {
        new TestAuthority("public").issueWithName(dir, HOST, "console.example.com", LONG);
        Files.move(dir.resolve("node.pem"), node.security.resolve("public.pem"));
        Files.move(dir.resolve("node.key"), node.security.resolve("public.key"));
        node.start();
        awaitStatus("operator.ada", 200);

        SSLSocketFactory browser = Pem.trusting(Files.readString(node.security.resolve("public.pem")))
                .getSocketFactory();
        assertThat(pageAt("console.example.com", browser)).startsWith("HTTP/1.1 200");
        assertThat(pageAt("other.example.com", node.trusting)).startsWith("HTTP/1.1 403");
    }

    /** The name is only said, and never looked up. */
    private String pageAt(String name, SSLSocketFactory sockets) throws IOException {
        try (Socket socket = sockets.createSocket(new Socket(HOST, node.port + 3), name, node.port + 3, true)) {
            socket.setSoTimeout((int) PATIENCE.toMillis());
            socket.getOutputStream().write(("GET / HTTP/1.1\r\nHost: " + name + "\r\n\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Test
    void theConsoleLooksThingsUpThoughEachNodeHasAPublicCertificateOfItsOwn() throws Exception {
        var publicAuthority = new TestAuthority("public");
        try (var second = new LoneNode(dir.resolve("second"), authority, HOST, node.port + 4);
                var third = new LoneNode(dir.resolve("third"), authority, HOST, node.port + 8)) {
            int id = 0;
            for (LoneNode each : List.of(node, second, third)) {
                publicAuthority.issue(dir, HOST, LONG);
                Files.move(dir.resolve("node.pem"), each.security.resolve("public.pem"));
                Files.move(dir.resolve("node.key"), each.security.resolve("public.key"));
                each.start(++id, HOST, LoneNode.controllers(node.port));
            }
            Await.until(
                    "all three run",
                    PATIENCE,
                    () -> node.get("/api/cluster", "operator.ada").contains("\"health\":\"HEALTHY\",\"problems\""));

            Await.until(
                    "every node lists its groups",
                    PATIENCE,
                    () -> node.get("/api/search?q=acme", "operator.ada").startsWith("HTTP/1.1 200"));
            Await.until(
                    "the node gets through to its Kafka port",
                    PATIENCE,
                    () -> node.get("/api/topic?name=nonesuch", "operator.ada").contains("there is no topic"));
        }
    }

    @Test
    void nobodyButItsOwnerCanReadANodesData() throws Exception {
        Files.createDirectories(node.data);
        Files.setPosixFilePermissions(node.data, PosixFilePermissions.fromString("rwxr-xr-x"));
        node.start().close();

        try (Stream<Path> files = Files.walk(node.data)) {
            assertThat(files.toList())
                    .hasSizeGreaterThan(3)
                    .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .as(file.toString())
                            .endsWith("------"));
        }
    }
}
