package quire.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import quire.system.Processes;
import quire.system.TestCluster;

/** A tenant's application: a producer and a group's consumer of one stock client, on a topic of their own. */
final class Application implements AutoCloseable {
    static final int PARTITIONS = 6;
    /** Longer than the blocks in which kcat reads its input, so each line pushes the one before it through. */
    private static final String VALUE = "compressible ".repeat(100).strip();

    private static final Duration EXIT_LIMIT = Duration.ofSeconds(60);

    private final StockClient client;
    private final TestCluster cluster;
    private final List<String> producerSettings;
    private final List<String> consumerSettings;
    private final String topic;
    private final Path errors;
    private final Path output;
    private final List<String> sent = new ArrayList<>();
    private int firstKey;
    private Process producer;
    private Process consumer;

    Application(StockClient client, TestCluster cluster, boolean impatient) {
        this(
                client,
                cluster,
                impatient ? client.impatientSettings(false) : List.of(),
                impatient ? client.impatientSettings(true) : List.of());
    }

    Application(StockClient client, TestCluster cluster, List<String> producerSettings, List<String> consumerSettings) {
        this.client = client;
        this.cluster = cluster;
        this.producerSettings = producerSettings;
        this.consumerSettings = consumerSettings;
        topic = client.name().toLowerCase(Locale.ROOT).replace('_', '-') + ".orders";
        errors = cluster.directory().resolve(topic + ".log");
        output = cluster.directory().resolve(topic + ".out");
        cluster.createTopic(topic, PARTITIONS);
        producer = startProducer();
        consumer = startConsumer();
    }

    String topic() {
        return topic;
    }

    long sentBytes() {
        return (long) sent.size() * VALUE.length();
    }

    /** Enough keys to reach every partition. */
    void sendSome() {
        var input = new PrintStream(producer.getOutputStream());
        for (int count = 0; count < 50; count++) {
            String key = "key-" + (firstKey + sent.size());
            input.println(client.inputLine(key, VALUE));
            sent.add(client.outputLine(key, VALUE));
        }
        input.flush();
    }

    /** All but the very last message, which a producer may hold back until its input goes on or ends. */
    boolean hasCaughtUp() {
        assertThat(producer.isAlive() && consumer.isAlive())
                .withFailMessage(() -> this + " has stopped: " + read(errors))
                .isTrue();
        return received().containsAll(sent.subList(0, sent.size() - 1));
    }

    boolean hasReceivedAll() {
        return received().containsAll(sent);
    }

    void finishProducing() throws IOException {
        producer.getOutputStream().close();
        assertThat(Processes.awaitExit(producer, EXIT_LIMIT, this + "'s producer"))
                .withFailMessage(() -> this + "'s producer failed: " + read(errors))
                .isZero();
    }

    /** A producer that isn't idempotent may repeat a message, and so may a consumer after a rebalance. */
    void stopConsumingHavingSeenExactlyWhatWasSent() {
        consumer.destroy();
        Processes.awaitExit(consumer, EXIT_LIMIT, this + "'s consumer");
        assertThat(received()).as("what %s received", this).isEqualTo(new HashSet<>(sent));
    }

    /** Starts both processes again, and forgets what the earlier ones sent and received. */
    void restart() {
        firstKey += sent.size();
        sent.clear();
        producer = startProducer();
        consumer = startConsumer();
    }

    private Process startProducer() {
        return start(new ProcessBuilder(client.producer(topic, cluster.bootstrap(), producerSettings))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD));
    }

    private Process startConsumer() {
        return start(new ProcessBuilder(client.consumer(topic, cluster.bootstrap(), consumerSettings))
                .redirectOutput(output.toFile()));
    }

    private Process start(ProcessBuilder builder) {
        return Processes.start(builder.redirectError(ProcessBuilder.Redirect.appendTo(errors.toFile())));
    }

    private Set<String> received() {
        return new HashSet<>(read(output).lines().toList());
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        producer.destroyForcibly();
        consumer.destroyForcibly();
    }

    @Override
    public String toString() {
        return client.name();
    }
}
