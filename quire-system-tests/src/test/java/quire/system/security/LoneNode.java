package quire.system.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import quire.security.Pem;
import quire.security.TlsLibrary;
import quire.security.Verifier;
import quire.system.Await;
import quire.system.Distribution;
import quire.system.Processes;

/** One secure node process. Its ports, its certificates and its operators all work without the rest of a cluster. */
final class LoneNode implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(60);
    static final Duration LONG = Duration.ofDays(90);
    static final String PASSWORD = "an operator's password";
    static final String VERIFIER = Verifier.of(PASSWORD).encode();

    final Path security;
    final Path data;
    final int port;
    final SSLSocketFactory trusting;
    private final Path log;
    private @Nullable Process process;
    private TlsLibrary library = TlsLibrary.BORINGSSL;
    private String javaOptions = "";

    /** Fills its security folder, with the operators ada and bob. */
    LoneNode(Path dir, TestAuthority authority, String host, int port) throws IOException, GeneralSecurityException {
        this.port = port;
        security = dir.resolve("security");
        data = dir.resolve("data");
        log = dir.resolve("log");
        authority.issue(security, host, LONG);
        Files.writeString(security.resolve("ca.pem"), authority.pem);
        Files.write(security.resolve("operators"), List.of("operator.ada:" + VERIFIER, "operator.bob:" + VERIFIER));
        trusting = Pem.trusting(authority.pem).getSocketFactory();
    }

    /** Three controllers on 127.0.0.1. */
    static String controllers(int firstPort) {
        return "1@127.0.0.1:%d,2@127.0.0.1:%d,3@127.0.0.1:%d".formatted(firstPort, firstPort + 4, firstPort + 8);
    }

    static String setting(TlsLibrary library) {
        return "security.tls=" + library.name().toLowerCase(Locale.ROOT);
    }

    LoneNode with(TlsLibrary wanted) {
        library = wanted;
        return this;
    }

    LoneNode withJavaOptions(String options) {
        javaOptions = options;
        return this;
    }

    LoneNode start() {
        return start(1, "127.0.0.1", controllers(port));
    }

    LoneNode start(int id, String host, String controllers) {
        List<String> arguments = new ArrayList<>(List.of("node", "--id", "" + id, "--data", data.toString()));
        arguments.addAll(List.of("--host", host, "--port", "" + port, "--controllers", controllers));
        arguments.addAll(List.of("--set", "auth=scram", "--set", "security.dir=" + security));
        arguments.addAll(List.of("--set", setting(library)));
        var builder = new ProcessBuilder(Distribution.command(arguments));
        builder.environment().merge("JAVA_OPTS", javaOptions, (inherited, own) -> inherited + " " + own);
        process = Processes.start(builder.redirectErrorStream(true).redirectOutput(log.toFile()));
        Await.until("it listens or has given up", PATIENCE, () -> log().contains("is listening") || !isAlive());
        return this;
    }

    boolean isAlive() {
        return process != null && process.isAlive();
    }

    String log() throws IOException {
        return Files.readString(log);
    }

    void awaitLog(String text) {
        Await.until("the log has: " + text, PATIENCE, () -> log().contains(text));
    }

    /** The whole response. */
    String get(String path, String login) throws IOException {
        String pair = Base64.getEncoder().encodeToString((login + ":" + PASSWORD).getBytes(UTF_8));
        return http(trusting, "GET " + path + " HTTP/1.1\r\nAuthorization: Basic " + pair + "\r\n\r\n");
    }

    String http(SSLSocketFactory sockets, String request) throws IOException {
        try (Socket socket = sockets.createSocket("127.0.0.1", port + 3)) {
            socket.setSoTimeout((int) PATIENCE.toMillis());
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Override
    public void close() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }
}
