package quire.system.clients;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.TestCluster;

class RebalanceTest {
    private static final String TOPIC = "acme.orders";
    private static final String GROUP = "acme.billing";

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3);

    private final List<KafkaConsumer<String, String>> members = new ArrayList<>();

    @AfterEach
    void leave() {
        members.forEach(KafkaConsumer::close);
    }

    @Test
    void aGroupSharesItsPartitionsWhileItMovesToTheNewProtocolAndLosesItsCoordinator() throws Exception {
        cluster.createTopic(TOPIC, 6);
        join("classic");
        join("classic");
        awaitEachHolding(3);

        join("consumer");
        awaitEachHolding(2);

        int coordinator = cluster.admin()
                .describeConsumerGroups(List.of(GROUP))
                .all()
                .get()
                .values()
                .iterator()
                .next()
                .coordinator()
                .id();
        cluster.node(coordinator).kill();
        cluster.admin()
                .createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(12)))
                .all()
                .get();
        awaitEachHolding(4);
    }

    private void join(String protocol) {
        Map<String, Object> settings = cluster.clientSettings();
        settings.putAll(Map.of("group.id", GROUP, "group.protocol", protocol));
        var member = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        members.add(member);
        member.subscribe(List.of(TOPIC));
    }

    private void awaitEachHolding(int partitions) {
        Await.until("each member holds " + partitions + " partitions of its own", Duration.ofSeconds(60), () -> {
            members.forEach(member -> member.poll(Duration.ofMillis(50)));
            long held = members.stream()
                    .flatMap(member -> member.assignment().stream())
                    .distinct()
                    .count();
            return held == (long) partitions * members.size()
                    && members.stream().allMatch(member -> member.assignment().size() == partitions);
        });
    }
}
