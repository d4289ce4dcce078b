package quire.system.faults;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.system.NodeProcess;
import quire.system.TestCluster;

/** Every node's disk is equally slow, which the cluster bears while all nodes run. */
class SlowDisksTest {
    private static final String TOPIC = "orders";
    private static final int PARTITIONS = 12;
    private static final Duration FLUSH = Duration.ofMillis(1100);

    /** If the dead node led none of the partitions, writes can resume in time with the shorter flushes. */
    private static final Duration SLOWER_FLUSH = Duration.ofMillis(2000);

    @Test
    void writesResumeWithinTwentySecondsOfTheActiveControllersDeath(@TempDir Path home) throws Exception {
        assertWritesResumeWithin(20, FLUSH, home);
    }

    @Test
    @ExpectedToFail(value = "The failover takes about twelve flushes in a row", withExceptions = TimeoutException.class)
    void writesResumeWithinTenSecondsOfTheActiveControllersDeath(@TempDir Path home) throws Exception {
        assertWritesResumeWithin(10, SLOWER_FLUSH, home);
    }

    private static void assertWritesResumeWithin(int seconds, Duration flush, Path home) throws Exception {
        assumeTrue(Equipment.available(false).contains(Equipment.FLUSH_HOOK), Equipment.FLUSH_HOOK.requirement);
        TestCluster cluster = TestCluster.ofNodes(3).javaOptions("-Xmx256m");
        try (var testbed = new Testbed(cluster, home, Set.of(Equipment.FLUSH_HOOK))) {
            testbed.start();
            cluster.createTopic(TOPIC, PARTITIONS);
            var producer = new KafkaProducer<>(
                    Map.of("bootstrap.servers", cluster.bootstrap()), new StringSerializer(), new StringSerializer());
            try {
                writeToAll(producer).get();
                NodeProcess controller = cluster.controllerLeader();
                for (NodeProcess node : cluster.nodes()) {
                    testbed.flushHook().delay(node, flush);
                }
                writeToAll(producer).get();

                controller.kill();

                writeToAll(producer).get(seconds, TimeUnit.SECONDS);
            } finally {
                producer.close(Duration.ZERO);
                cluster.killAll();
            }
        }
    }

    private static CompletableFuture<Void> writeToAll(KafkaProducer<String, String> producer) {
        return CompletableFuture.allOf(IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> write(producer, partition))
                .toArray(CompletableFuture[]::new));
    }

    private static CompletableFuture<Void> write(KafkaProducer<String, String> producer, int partition) {
        var written = new CompletableFuture<Void>();
        var _ = producer.send(new ProducerRecord<>(TOPIC, partition, "order", "paid"), (_, failure) -> {
            if (failure == null) {
                written.complete(null);
            } else {
                written.completeExceptionally(failure);
            }
        });
        return written;
    }
}
