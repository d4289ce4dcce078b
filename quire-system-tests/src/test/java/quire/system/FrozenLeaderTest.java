package quire.system;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A frozen node closes no connection, so without a front door its clients wait out their own timeouts, however soon it is replaced. */
class FrozenLeaderTest {
    private static final String TOPIC = "orders";

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3).javaOptions("-Xmx256m");

    @Test
    @ExpectedToFail(value = "Java's producer waits 30 s for an answer", withExceptions = TimeoutException.class)
    void aProducerWithDefaultSettingsWritesAgainWithinTenSeconds() throws Exception {
        cluster.createTopic(TOPIC, 1);
        var producer = producer(Map.of("bootstrap.servers", cluster.bootstrap()));
        try {
            producer.send(new ProducerRecord<>(TOPIC, "paid")).get();
            // By the producer's own metadata, so that the next message goes to this node even if the lead has just
            // moved.
            NodeProcess leader = cluster.node(
                    producer.partitionsFor(TOPIC).getFirst().leader().id());
            leader.pause();
            try {
                producer.send(new ProducerRecord<>(TOPIC, "shipped")).get(10, TimeUnit.SECONDS);
            } finally {
                writeThroughAnotherThan(leader);
            }
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    /** A cluster that hasn't failed over at all fails the test with another exception, which isn't expected. */
    private void writeThroughAnotherThan(NodeProcess frozen) throws Exception {
        try (var newcomer =
                producer(Clients.settings(cluster.node(frozen.id() % 3 + 1).address()))) {
            newcomer.send(new ProducerRecord<>(TOPIC, "returned")).get();
        }
    }

    private static KafkaProducer<String, String> producer(Map<String, Object> settings) {
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }
}
