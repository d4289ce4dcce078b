package quire.system.differential.service;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.jspecify.annotations.Nullable;
import quire.system.Await;
import quire.system.Directories;
import quire.system.Distribution;
import quire.system.PortBlock;
import quire.system.Processes;
import quire.system.differential.sequence.RestartStep;

/**
 * Apache Kafka, as one node. That node leads everything, so it can be sent exactly the requests that each of Quire's
 * nodes is sent, wherever Quire has put the partitions and groups.
 */
public final class KafkaService implements ComparedService {
    private static final Duration LIMIT = Duration.ofMinutes(2);
    private static final String SETTINGS = """
            node.id=1
            process.roles=broker,controller
            listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d
            controller.quorum.voters=1@127.0.0.1:%2$d
            controller.listener.names=CONTROLLER
            log.dirs=%s
            auto.create.topics.enable=false
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=3
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=3
            log.index.size.max.bytes=65536
            log.segment.delete.delay.ms=1000
            # Kafka is restarted more often than its default of 30 s, and would never close deleted topics' files.
            log.initial.task.delay.ms=1000
            log.cleaner.dedupe.buffer.size=4194304
            # As in Quire.
            group.initial.rebalance.delay.ms=0
            group.consumer.assignor.offload.enable=false
            # Nothing here may depend on the time.
            group.consumer.assignment.interval.ms=0
            group.consumer.session.timeout.ms=600000
            group.consumer.max.session.timeout.ms=600000
            broker.session.timeout.ms=60000
            max.incremental.fetch.session.cache.slots=100000
            # These keep the waits for metadata and for a snapshot short.
            metadata.log.max.snapshot.interval.ms=1000
            metadata.max.retention.ms=10000
            metadata.max.idle.interval.ms=25
            controller.quorum.append.linger.ms=1
            """;

    /** Every client of it is then like a tenant's owner. */
    private static final String WITH_ACLS = """
            authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
            super.users=User:ANONYMOUS
            """;

    private final Path directory;
    private final boolean hasAcls;
    private final PortBlock ports = PortBlock.reserve();
    private String classPath = "";
    private @Nullable Process process;

    public KafkaService(Path directory, boolean hasAcls) {
        this.hasAcls = hasAcls;
        this.directory = directory;
    }

    @Override
    public void start() {
        String script =
                Distribution.checkout().resolve("benchmarks/kafka/cluster").toString();
        classPath = Processes.run(script, "jars").checked().strip() + "/*";
        try {
            Files.writeString(
                    settings(),
                    SETTINGS.formatted(ports.first(), ports.first() + 1, data()) + (hasAcls ? WITH_ACLS : ""));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Processes.run("", java("kafka.tools.StorageTool", "format", "-t", "Y29tcGFyZS13aXRoLXF1aQ", "-c"))
                .checked();
        launch();
    }

    /** Always a clean stop: alone and killed, Kafka may forget what it has confirmed, such as a DeleteRecords. */
    @Override
    public void restart(RestartStep restart) {
        awaitSnapshot();
        Process running = Objects.requireNonNull(process);
        running.destroy();
        Processes.awaitExit(running, LIMIT, "Kafka");
        launch();
    }

    /** If it had to replay its metadata, Kafka would give a topic the settings of a deleted one of the same name. */
    private void awaitSnapshot() {
        long committed = committedMetadata();
        Await.until("Kafka has a snapshot of its metadata", LIMIT, () -> {
            try (Stream<Path> files = Files.list(data().resolve(Topic.CLUSTER_METADATA_TOPIC_PARTITION.toString()))) {
                return files.map(file -> file.getFileName().toString())
                        .filter(name -> name.matches("\\d+-\\d+\\.checkpoint"))
                        .anyMatch(name -> Long.parseLong(name.substring(0, name.indexOf('-'))) >= committed);
            }
        });
    }

    private void launch() {
        Path log = directory.resolve("kafka.log");
        Process started = Processes.start(new ProcessBuilder(java("kafka.Kafka"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile())));
        process = started;
        Await.until("Kafka serves; see " + log, LIMIT, () -> {
            if (!started.isAlive()) {
                throw new AssertionError("Kafka has exited; see " + log);
            }
            return RecoveryCheck.servesAll(this);
        });
        awaitMetadata();
    }

    @Override
    public boolean confirmsEarly() {
        return true;
    }

    /** The broker shows how far it has read before it acts on what it read, so this waits for one record more. */
    @Override
    public void awaitMetadata() {
        try (Pipe pipe = connect(1)) {
            awaitOffset(pipe, awaitOffset(pipe, committedMetadata() - 1) + 1);
        }
    }

    private long committedMetadata() {
        try (Pipe pipe = connect(1)) {
            return pipe.ask(DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION), 0)
                    .requiredAt("/topics/0/partitions/0/highWatermark")
                    .asLong();
        }
    }

    private static long awaitOffset(Pipe pipe, long wanted) {
        var question =
                new ApiVersionsRequestData().setClientSoftwareName("test").setClientSoftwareVersion("1");
        long deadline = System.nanoTime() + LIMIT.toNanos();
        while (System.nanoTime() - deadline < 0) {
            long offset = pipe.ask(question, 3).path("finalizedFeaturesEpoch").asLong();
            if (offset >= wanted) {
                return offset;
            }
            Await.sleep(Duration.ofMillis(15));
        }
        throw new AssertionError("Kafka's broker never read its metadata up to " + wanted);
    }

    private List<String> java(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx768m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                classPath));
        command.addAll(List.of(arguments));
        command.add(settings().toString());
        return command;
    }

    private Path settings() {
        return directory.resolve("kafka.properties");
    }

    private Path data() {
        return directory.resolve("kafka");
    }

    @Override
    public List<Integer> nodes() {
        return List.of(1);
    }

    @Override
    public int replicationFactor() {
        return 1;
    }

    @Override
    public int port(int node) {
        return ports.first();
    }

    @Override
    public void close() {
        if (process != null) {
            Processes.awaitExit(process.destroyForcibly(), LIMIT, "Kafka");
        }
        Directories.delete(data());
        ports.close();
    }
}
