package quire.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** One node of a {@link TestCluster}, through all its restarts. */
public final class NodeProcess {
    private static final Duration READY_LIMIT = Duration.ofMinutes(2);
    private static final Duration EXIT_LIMIT = Duration.ofSeconds(30);
    private static final int HTTP_PORT_OFFSET = 3;
    private static final HttpClient HTTP = httpClient().build();

    private final int id;
    private final Placement placement;
    private final IntFunction<List<String>> options;
    private final String javaOptions;
    private final Path log;
    private volatile HttpClient http = HTTP;
    private volatile int port;
    private volatile @Nullable Process process;

    NodeProcess(int id, Placement placement, IntFunction<List<String>> options, String javaOptions, Path log) {
        this.id = id;
        this.placement = placement;
        this.javaOptions = javaOptions;
        this.log = log;
        this.options = options;
        this.port = placement.port();
    }

    private static HttpClient.Builder httpClient() {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(2));
    }

    void askOverTls(SSLContext trust) {
        http = httpClient().sslContext(trust).build();
    }

    private List<String> command() {
        List<String> arguments = new ArrayList<>(List.of("node", "--id", "" + id, "--data", data().toString()));
        arguments.addAll(List.of("--host", host(), "--port", "" + port()));
        arguments.addAll(options.apply(id));
        return Stream.concat(placement.wrapper().stream(), Distribution.command(arguments).stream())
                .toList();
    }

    public int id() {
        return id;
    }

    public String host() {
        return placement.host();
    }

    /** The port for Kafka clients. */
    public int port() {
        return port;
    }

    /** Takes effect at its next start, and at each other node's if it is a controller. */
    public void moveTo(int newPort) {
        port = newPort;
    }

    /** Another process with this node's id and options, not yet started. The caller must end it. */
    public NodeProcess twin(int twinPort, Path twinData) {
        var elsewhere = new Placement(host(), twinPort, twinData, placement.wrapper());
        return new NodeProcess(
                id, elsewhere, options, javaOptions, log.resolveSibling(twinData.getFileName() + ".log"));
    }

    public String address() {
        return host() + ":" + port();
    }

    public String httpAddress() {
        return host() + ":" + (port() + HTTP_PORT_OFFSET);
    }

    public Path data() {
        return placement.data();
    }

    public long pid() {
        return started().pid();
    }

    /** All that the node has printed, in all its lives. */
    public String log() {
        try {
            return Files.exists(log) ? new String(Files.readAllBytes(log), StandardCharsets.UTF_8) : "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public boolean isRunning() {
        return process != null && process.isAlive();
    }

    /** Starts the node without waiting for it. */
    public void start() {
        startWith();
    }

    /** The same, with more arguments for this one start. */
    public void startWith(String... arguments) {
        if (isRunning()) {
            throw new IllegalStateException(this + " is already running");
        }
        var builder = new ProcessBuilder(
                        Stream.concat(command().stream(), Stream.of(arguments)).toList())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
        builder.environment().merge("JAVA_OPTS", javaOptions, (inherited, own) -> inherited + " " + own);
        process = Processes.start(builder);
    }

    /** {@code kill -9}; does nothing to a node that is down. */
    public void kill() {
        if (isRunning()) {
            Processes.awaitExit(started().destroyForcibly(), EXIT_LIMIT, toString());
        }
    }

    /** Sends SIGTERM, and returns the exit code. */
    public int terminate() {
        started().destroy();
        return Processes.awaitExit(started(), EXIT_LIMIT, toString());
    }

    public void pause() {
        signal("STOP");
    }

    public void resume() {
        signal("CONT");
    }

    /** Kills the node if it runs, starts it, and waits until it is ready. */
    public void restart() {
        kill();
        start();
        awaitReady();
    }

    public boolean isReady() {
        try {
            return get("/health/ready").statusCode() == 200;
        } catch (UncheckedIOException unreachable) {
            return false;
        }
    }

    public void awaitReady() {
        Await.until(this + " is ready; see " + log, READY_LIMIT, () -> {
            if (!isRunning()) {
                String text = log();
                throw new AssertionError(
                        this + " has exited; " + log + " ends:\n" + text.substring(Math.max(0, text.length() - 2000)));
            }
            HttpResponse<String> health = get("/health/ready");
            if (health.statusCode() != 200) {
                throw new IllegalStateException(health.body());
            }
            return true;
        });
    }

    /** Asks the node's HTTP port. */
    public HttpResponse<String> get(String path) {
        var request = HttpRequest.newBuilder(URI.create((http == HTTP ? "http://" : "https://") + httpAddress() + path))
                .timeout(Duration.ofSeconds(5))
                .build();
        try {
            return http.send(request, HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }

    @Override
    public String toString() {
        return "node " + id;
    }

    private void signal(String name) {
        Processes.run("sh", "-c", "kill -" + name + " " + pid()).checked();
    }

    private Process started() {
        return Objects.requireNonNull(process, () -> this + " was never started");
    }
}
