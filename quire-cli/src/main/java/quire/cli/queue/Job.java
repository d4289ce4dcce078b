package quire.cli.queue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import quire.cli.support.CommandFailure;

/** One run of {@code --exec}'s command. Its message reaches it only as input, so no shell ever reads a message as code. */
final class Job {
    private final ConsumerRecord<byte[], byte[]> message;
    private final Process process;

    /** Or a worker that is stopped would leave its job running beside the next delivery. */
    private final Thread stopper = new Thread(this::stop);

    Job(String command, ConsumerRecord<byte[], byte[]> message, byte[] input) throws IOException {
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
        Runtime.getRuntime().addShutdownHook(stopper);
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

    boolean endsWithin(Duration time) throws InterruptedException {
        return process.waitFor(time);
    }

    /** Waits for it. */
    int exitCode() throws InterruptedException {
        int code = process.waitFor();
        try {
            Runtime.getRuntime().removeShutdownHook(stopper);
        } catch (IllegalStateException _) {
            // The JVM is about to halt. A command may answer its signal with 0, though it hasn't done its job.
            Thread.currentThread().join();
        }
        return code;
    }

    private void stop() {
        List<ProcessHandle> children = process.descendants().toList();
        process.destroy();
        children.forEach(ProcessHandle::destroy);
    }

    @Override
    public String toString() {
        return "the job at offset %d of %s-%d".formatted(message.offset(), message.topic(), message.partition());
    }
}
