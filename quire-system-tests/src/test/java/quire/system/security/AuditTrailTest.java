package quire.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.ClusterSecurity;
import quire.system.TestCluster;

class AuditTrailTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3).set("journals", 2);

    private static final ClusterSecurity SECURITY = new ClusterSecurity(CLUSTER);

    @Test
    void aTopicThatIsDeletedByIdIsNamedApartFromOneThatIsNot() throws Exception {
        var unknown = new Uuid(7, 7);
        try (Admin admin = Admin.create(
                SECURITY.settings(SECURITY.createTenants(List.of("acme")).getFirst()))) {
            Uuid id = admin.createTopics(List.of(new NewTopic("payments", 1, (short) 3)))
                    .topicId("payments")
                    .get();
            admin.deleteTopics(TopicCollection.ofTopicIds(List.of(id, unknown)));
        }

        awaitLine("action=\"DeleteTopics acme.payments\" outcome=\"done\"");
        awaitLine("action=\"DeleteTopics id:" + unknown + "\" outcome=\"{UNKNOWN_TOPIC_ID=1}\"");
    }

    @Test
    void aChangeIsRecordedWithItsSettingsAndOffsets() throws Exception {
        try (Admin admin = Admin.create(
                SECURITY.settings(SECURITY.createTenants(List.of("shop")).getFirst()))) {
            admin.createTopics(List.of(new NewTopic("orders", 1, (short) 3).configs(Map.of("retention.ms", "-1"))))
                    .all()
                    .get();
            var shorten = new AlterConfigOp(new ConfigEntry("retention.ms", "1000"), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(
                            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "orders"), List.of(shorten)))
                    .all()
                    .get();
            admin.deleteRecords(Map.of(new TopicPartition("orders", 0), RecordsToDelete.beforeOffset(0)))
                    .all()
                    .get();
        }

        awaitLine("action=\"CreateTopics shop.orders {retention.ms=-1}\"");
        awaitLine("action=\"IncrementalAlterConfigs shop.orders {retention.ms=1000}\"");
        awaitLine("action=\"DeleteRecords shop.orders {0=0}\"");
    }

    @Test
    void anOperatorsRefusedRevocationAndDeletionAreRecorded() {
        assertThat(SECURITY.quire("tenant", "revoke", "acne.old").err()).contains("no login");
        assertThat(SECURITY.quire("tenant", "delete", "amce").err()).contains("no tenant");

        awaitLine("outcome=\"refused: there is no login acne.old");
        awaitLine("outcome=\"refused: there is no tenant amce");
    }

    private static void awaitLine(String part) {
        Await.until(
                "a node has logged " + part,
                Duration.ofSeconds(30),
                () -> CLUSTER.nodes().stream().anyMatch(node -> node.log().contains(part)));
    }
}
