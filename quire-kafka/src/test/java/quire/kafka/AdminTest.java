package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.write;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.model.metadata.Quota;

/** The stock admin client against the front end. */
class AdminTest {
    private static final String ORDERS = "shop.orders";
    private static final ConfigResource ORDERS_SETTINGS = new ConfigResource(ConfigResource.Type.TOPIC, ORDERS);

    private final TestServer node = new TestServer();
    private final Admin admin = node.admin();

    @AfterEach
    void stop() {
        admin.close();
        node.close();
    }

    @Test
    void aTopicIsCreatedGrownAndDeleted() throws Exception {
        Uuid id = admin.createTopics(List.of(orders(Map.of()))).topicId(ORDERS).get();
        assertRefused(create(orders(Map.of())), Errors.TOPIC_ALREADY_EXISTS, "exists");

        admin.createPartitions(Map.of(ORDERS, NewPartitions.increaseTo(5)))
                .all()
                .get();
        assertRefused(
                admin.createPartitions(Map.of(ORDERS, NewPartitions.increaseTo(5)))
                        .all(),
                Errors.INVALID_PARTITIONS,
                "from 6");
        var described = admin.describeTopics(TopicCollection.ofTopicIds(List.of(id)))
                .allTopicIds()
                .get();
        assertThat(described.values())
                .singleElement()
                .satisfies(topic -> assertThat(topic.partitions()).hasSize(5));

        admin.deleteTopics(TopicCollection.ofTopicIds(List.of(id))).all().get();
        assertThat(admin.listTopics().names().get()).isEmpty();
        assertRefused(admin.deleteTopics(List.of(ORDERS)).all(), Errors.UNKNOWN_TOPIC_OR_PARTITION, "");
    }

    @Test
    void aDeletionSaysNoSuchTopicOnlyOnceTheBrokerHasConfirmedThatTheLeadersKnow() {
        node.broker.isOvertaken = _ -> true;
        var request = new DeleteTopicsRequestData().setTopics(List.of(new DeleteTopicState().setName(ORDERS)));

        try (RawClient client = new RawClient(node.port)) {
            assertThat(client.call(request, DeleteTopicsResponseData.class)
                            .responses()
                            .find(ORDERS)
                            .errorCode())
                    .isEqualTo(Errors.REQUEST_TIMED_OUT.code());
        }
    }

    @Test
    void aDryRunCreatesNothing() throws Exception {
        admin.createTopics(List.of(orders(Map.of())), new CreateTopicsOptions().validateOnly(true))
                .all()
                .get();

        assertThat(admin.listTopics().names().get()).isEmpty();
    }

    @Test
    void aDryRunMeetsTheQuotaThatTheRealOneWould() throws Exception {
        node.broker.createTopic(ORDERS, 4);
        node.broker.putTenant("shop", List.of(), Map.of(Quota.PARTITIONS, 10L));
        var dryCreation = new CreateTopicsOptions().validateOnly(true);
        var dryGrowth = new CreatePartitionsOptions().validateOnly(true);
        var first = new NewTopic("shop.first", 6, (short) 3);
        var second = new NewTopic("shop.second", 1, (short) 3);

        admin.createTopics(List.of(first), dryCreation).all().get();
        admin.createPartitions(Map.of(ORDERS, NewPartitions.increaseTo(10)), dryGrowth)
                .all()
                .get();

        assertRefused(
                admin.createTopics(List.of(first, second), dryCreation).all(), Errors.POLICY_VIOLATION, "at most 10");
        assertRefused(
                admin.createPartitions(Map.of(ORDERS, NewPartitions.increaseTo(11)), dryGrowth)
                        .all(),
                Errors.POLICY_VIOLATION,
                "at most 10");
    }

    @Test
    void aDryRunOfMoreChangesThanOneCallMayMakeIsRefusedWhole() {
        node.broker.putTenant("shop", List.of(), Map.of(Quota.PARTITIONS, 10L));
        List<NewTopic> topics = IntStream.range(0, 2001)
                .mapToObj(index -> new NewTopic("shop.t" + index, 1, (short) 3))
                .toList();

        var answers = admin.createTopics(topics, new CreateTopicsOptions().validateOnly(true));

        answers.values().values().forEach(each -> assertRefused(each, Errors.POLICY_VIOLATION, "none was made"));
    }

    @Test
    void whatQuireWouldNotHonourIsRefusedByName() {
        assertRefused(create(orders(Map.of("cleanup.policy", "archive"))), Errors.INVALID_CONFIG, "cleanup.policy");
        assertRefused(create(orders(Map.of("no.such", "1000"))), Errors.INVALID_CONFIG, "no.such");
        assertRefused(create(orders(Map.of("min.insync.replicas", "3"))), Errors.INVALID_CONFIG, "min.insync.replicas");
        assertRefused(
                create(orders(Map.of("max.message.bytes", "9000000"))), Errors.INVALID_CONFIG, "max.message.bytes");
        assertRefused(create(orders(Map.of("compression.type", "brotli"))), Errors.INVALID_CONFIG, "compression.type");
        assertRefused(
                create(orders(Map.of("unclean.leader.election.enable", "true"))), Errors.INVALID_CONFIG, "unclean");
        assertRefused(create(orders(Map.of("retention.ms", "soon"))), Errors.INVALID_CONFIG, "retention.ms");
        assertRefused(create(new NewTopic(ORDERS, 1, (short) 4)), Errors.INVALID_REPLICATION_FACTOR, "3 replicas");
        assertRefused(create(new NewTopic(ORDERS, 0, (short) 3)), Errors.INVALID_PARTITIONS, "not 0");
        assertRefused(create(new NewTopic(ORDERS, Map.of(1, List.of(1)))), Errors.INVALID_REPLICA_ASSIGNMENT, "from 0");
        assertRefused(
                create(new NewTopic(ORDERS, Map.of(0, List.of(1, 1)))), Errors.INVALID_REPLICA_ASSIGNMENT, "distinct");
        assertRefused(
                create(new NewTopic(ORDERS, Map.of(0, List.of(1, 2, 3, 4)))),
                Errors.INVALID_REPLICA_ASSIGNMENT,
                "1 to 3");
        assertRefused(create(new NewTopic("a/b", 1, (short) 3)), Errors.INVALID_TOPIC_EXCEPTION, "a/b");
    }

    @Test
    void fewerReplicasOrAnAssignmentGiveThreeAndTheAnswerSaysSo() throws Exception {
        var created = admin.createTopics(List.of(
                new NewTopic("shop.one", 2, (short) 1),
                new NewTopic(ORDERS, Map.of(0, List.of(7, 8), 1, List.of(8, 7)))));

        for (String name : List.of("shop.one", ORDERS)) {
            assertThat(created.replicationFactor(name).get()).isEqualTo(3);
            assertThat(created.numPartitions(name).get()).isEqualTo(2);
        }
        assertRefused(
                admin.createPartitions(Map.of(ORDERS, NewPartitions.increaseTo(4, List.of(List.of(7)))))
                        .all(),
                Errors.INVALID_REPLICA_ASSIGNMENT,
                "1 assignments for 2");
        admin.createPartitions(Map.of(ORDERS, NewPartitions.increaseTo(3, List.of(List.of(7)))))
                .all()
                .get();
        assertThat(admin.describeTopics(List.of(ORDERS)).allTopicNames().get())
                .extractingByKey(ORDERS)
                .satisfies(topic -> assertThat(topic.partitions()).hasSize(3));
    }

    @Test
    void whatQuireSatisfiesOrOnlyDescribesKafkasFilesIsReportedBack() throws Exception {
        Map<String, String> asked = Map.of(
                "min.insync.replicas",
                "1",
                "segment.bytes",
                "52428800",
                "segment.ms",
                "1000",
                "flush.ms",
                "500",
                "cleanup.policy",
                "delete",
                "min.cleanable.dirty.ratio",
                "0.01");

        create(orders(asked)).get();

        var reported = settings();
        asked.forEach((name, value) -> assertThat(reported.get(name))
                .extracting(ConfigEntry::value, ConfigEntry::source)
                .containsExactly(value, ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG));
    }

    @Test
    void deletingASettingOfANewerKafkaDoesNotHoldUpTheOtherChanges() throws Exception {
        create(orders(Map.of("retention.ms", "60000"))).get();
        var changes = List.of(
                new AlterConfigOp(new ConfigEntry("remote.copy.lag.bytes", null), AlterConfigOp.OpType.DELETE),
                new AlterConfigOp(new ConfigEntry("retention.ms", "-1"), AlterConfigOp.OpType.SET));

        admin.incrementalAlterConfigs(Map.of(ORDERS_SETTINGS, changes)).all().get();

        assertThat(settings().get("retention.ms").value()).isEqualTo("-1");
    }

    @Test
    void settingsAreReportedAndChanged() throws Exception {
        create(orders(Map.of("retention.ms", "60000", "min.insync.replicas", "2")))
                .get();
        assertThat(settings().get("retention.ms").source()).isEqualTo(ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG);
        assertThat(settings().get("min.insync.replicas").value()).isEqualTo("2");

        alter(AlterConfigOp.OpType.SET, "retention.bytes", "1000").get();
        alter(AlterConfigOp.OpType.DELETE, "retention.ms", "").get();
        assertRefused(
                alter(AlterConfigOp.OpType.APPEND, "cleanup.policy", "archive"),
                Errors.INVALID_CONFIG,
                "cleanup.policy");
        alter(AlterConfigOp.OpType.APPEND, "cleanup.policy", "compact").get();
        assertThat(settings().get("cleanup.policy").value()).isEqualTo("delete,compact");

        assertThat(settings().get("retention.bytes").value()).isEqualTo("1000");
        assertThat(settings().get("retention.ms").isDefault()).isTrue();
    }

    @Test
    void theOlderAlterConfigsReplacesAllSettings() throws Exception {
        create(orders(Map.of("retention.ms", "60000"))).get();
        var resource = new AlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(ORDERS);
        resource.configs()
                .add(new AlterConfigsRequestData.AlterableConfig()
                        .setName("retention.bytes")
                        .setValue("5"));
        var request = new AlterConfigsRequestData();
        request.resources().add(resource);

        try (RawClient client = new RawClient(node.port)) {
            client.call(request, AlterConfigsResponseData.class);
        }

        assertThat(settings().get("retention.bytes").value()).isEqualTo("5");
        assertThat(settings().get("retention.ms").isDefault()).isTrue();
    }

    @Test
    void theGroupsTopicIsInternalAndCannotBeTouched() throws Exception {
        String groups = InternalTopics.GROUPS;
        assertRefused(create(new NewTopic(groups, 1, (short) 3)), Errors.INVALID_TOPIC_EXCEPTION, "internal");
        node.broker.createTopic(groups, 1);

        assertThat(admin.listTopics().names().get()).isEmpty();
        assertRefused(admin.deleteTopics(List.of(groups)).all(), Errors.INVALID_TOPIC_EXCEPTION, "internal");
        assertRefused(
                admin.createPartitions(Map.of(groups, NewPartitions.increaseTo(2)))
                        .all(),
                Errors.INVALID_TOPIC_EXCEPTION,
                "internal");
        assertRefused(trim(new TopicPartition(groups, 0), 0), Errors.INVALID_TOPIC_EXCEPTION, "");
    }

    @Test
    void deletedRecordsNoLongerCount() throws Exception {
        node.broker.createTopic(ORDERS, 1);
        var partition = new TopicPartition(ORDERS, 0);
        try (RawClient client = new RawClient(node.port)) {
            write(client, ORDERS, 0, batch("old"));
            write(client, ORDERS, 0, batch("new"));
        }

        assertRefused(trim(partition, 3), Errors.OFFSET_OUT_OF_RANGE, "");
        trim(partition, 1).get();

        assertThat(admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                        .partitionResult(partition)
                        .get()
                        .offset())
                .isOne();
        assertThat(admin.describeLogDirs(List.of(1)).allDescriptions().get().values().stream()
                        .flatMap(folders -> folders.values().stream())
                        .flatMap(folder -> folder.replicaInfos().values().stream()))
                .extracting("size")
                .containsExactly((long) batch("new").sizeInBytes());
    }

    @Test
    void theClusterItsQuorumAndItsNodesAreDescribed() throws Exception {
        var broker = new ConfigResource(ConfigResource.Type.BROKER, "1");

        assertThat(admin.describeCluster().nodes().get()).extracting(Node::port).containsExactly(node.port);
        assertThat(admin.describeMetadataQuorum().quorumInfo().get())
                .extracting("leaderId", "leaderEpoch", "highWatermark")
                .containsExactly(1, 4L, 17L);
        assertThat(admin.describeConfigs(List.of(broker)).all().get().values())
                .extracting(config -> config.get("min.insync.replicas").value())
                .containsExactly("2");
    }

    private static NewTopic orders(Map<String, String> settings) {
        return new NewTopic(ORDERS, 2, (short) 3).configs(settings);
    }

    private KafkaFuture<Void> create(NewTopic topic) {
        return admin.createTopics(List.of(topic)).all();
    }

    private KafkaFuture<Void> trim(TopicPartition partition, long offset) {
        return admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset)))
                .all();
    }

    private KafkaFuture<Void> alter(AlterConfigOp.OpType operation, String name, String value) {
        var change = new AlterConfigOp(new ConfigEntry(name, value), operation);
        return admin.incrementalAlterConfigs(Map.of(ORDERS_SETTINGS, List.of(change)))
                .all();
    }

    private Config settings() throws Exception {
        return admin.describeConfigs(List.of(ORDERS_SETTINGS))
                .all()
                .get()
                .values()
                .iterator()
                .next();
    }

    private static void assertRefused(KafkaFuture<?> result, Errors error, String words) {
        assertThatThrownBy(result::get)
                .cause()
                .isInstanceOf(error.exception().getClass())
                .hasMessageContaining(words);
    }
}
