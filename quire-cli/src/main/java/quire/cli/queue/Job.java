package quire.cli.queue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import quire.cli.support.CommandFailure;

/** One run of {@code --exec}'s command. Its message reaches it only as input, so no shell ever reads a message as code. */
final class Job {
    /** For a command to tidy up in, if its lock lasts that long. */
    private static final Duration GRACE = Duration.ofSeconds(20);

    private static final Duration LOOK = Duration.ofMillis(20);

    private final ConsumerRecord<byte[], byte[]> message;
    private final Process process;

    private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    private volatile Lock lock;
    private volatile boolean isCutShort;

    Job(String command, ConsumerRecord<byte[], byte[]> message, byte[] input, Lock lock) throws IOException {
        this.lock = lock;
        this.message = message;
        var builder = new ProcessBuilder("sh", "-c", command).inheritIO();
        builder.environment()
                .putAll(Map.of(
                        "QUIRE_TOPIC", message.topic(),
                        "QUIRE_PARTITION", Integer.toString(message.partition()),
                        "QUIRE_OFFSET", Long.toString(message.offset()),
                        "QUIRE_DELIVERIES",
                                message.deliveryCount().orElse((short) 1).toString()));
        // A pipe would end early if the worker were killed, and the command would take the part for the whole message.
        Path file = createInputFile();
        try {
            process = builder.redirectInput(Files.write(file, input).toFile()).start();
        } finally {
            Files.delete(file);
        }
        Thread.ofPlatform().name("job").daemon().start(this::watch);
    }

    /** Before any message is taken, since a delivery counts against its limit though no command ran. */
    static void requireTemporaryFolder() {
        try {
            Files.delete(createInputFile());
        } catch (IOException _) {
            throw new CommandFailure(
                    "--exec can't write to " + temporaryFolder() + "; name a writable folder in TMPDIR");
        }
    }

    private static Path createInputFile() throws IOException {
        return Files.createTempFile(temporaryFolder(), "quire-job", null);
    }

    private static Path temporaryFolder() {
        String chosen = System.getenv().getOrDefault("TMPDIR", "");
        return Path.of(chosen.isEmpty() ? System.getProperty("java.io.tmpdir") : chosen);
    }

    boolean isFor(ConsumerRecord<?, ?> other) {
        return other.partition() == message.partition() && other.offset() == message.offset();
    }

    Lock lock() {
        return lock;
    }

    /** @param length the group's latest. It may have grown only after the renewal, so that doesn't count. */
    void onRenewed(long sentNanos, Duration length) {
        lock = new Lock(sentNanos, length.compareTo(lock.length()) < 0 ? length : lock.length());
    }

    /** Asks the command to end, and kills it if it doesn't. */
    void cutShort() {
        isCutShort = true;
    }

    boolean isCutShort() {
        return isCutShort;
    }

    boolean endsWithin(Duration time) throws InterruptedException {
        try {
            var _ = exitCode.get(time.toNanos(), TimeUnit.NANOSECONDS);
            return true;
        } catch (TimeoutException | ExecutionException _) {
            return exitCode.isDone();
        }
    }

    /** If the command was cut short, this waits for the processes that it had started too. */
    int awaitExitCode() {
        return exitCode.join();
    }

    /** On a thread of its own, since the worker's may wait for the cluster for longer than the lock lasts. */
    private void watch() {
        try {
            while (!process.waitFor(LOOK)) {
                if (isCutShort || lock.untilStop().isNegative()) {
                    isCutShort = true;
                    end();
                }
            }
            exitCode.complete(process.exitValue());
        } catch (InterruptedException e) {
            exitCode.completeExceptionally(e);
        }
    }

    private void end() throws InterruptedException {
        long killNanos = System.nanoTime() + GRACE.toNanos();
        List<ProcessHandle> family = withDescendants(List.of(process.toHandle()));
        family.forEach(ProcessHandle::destroy);
        while (!family.isEmpty()
                && killNanos - System.nanoTime() > 0
                && lock.untilKill().isPositive()) {
            Thread.sleep(LOOK);
            family = withDescendants(family);
        }
        family.forEach(ProcessHandle::destroyForcibly);
    }

    /** Those that are alive, parents first. */
    private static List<ProcessHandle> withDescendants(List<ProcessHandle> processes) {
        return processes.stream()
                .filter(ProcessHandle::isAlive)
                .flatMap(each -> Stream.concat(Stream.of(each), each.descendants()))
                .distinct()
                .toList();
    }

    @Override
    public String toString() {
        return "the job at offset %d of %s-%d".formatted(message.offset(), message.topic(), message.partition());
    }
}
