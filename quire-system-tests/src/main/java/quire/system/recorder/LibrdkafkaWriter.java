package quire.system.recorder;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import quire.system.Await;
import quire.system.Processes;
import quire.system.history.Event.InfersDelivery;
import quire.system.history.Event.Write;
import quire.system.history.Event.Writer;

/**
 * An idempotent librdkafka producer, in a process of its own, whose every send is recorded. One thread sends. Unlike
 * Java's, it takes a batch's success as proof of all before it, and starts afresh when one is called out of order.
 */
public final class LibrdkafkaWriter implements AutoCloseable {
    static final List<String> PUBLISHED_TIMEOUTS =
            List.of("socket.timeout.ms=3000", "socket.connection.setup.timeout.ms=2000", "request.timeout.ms=3000");

    static final String PYTHON = "/usr/bin/python3";
    private static final int MESSAGE_BYTES = 200;
    private static final Duration ANSWER_LIMIT = Duration.ofSeconds(90);

    private record Sent(long askedAt, TopicPartition partition, int checksum) {}

    private final RecordingSession session;
    private final String name;
    private final Process process;
    private final PrintWriter input;
    private final CompletableFuture<Void> reports;
    private final Map<Long, Sent> unanswered = new ConcurrentHashMap<>();
    private final Map<TopicPartition, Long> newestAcknowledgedSend = new ConcurrentHashMap<>();
    private long nextSequence;

    /** @param wrapper a command prefix, such as one that enters a network namespace */
    LibrdkafkaWriter(RecordingSession session, Writer writer, List<String> wrapper, List<String> settings) {
        this.session = session;
        name = writer.name();
        session.history.add(writer);
        session.history.add(new InfersDelivery(name));
        List<String> command = new ArrayList<>(wrapper);
        command.addAll(List.of(
                PYTHON,
                "-c",
                script("librdkafka-writer.py"),
                "bootstrap.servers=" + session.bootstrap,
                "client.id=" + name));
        command.addAll(settings);
        process = Processes.start(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
        input = new PrintWriter(process.outputWriter(), true);
        reports = CompletableFuture.runAsync(
                () -> process.inputReader().lines().forEach(this::record),
                task -> Thread.ofPlatform().name(name).daemon().start(task));
    }

    public static boolean isInstalled() {
        return Files.isExecutable(Path.of(PYTHON))
                && Processes.run(PYTHON, "-c", "import confluent_kafka").exitCode() == 0;
    }

    public void send(TopicPartition partition) {
        long sequence = nextSequence++;
        byte[] value = RecordedPayloads.value(MESSAGE_BYTES);
        long askedAt = session.now();
        unanswered.put(sequence, new Sent(askedAt, partition, RecordedPayloads.checksum(value)));
        input.println(String.join(
                " ",
                Long.toString(sequence),
                partition.topic(),
                Integer.toString(partition.partition()),
                Long.toString(Write.timestampOf(askedAt)),
                new String(RecordedPayloads.key(name, sequence), StandardCharsets.UTF_8),
                HexFormat.of().formatHex(value)));
    }

    /** Waits for the fate of every message, or for the producer's death. */
    public void flush() {
        Await.until(name + " has its answers", ANSWER_LIMIT, () -> unanswered.isEmpty() || reports.isDone());
    }

    /** Whether each of these partitions has acknowledged a message that was sent after that time. */
    boolean hasWrittenSince(long time, List<TopicPartition> partitions) {
        return partitions.stream().allMatch(partition -> newestAcknowledgedSend.getOrDefault(partition, 0L) > time);
    }

    @Override
    public void close() {
        input.close();
        try {
            int exitCode = Processes.awaitExit(process, ANSWER_LIMIT, name);
            if (exitCode != 0 || !reports.thenApply(_ -> unanswered.isEmpty()).join()) {
                session.history.mishap(name + " died with " + unanswered.size() + " messages unanswered");
            }
        } catch (AssertionError stuck) {
            session.history.mishap(stuck.toString());
        }
        List.copyOf(unanswered.keySet()).forEach(sequence -> record(sequence, -1, false));
    }

    private void record(String report) {
        String[] words = report.split(" ", 3);
        boolean acknowledged = words.length == 2;
        if (!acknowledged) {
            session.history.mishap(name + " gave up on message " + words[0] + ": " + words[2]);
        }
        record(Long.parseLong(words[0]), acknowledged ? Long.parseLong(words[1]) : -1, acknowledged);
    }

    /** A message that was given up on may or may not be stored, like one that timed out. */
    private void record(long sequence, long offset, boolean acknowledged) {
        Sent sent = unanswered.get(sequence);
        if (sent == null) {
            return;
        }
        session.history.add(new Write(
                sent.askedAt(),
                session.now(),
                name,
                sequence,
                session.nameOf(sent.partition()),
                sent.checksum(),
                offset,
                acknowledged ? "" : Errors.REQUEST_TIMED_OUT.name()));
        if (acknowledged) {
            newestAcknowledgedSend.merge(sent.partition(), sent.askedAt(), Math::max);
        }
        unanswered.remove(sequence);
    }

    static String script(String name) {
        try (InputStream source = Objects.requireNonNull(LibrdkafkaWriter.class.getResourceAsStream(name))) {
            return new String(source.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
