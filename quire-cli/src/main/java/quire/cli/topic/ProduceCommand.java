package quire.cli.topic;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.admin.Answers;
import quire.cli.support.CommandFailure;
import quire.cli.support.KafkaClients;
import quire.cli.support.Output;

@Command(
        name = "produce",
        description = "Send each line of stdin as a message. Succeeds only if all are acknowledged.",
        footer = """

                Examples:
                  echo hello | quire topic produce acme.orders
                  quire topic produce acme.orders --key-separator : < keyed-lines.txt""")
final class ProduceCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TOPIC")
    String topic;

    @Option(
            names = {"-p", "--partition"},
            paramLabel = "N",
            description = "Default: by key, or any.")
    @Nullable
    Integer partition;

    @Option(
            names = "--key-separator",
            paramLabel = "TEXT",
            description = "What comes before this in a line is the key.")
    @Nullable
    String keySeparator;

    @Mixin
    KafkaClients clients;

    @Mixin
    Output output;

    private final AtomicLong acknowledged = new AtomicLong();
    private final AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();

    @Override
    public Integer call() throws IOException {
        Producer<byte[], byte[]> producer = clients.producer();
        try {
            checkDestination(producer);
            sendLines(producer);
            producer.flush();
        } finally {
            producer.close(Duration.ZERO);
        }
        Exception failure = firstFailure.get();
        if (failure != null) {
            String why = failure instanceof TimeoutException
                    ? "the cluster didn't take it in time; `quire status` says why"
                    : failure.getMessage();
            throw new CommandFailure(acknowledged + " acknowledged, but a message failed: " + why);
        }
        output.print(
                Map.of("topic", topic, "acknowledged", acknowledged.get()),
                () -> "Sent " + acknowledged + (acknowledged.get() == 1 ? " message" : " messages") + " to " + topic
                        + ".");
        return 0;
    }

    private void checkDestination(Producer<byte[], byte[]> producer) {
        try {
            int count = producer.partitionsFor(topic).size();
            if (partition != null && (partition < 0 || partition >= count)) {
                throw new CommandFailure(topic + " has no partition " + partition + ": its last is " + (count - 1));
            }
        } catch (TimeoutException e) {
            throw e.getCause() instanceof UnknownTopicOrPartitionException ? Answers.noSuchTopic(topic) : e;
        }
    }

    private void sendLines(Producer<byte[], byte[]> producer) throws IOException {
        var lines = new BufferedInputStream(System.in);
        String separator = keySeparator == null ? "" : new String(keySeparator.getBytes(UTF_8), ISO_8859_1);
        for (String line; firstFailure.get() == null && (line = readLine(lines)) != null; ) {
            int keyEnd = separator.isEmpty() ? -1 : line.indexOf(separator);
            byte[] key = keyEnd < 0 ? null : line.substring(0, keyEnd).getBytes(ISO_8859_1);
            String value = keyEnd < 0 ? line : line.substring(keyEnd + separator.length());
            producer.send(new ProducerRecord<>(topic, partition, key, value.getBytes(ISO_8859_1)), (_, failure) -> {
                if (failure == null) {
                    acknowledged.incrementAndGet();
                } else {
                    firstFailure.compareAndSet(null, failure);
                }
            });
        }
    }

    /** Only a line feed ends a line. Latin-1 has a character for every byte, so the rest pass through whatever their encoding. */
    private static @Nullable String readLine(InputStream in) throws IOException {
        var line = new StringBuilder();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) {
                return line.isEmpty() ? null : line.toString();
            }
            line.append((char) next);
        }
        return line.toString();
    }
}
