package quire.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.Processes;
import quire.system.TestCluster;

/** Kafka's own tools and {@code quire group} against a healthy cluster, and what clients hear of missing features. */
class ToolsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3);

    @Test
    void kafkasTopicAndConfigToolsManageATopic() {
        tool("TopicCommand", "--create --topic acme.logs --partitions 2 --config retention.ms=60000")
                .checked();
        tool("TopicCommand", "--alter --topic acme.logs --partitions 3").checked();
        tool("ConfigCommand", "--alter --topic acme.logs --add-config retention.bytes=5000000")
                .checked();

        assertThat(tool("TopicCommand", "--describe --topic acme.logs").checked())
                .contains("PartitionCount: 3", "ReplicationFactor: 3", "retention.ms=60000");
        assertThat(tool("ConfigCommand", "--describe --topic acme.logs --all").checked())
                .contains("retention.bytes=5000000", "min.insync.replicas=2");

        tool("TopicCommand", "--delete --topic acme.logs").checked();
        assertThat(tool("TopicCommand", "--list").checked()).doesNotContain("acme.logs");
    }

    @Test
    void kafkasGroupToolShowsResetsAndDeletesAGroup() {
        topicWithFiveMessages("acme.mail");
        String tool = "consumer.group.ConsumerGroupCommand";
        tool("consumer.ConsoleConsumer", "--topic acme.mail --group acme.post --from-beginning --max-messages 5")
                .checked();

        tool(tool, "--group acme.post --reset-offsets --topic acme.mail --shift-by -2 --execute")
                .checked();
        assertThat(tool(tool, "--group acme.post --describe").checked()).containsPattern("acme.mail +0 +3 +5 +2 ");
        assertThat(tool(tool, "--list").checked()).contains("acme.post");

        assertThat(tool(tool, "--group acme.post --delete-offsets --topic acme.mail")
                        .checked())
                .contains("Successful");
        assertThat(tool(tool, "--group acme.post --delete").checked()).contains("successful");
        assertThat(tool(tool, "--list").checked()).doesNotContain("acme.post");
    }

    @Test
    void quireGroupShowsLagAndMovesOnlyAGroupThatHasStopped() {
        topicWithFiveMessages("shop.orders");
        quire("group seek shop.billing --topic shop.orders --to 2").checked();
        assertThat(quire("group describe shop.billing").checked())
                .contains("a lag of 3")
                .containsPattern("shop.orders +0 +2 +5 +3 ");

        try (var consumer = consumer("shop.billing")) {
            consumer.subscribe(new SubscriptionPattern("shop\\..*"));
            assertThat(take(3, consumer)).containsExactly("c", "d", "e");
            assertThat(quire("group list shop.").checked()).containsPattern("shop.billing +consumer +stable");
            assertThat(quire("group seek shop.billing --to start").err()).contains("has members");
            assertThat(quire("group seek shop.billing --to end --back-only").err())
                    .contains("has members");
            assertThat(quire("group delete shop.billing").err()).contains("has members");
        }

        assertThat(quire("group seek shop.billing --to 2020-01-01T00:00:00Z --dry-run")
                        .checked())
                .containsPattern("shop.orders +0 +5 +0");
        assertThat(quire("group describe shop.billing --json").checked()).contains("\"lag\" : 0");
        quire("group delete shop.billing").checked();
        assertThat(quire("group describe shop.billing").err()).contains("there is no group");
    }

    @Test
    void theSeekThatTheRunbookAdvisesAfterALossSkipsNothing() throws InterruptedException {
        List<String> topics = List.of("mill.ahead", "mill.behind", "mill.unread");
        topics.forEach(ToolsTest::topicWithFiveMessages);
        Instant time = Instant.now().plusMillis(1);
        Thread.sleep(2);
        CLUSTER.quireWithInput("f\n", "produce", "mill.ahead").checked();
        quire("group seek mill.g --topic mill.ahead --to end").checked();
        quire("group seek mill.g --topic mill.behind --to 2").checked();

        quire("group seek mill.g --to " + time + " --back-only --topic " + String.join(" --topic ", topics))
                .checked();

        assertThat(quire("group describe mill.g").checked())
                .containsPattern("mill.ahead +0 +5 +6 ")
                .containsPattern("mill.behind +0 +2 +5 ")
                .containsPattern("mill.unread +0 +0 +5 ");
    }

    /** By its epoch a commit is found to lie beyond a loss, however late the time that the operator gives. */
    @Test
    void theSeekThatTheRunbookAdvisesKeepsACommitsEpoch() throws Exception {
        topicWithFiveMessages("kiln.t");
        var partition = new TopicPartition("kiln.t", 0);
        var commit = new OffsetAndMetadata(4, Optional.of(1), "its own");
        Admin admin = CLUSTER.admin();
        admin.alterConsumerGroupOffsets("kiln.g", Map.of(partition, commit))
                .all()
                .get();

        quire("group seek kiln.g --to 2100-01-01T00:00:00Z --back-only").checked();
        assertThat(admin.listConsumerGroupOffsets("kiln.g")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .containsEntry(partition, commit);

        quire("group seek kiln.g --to 3 --back-only").checked();
        assertThat(admin.listConsumerGroupOffsets("kiln.g")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .containsEntry(partition, new OffsetAndMetadata(3, Optional.of(1), ""));
    }

    @Test
    void anUnknownCleanupPolicyIsRefusedByName() {
        Processes.Result result = tool("TopicCommand", "--create --topic acme.table --config cleanup.policy=archive");

        assertThat(result.exitCode()).isNotZero();
        assertThat(result.out()).contains("cleanup.policy");
    }

    private static void topicWithFiveMessages(String topic) {
        CLUSTER.createTopic(topic, 1);
        CLUSTER.quireWithInput("a\nb\nc\nd\ne\n", "produce", topic).checked();
    }

    private static KafkaConsumer<String, String> consumer(String group) {
        Map<String, Object> settings = CLUSTER.clientSettings();
        settings.putAll(Map.of("group.id", group, "group.protocol", "consumer"));
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    private static List<String> take(int count, KafkaConsumer<String, String> consumer) {
        List<String> values = new ArrayList<>();
        Await.until(count + " messages have come", PATIENCE, () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            return values.size() >= count;
        });
        return values;
    }

    private static Processes.Result tool(String name, String arguments) {
        return Processes.run("", StockClient.kafkaTool(name, CLUSTER.bootstrap(), arguments.split(" ")));
    }

    private static Processes.Result quire(String arguments) {
        return CLUSTER.quire(arguments.split(" "));
    }
}
