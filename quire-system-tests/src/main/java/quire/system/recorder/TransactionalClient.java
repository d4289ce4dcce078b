package quire.system.recorder;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import quire.system.Processes;

/** One instance of a stock transactional producer. Once a call has thrown a {@link KafkaException}, it is only closed. */
interface TransactionalClient extends AutoCloseable {
    int TIMEOUT_MILLIS = 5000;

    record Part(TopicPartition partition, @Nullable String key) {}

    /** Fences the instances before it. */
    void init();

    /** Begins a transaction, and waits until each part, {@code WRITER NUMBER PART}, and the group's offset have been accepted. */
    void write(long number, List<Part> parts);

    void end(boolean commits);

    /** Leaves any transaction open, as a crash would. */
    @Override
    void close();

    /** It speaks KIP-890's protocol. */
    final class Java implements TransactionalClient {
        private final String name;
        private final KafkaProducer<String, String> producer;

        Java(RecordingSession session, String name) {
            this.name = name;
            Map<String, Object> settings = session.clientSettings(session.uniqueName(name));
            settings.putAll(
                    Map.of("transactional.id", name, "transaction.timeout.ms", TIMEOUT_MILLIS, "max.block.ms", 15_000));
            producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        }

        @Override
        public void init() {
            producer.initTransactions();
        }

        @Override
        @SuppressWarnings("removal")
        public void write(long number, List<Part> parts) {
            producer.beginTransaction();
            String topic = parts.getFirst().partition().topic();
            for (int part = 0; part < parts.size(); part++) {
                var _ = producer.send(new ProducerRecord<>(
                        topic,
                        parts.get(part).partition().partition(),
                        parts.get(part).key(),
                        name + " " + number + " " + part));
            }
            producer.sendOffsetsToTransaction(
                    Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(number)),
                    new ConsumerGroupMetadata(name));
            producer.flush();
        }

        @Override
        public void end(boolean commits) {
            if (commits) {
                producer.commitTransaction();
            } else {
                producer.abortTransaction();
            }
        }

        @Override
        public void close() {
            producer.close(Duration.ZERO);
        }
    }

    /** It speaks the older protocol, from a process of its own. */
    final class Librdkafka implements TransactionalClient {
        private final Process process;

        Librdkafka(RecordingSession session, String name) {
            List<String> command = new ArrayList<>(List.of(
                    LibrdkafkaWriter.PYTHON,
                    "-c",
                    LibrdkafkaWriter.script("librdkafka-transactions.py"),
                    "bootstrap.servers=" + session.bootstrap,
                    "transactional.id=" + name,
                    "transaction.timeout.ms=" + TIMEOUT_MILLIS));
            command.addAll(LibrdkafkaWriter.PUBLISHED_TIMEOUTS);
            process = Processes.start(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
        }

        @Override
        public void init() {
            call("init");
        }

        @Override
        public void write(long number, List<Part> parts) {
            call("write %s %d %s"
                    .formatted(
                            parts.getFirst().partition().topic(),
                            number,
                            parts.stream()
                                    .map(part -> part.partition().partition() + ":" + Objects.toString(part.key(), ""))
                                    .collect(Collectors.joining(" "))));
        }

        @Override
        public void end(boolean commits) {
            call(commits ? "commit" : "abort");
        }

        private void call(String command) {
            try {
                process.outputWriter().append(command).append('\n').flush();
                String answer = Objects.requireNonNull(process.inputReader().readLine(), "librdkafka has died");
                if (!answer.equals("done")) {
                    throw new KafkaException(answer);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() {
            process.destroyForcibly();
        }
    }
}
