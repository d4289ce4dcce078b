package quire.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import quire.system.Clients;
import quire.system.Distribution;
import quire.system.Processes;

/**
 * How to run each tested client as a process. A producer sends its input's lines, {@code KEY tab VALUE}, compressed and
 * with the header {@code origin: test}, and exits with 0 once all are acknowledged. A consumer is in a group named after
 * its topic, prints {@code HEADER tab KEY tab VALUE}, and commits and leaves on SIGTERM.
 */
public enum StockClient {
    JAVA_CLASSIC,
    JAVA_CONSUMER,
    CONSOLE_TOOLS,
    KCAT,
    PYTHON,
    KAFKAJS;

    /** The settings that docs/use/clients.md gives to bound the wait on a silent node. */
    List<String> impatientSettings(boolean consumer) {
        return switch (this) {
            case JAVA_CLASSIC, JAVA_CONSUMER, CONSOLE_TOOLS ->
                Clients.settings("").entrySet().stream()
                        .filter(setting -> !setting.getKey().equals("bootstrap.servers"))
                        .map(Object::toString)
                        .toList();
            case KCAT, PYTHON ->
                join(
                        List.of("socket.timeout.ms=3000", "socket.connection.setup.timeout.ms=2000"),
                        consumer ? List.of() : List.of("request.timeout.ms=3000"));
            case KAFKAJS -> List.of("impatient");
        };
    }

    List<String> producer(String topic, String bootstrap, List<String> settings) {
        return switch (this) {
            case CONSOLE_TOOLS ->
                join(
                        kafkaTool("ConsoleProducer", bootstrap, "--topic", topic, "--compression-codec", "snappy"),
                        each("--reader-property", List.of("parse.key=true", "parse.headers=true")),
                        each("--command-property", settings));
            case KCAT ->
                join(
                        List.of("kcat", "-E", "-P", "-b", bootstrap, "-t", topic, "-K", "\t", "-H", "origin=test"),
                        each("-X", join(List.of("compression.type=lz4"), settings)));
            default -> program("produce", topic, bootstrap, settings);
        };
    }

    List<String> consumer(String topic, String bootstrap, List<String> settings) {
        return switch (this) {
            case CONSOLE_TOOLS ->
                join(
                        kafkaTool("consumer.ConsoleConsumer", bootstrap, "--topic", topic, "--group", topic),
                        each("--formatter-property", List.of("print.key=true", "print.headers=true")),
                        each("--command-property", join(List.of("auto.offset.reset=earliest"), settings)));
            case KCAT ->
                join(
                        List.of("kcat", "-E", "-u", "-b", bootstrap, "-f", "%h\t%k\t%s\n"),
                        each("-X", join(List.of("auto.offset.reset=earliest"), settings)),
                        List.of("-G", topic, topic));
            case JAVA_CONSUMER ->
                program("consume", topic, bootstrap, join(List.of("group.protocol=consumer"), settings));
            default -> program("consume", topic, bootstrap, settings);
        };
    }

    String inputLine(String key, String value) {
        return (this == CONSOLE_TOOLS ? "origin:test\t" : "") + key + "\t" + value;
    }

    String outputLine(String key, String value) {
        return (this == KCAT ? "origin=test\t" : "origin:test\t") + key + "\t" + value;
    }

    /** For the clients that are libraries: a small program of ours around them. */
    List<String> program(String verb, String topic, String bootstrap, List<String> settings) {
        return join(script("client"), List.of(verb, topic, "bootstrap.servers=" + bootstrap), settings);
    }

    /** For Python and kafkajs. It gives {@code FROM OFFSET KEY VALUE} for each message of partition 0 from each offset on. */
    List<String> readToEnd(String bootstrap, String topic, long end, List<Long> offsets) {
        return readToEnd(bootstrap, topic, end, 1 << 20, offsets);
    }

    List<String> readToEnd(String bootstrap, String topic, long end, int fetchBytes, List<Long> offsets) {
        return Processes.run(
                        "",
                        join(
                                script("to-end"),
                                List.of(bootstrap, topic, "" + end, "" + fetchBytes),
                                offsets.stream().map(Object::toString).toList()))
                .checked()
                .lines()
                .toList();
    }

    /** The same for Java, of the one partition that is assigned to it. */
    static List<ConsumerRecord<String, String>> readToEnd(KafkaConsumer<String, String> consumer, long offset) {
        TopicPartition partition = consumer.assignment().iterator().next();
        long end = consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L);
        List<ConsumerRecord<String, String>> read = new ArrayList<>();
        consumer.seek(partition, offset);
        for (long start = System.nanoTime(); consumer.position(partition) < end; ) {
            assertThat(Duration.ofNanos(System.nanoTime() - start))
                    .as("reading from %d", offset)
                    .isLessThan(Duration.ofMinutes(2));
            consumer.poll(Duration.ofMillis(100)).forEach(read::add);
        }
        return read;
    }

    private List<String> script(String name) {
        String scripts = Distribution.checkout() + "/quire-system-tests/src/test/resources/clients/";
        return switch (this) {
            case PYTHON -> List.of("/usr/bin/python3", scripts + name + ".py");
            case KAFKAJS ->
                List.of(
                        "env",
                        "NODE_PATH=" + Distribution.checkout().resolve(".tools/node_modules"),
                        "node",
                        scripts + name + ".js");
            default -> java(JavaClient.class.getName());
        };
    }

    /** What a script in Kafka's {@code bin/} runs. */
    public static List<String> kafkaTool(String name, String bootstrap, String... arguments) {
        return join(
                java("org.apache.kafka.tools." + name), List.of("--bootstrap-server", bootstrap), List.of(arguments));
    }

    private static List<String> java(String mainClass) {
        return List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx128m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass);
    }

    private static List<String> each(String option, List<String> values) {
        return values.stream().flatMap(value -> Stream.of(option, value)).toList();
    }

    @SafeVarargs
    private static List<String> join(List<String>... parts) {
        List<String> joined = new ArrayList<>();
        for (List<String> part : parts) {
            joined.addAll(part);
        }
        return joined;
    }
}
