package quire.system.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.TestCluster;

/** Stock clients that use all three nodes get their tenant's quota once, not three times. */
class ClusterQuotasTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3);

    /** With the whole quota on each node it would take 3 s. A slow machine only makes it longer. */
    @Test
    void twelveSecondsWorthOfBytesTakeOverSixThoughThreeNodesShareThem() {
        CLUSTER.createTopic("rate.wide", 24);
        assertThat(IntStream.range(0, 24)
                        .map(index -> CLUSTER.leaderOf("rate.wide", index).id())
                        .distinct())
                .hasSize(3);
        limit("rate", "bytes-in=1000000");
        Map<String, Object> settings = Map.of("bootstrap.servers", CLUSTER.bootstrap());
        long startNanos = System.nanoTime();
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            List<Future<RecordMetadata>> sent = IntStream.range(0, 1200)
                    .mapToObj(number ->
                            producer.send(new ProducerRecord<>("rate.wide", number % 24, null, new byte[10_000])))
                    .toList();
            assertThat(sent).extracting(ack -> ack.get().hasOffset()).containsOnly(true);
        }

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(6));
    }

    @Test
    void noNodeTakesANewGroupOnceTheQuotaIsUsedAndAnyDoesAfterADeletion() throws Exception {
        CLUSTER.createTopic("few.orders", 1);
        List<String> groups =
                IntStream.range(0, 20).mapToObj(number -> "few.g" + number).toList();
        commit("few.first").get();
        KafkaFuture.allOf(groups.stream().map(ClusterQuotasTest::commit).toArray(KafkaFuture<?>[]::new))
                .get();
        int home = coordinatorOf("few.first");
        String other = groups.stream()
                .filter(group -> coordinatorOf(group) != home)
                .findFirst()
                .orElseThrow();
        groups.forEach(ClusterQuotasTest::delete);
        limit("few", "groups=1");

        Await.until("the other node has heard of the first group", Duration.ofSeconds(60), () -> {
            boolean isRefused = commit(other)
                    .toCompletionStage()
                    .handle((_, failure) -> failure != null)
                    .toCompletableFuture()
                    .join();
            if (!isRefused) {
                delete(other);
            }
            return isRefused;
        });
        assertThatThrownBy(commit(other)::get).hasCauseInstanceOf(PolicyViolationException.class);

        delete("few.first");
        assertThat(commit(other)).succeedsWithin(Duration.ofSeconds(60));
    }

    private static void limit(String tenant, String quota) {
        CLUSTER.quire("tenant", "quota", tenant, quota).checked();
    }

    private static int coordinatorOf(String group) {
        return CLUSTER.admin()
                .describeConsumerGroups(List.of(group))
                .all()
                .thenApply(all -> all.values().iterator().next().coordinator().id())
                .toCompletionStage()
                .toCompletableFuture()
                .join();
    }

    private static void delete(String group) {
        CLUSTER.admin()
                .deleteConsumerGroups(List.of(group))
                .all()
                .toCompletionStage()
                .toCompletableFuture()
                .join();
    }

    private static KafkaFuture<Void> commit(String group) {
        return CLUSTER.admin()
                .alterConsumerGroupOffsets(group, Map.of(new TopicPartition("few.orders", 0), new OffsetAndMetadata(0)))
                .partitionResult(new TopicPartition("few.orders", 0));
    }
}
