package quire.cli.local;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import quire.broker.status.Readiness;
import quire.cli.support.CommandFailure;
import quire.cli.support.Poll;
import quire.cli.support.Ports;
import quire.http.client.ApiClient;

/** The process of one node in a {@link LocalCluster}, whether this JVM started it or an earlier one did. */
public final class LocalNode {
    /** A node promises to exit within 10 s of SIGTERM. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final LocalLayout layout;
    private final int id;
    private volatile @Nullable Process child;

    LocalNode(LocalLayout layout, int id) {
        this.layout = layout;
        this.id = id;
    }

    /** The {@code quire} script that started this JVM. Tests are given the checkout's. */
    public static Path launcher() {
        String launcher = System.getProperty("quire.launcher");
        if (launcher == null) {
            throw new CommandFailure("set the system property quire.launcher to the path of bin/quire");
        }
        return Path.of(launcher);
    }

    public int id() {
        return id;
    }

    /** Returns at once, and does nothing if the node is running. */
    public void start() {
        if (isRunning()) {
            return;
        }
        checkPorts();
        var command = new ArrayList<>(List.of(launcher().toString()));
        command.addAll(layout.arguments(id));
        var builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(layout.log(id).toFile()));
        builder.environment().put("JAVA_OPTS", javaOptions());
        boolean isCrowded = layout.nodes() >= Runtime.getRuntime().availableProcessors();
        builder.environment().putIfAbsent("QUIRE_CORES", String.valueOf(isCrowded ? 1 : shareOfCores()));
        try {
            Process started = builder.start();
            child = started;
            Files.writeString(layout.pidFile(id), started.pid() + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whoever else holds a port might answer in the node's place. */
    void checkPorts() {
        if (!isRunning()) {
            Ports.requireFree(id, layout.address(id));
        }
    }

    /** Each node sizes its thread pools and its compiler's work for its share of the machine's cores, not for all of them. */
    private int shareOfCores() {
        return Math.max(2, Runtime.getRuntime().availableProcessors() / layout.nodes());
    }

    private String javaOptions() {
        return "-XX:ActiveProcessorCount=" + shareOfCores() + " "
                + System.getenv().getOrDefault("JAVA_OPTS", "");
    }

    public boolean isRunning() {
        return process().isPresent();
    }

    /** Whether it is running, and was started without one of these. A restart that gave up has saved them all the same. */
    boolean runsWithoutAny(Map<String, String> settings) {
        return process()
                .map(handle -> handle.info().commandLine().orElse("") + " --set ")
                .filter(command -> settings.entrySet().stream()
                        .anyMatch(each ->
                                !command.contains(" --set " + each.getKey() + "=" + each.getValue() + " --set ")))
                .isPresent();
    }

    /** Whether it runs and {@code /health/ready} says so. */
    public boolean isReady() {
        return isRunning() && whyNotReady().isEmpty();
    }

    /** One in maintenance is never ready, and stays in it across restarts. */
    boolean hasStarted() {
        return isRunning()
                && whyNotReady()
                        .filter(why -> !why.equals(Readiness.IN_MAINTENANCE))
                        .isEmpty();
    }

    Optional<String> whyNotReady() {
        try {
            return new ApiClient(0, id, layout.address(id), PATIENCE, new LocalSecurity(layout).access())
                    .notReady().stream().findFirst();
        } catch (IOException e) {
            return Optional.of("it doesn't answer on port " + layout.address(id).httpPort());
        }
    }

    public long pid() {
        return process()
                .orElseThrow(() -> new CommandFailure("node " + id + " is not running"))
                .pid();
    }

    /** Sends SIGKILL, and waits until the process is gone. */
    public void kill() {
        sendKill();
        if (!Poll.until(PATIENCE, () -> !isRunning())) {
            throw new CommandFailure("node " + id + " outlived SIGKILL; its disk may be stuck");
        }
    }

    void sendKill() {
        process().ifPresent(ProcessHandle::destroyForcibly);
    }

    /** Sends SIGTERM and waits. False if the node didn't exit in time, and had to be killed. */
    public boolean stop() {
        askToStop();
        return awaitStop();
    }

    void askToStop() {
        process().ifPresent(ProcessHandle::destroy);
    }

    boolean awaitStop() {
        boolean stopped = Poll.until(PATIENCE, () -> !isRunning());
        kill();
        return stopped;
    }

    /** Fails if a process that the pid file doesn't name still has the data. An ending one takes a moment to let go. */
    void requireDataUnused() {
        if (!Poll.until(Duration.ofSeconds(5), this::isDataUnused)) {
            throw new CommandFailure("node " + id + " is still running on " + layout.data(id) + ", but "
                    + layout.pidFile(id) + " doesn't lead to its process; stop it yourself");
        }
    }

    private boolean isDataUnused() {
        Path lock = layout.data(id).resolve("store/lock");
        if (!Files.exists(lock)) {
            return true;
        }
        try (FileChannel channel = FileChannel.open(lock, StandardOpenOption.WRITE)) {
            return channel.tryLock() != null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Known only once a process that this JVM started has ended. */
    public OptionalInt exitCode() {
        Process started = child;
        return started == null || started.isAlive() ? OptionalInt.empty() : OptionalInt.of(started.exitValue());
    }

    /** All that it has logged, over all its runs. */
    public String log() {
        return read(layout.log(id));
    }

    private Optional<ProcessHandle> process() {
        Process started = child;
        String recorded = read(layout.pidFile(id)).strip();
        boolean startedElsewhere =
                recorded.matches("\\d{1,18}") && (started == null || Long.parseLong(recorded) != started.pid());
        if (!startedElsewhere) {
            return Optional.ofNullable(started).filter(Process::isAlive).map(Process::toHandle);
        }
        // The pid may since have been given to another program, which must never get our signals.
        String ours = " node --id " + id + " --data " + layout.data(id) + " ";
        return ProcessHandle.of(Long.parseLong(recorded))
                .filter(handle -> handle.info().commandLine().orElse("").contains(ours));
    }

    static String read(Path file) {
        try {
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        } catch (NoSuchFileException e) {
            return "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
