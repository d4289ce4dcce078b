package quire.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.ListConfigResourcesOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ElectionNotNeededException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.NoReassignmentInProgressException;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.producers.ActiveProducer;
import quire.model.metadata.Change;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;

/** What Kafka's tools and consoles ask, besides creating and changing topics. */
class ToolRequestsTest {
    private static final TopicPartition FIRST = new TopicPartition("shop.orders", 0);

    private final TestServer node = new TestServer();
    private final Topic orders = node.broker.createTopic(FIRST.topic(), 1);
    private final Admin admin = node.admin();

    @AfterEach
    void stop() {
        admin.close();
        node.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 6, 100})
    void pagesOfAnySizeGiveEveryPartitionOnceInTheOrderOfTheNames(int limit) {
        node.broker.createTopic("shop.z", 2);
        node.broker.createTopic("shop.a", 3);
        var request = new DescribeTopicPartitionsRequestData().setResponsePartitionLimit(limit);
        List<String> seen = new ArrayList<>();

        try (var client = new RawClient(node.port)) {
            do {
                int before = seen.size();
                var page = client.call(request, DescribeTopicPartitionsResponseData.class);
                page.topics()
                        .forEach(topic ->
                                topic.partitions().forEach(each -> seen.add(topic.name() + each.partitionIndex())));
                assertThat(seen.size() - before).isBetween(1, Math.max(1, limit));
                var next = page.nextCursor();
                request.setCursor(
                        next == null
                                ? null
                                : new DescribeTopicPartitionsRequestData.Cursor()
                                        .setTopicName(next.topicName())
                                        .setPartitionIndex(next.partitionIndex()));
            } while (request.cursor() != null);
        }

        assertThat(seen).containsExactly("shop.a0", "shop.a1", "shop.a2", "shop.orders0", "shop.z0", "shop.z1");
    }

    @Test
    void javasClientPutsATopicTogetherFromItsPages() throws Exception {
        node.broker.createTopic("shop.wide", 7);

        var described = admin.describeTopics(
                        List.of("shop.wide", FIRST.topic()),
                        new DescribeTopicsOptions().partitionSizeLimitPerResponse(3))
                .allTopicNames()
                .get();

        assertThat(requireNonNull(described.get("shop.wide")).partitions())
                .extracting(each -> each.partition())
                .containsExactly(0, 1, 2, 3, 4, 5, 6);
        assertThat(requireNonNull(described.get(FIRST.topic()))
                        .partitions()
                        .getFirst()
                        .leader()
                        .id())
                .isEqualTo(InMemoryBroker.NODE);
    }

    @Test
    void aPartitionIsListedAsReassignedOnlyWhileItsJournalReplacesAReplica() throws Exception {
        put(journal().withReplicas(List.of(1, 2, 3), JournalRow.NOBODY));
        assertThat(admin.listPartitionReassignments().reassignments().get()).isEmpty();

        put(journal().withMove(3, 4));

        var ongoing = requireNonNull(
                admin.listPartitionReassignments().reassignments().get().get(FIRST));
        assertThat(List.of(ongoing.replicas(), ongoing.addingReplicas(), ongoing.removingReplicas()))
                .containsExactly(List.of(1, 2, 3, 4), List.of(4), List.of(3));
        assertThatThrownBy(reassign(Optional.empty())::get).hasMessageContaining("can't be cancelled");
    }

    @Test
    void aReassignmentIsGrantedOnlyIfEveryNodeThatItNamesHasAReplica() throws Exception {
        put(journal().withReplicas(List.of(1, 2, 3), JournalRow.NOBODY));

        reassign(to(2)).get();
        reassign(to(3, 2, 1)).get();

        assertThatThrownBy(reassign(to(1, 2, 4))::get)
                .hasCauseInstanceOf(InvalidReplicaAssignmentException.class)
                .hasMessageContaining("Quire places replicas itself");
        assertThatThrownBy(reassign(Optional.empty())::get).hasCauseInstanceOf(NoReassignmentInProgressException.class);
        assertThat(journal().replicas()).containsExactly(1, 2, 3);
    }

    @Test
    void anElectionIsNeedlessOrRefusedInWords() throws Exception {
        assertThat(requireNonNull(admin.electLeaders(ElectionType.PREFERRED, Set.of(FIRST))
                        .partitions()
                        .get()
                        .get(FIRST)))
                .containsInstanceOf(ElectionNotNeededException.class);
        assertThat(admin.electLeaders(ElectionType.PREFERRED, null).partitions().get())
                .isEmpty();

        node.broker.setLeader(journal().id(), JournalRow.NOBODY);

        assertThat(requireNonNull(admin.electLeaders(ElectionType.PREFERRED, null)
                                .partitions()
                                .get()
                                .get(FIRST))
                        .orElseThrow())
                .hasMessageContaining("by itself");
        assertThat(requireNonNull(admin.electLeaders(ElectionType.UNCLEAN, Set.of(FIRST))
                                .partitions()
                                .get()
                                .get(FIRST))
                        .orElseThrow())
                .hasMessageContaining("accept-loss");
    }

    @Test
    void producersAreListedWholeOrRefusedInWords() throws Exception {
        var producer = new ActiveProducer(7, 2, 41, 1000);
        node.broker.producers = List.of(producer);
        assertThat(requireNonNull(admin.describeProducers(List.of(FIRST))
                                .all()
                                .get()
                                .get(FIRST))
                        .activeProducers())
                .map(each -> new ActiveProducer(
                        each.producerId(), each.producerEpoch(), each.lastSequence(), each.lastTimestamp()))
                .containsExactly(producer);

        node.broker.producers = Collections.nCopies(10_001, producer);

        try (var client = new RawClient(node.port)) {
            var request = Trespasses.request(ApiKeys.DESCRIBE_PRODUCERS, Trespasses.Target.of(orders, ""), 0);
            assertThat(client.call(request, ApiMessage.class).toString())
                    .contains("At most 10000 producers", "activeProducers=[]");
        }
    }

    @Test
    void topicsAndNodesHaveSettingsAndNobodySubscribesToClientMetrics() throws Exception {
        var options = new ListConfigResourcesOptions();

        assertThat(admin.listConfigResources(Set.of(), options).all().get())
                .containsExactlyInAnyOrder(
                        new ConfigResource(ConfigResource.Type.TOPIC, FIRST.topic()),
                        new ConfigResource(ConfigResource.Type.BROKER, "1"));
        assertThat(admin.listConfigResources(Set.of(ConfigResource.Type.CLIENT_METRICS), options)
                        .all()
                        .get())
                .isEmpty();
    }

    @Test
    void theConsumerProtocolIsAFeatureThatCannotBeChanged() throws Exception {
        assertThat(admin.describeFeatures().featureMetadata().get().finalizedFeatures())
                .containsOnlyKeys("group.version", "share.version", "transaction.version");

        var update = Map.of("group.version", new FeatureUpdate((short) 0, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE));
        assertThatThrownBy(admin.updateFeatures(update, new UpdateFeaturesOptions())
                        .all()::get)
                .hasMessageContaining("come with its release");
    }

    @Test
    void aNodeReportsWhereClientsFindItAndAGroupItsTimeouts() throws Exception {
        var broker = new ConfigResource(ConfigResource.Type.BROKER, "1");
        var group = new ConfigResource(ConfigResource.Type.GROUP, "shop.billing");

        var settings = admin.describeConfigs(List.of(broker, group)).all().get();

        assertThat(requireNonNull(settings.get(broker))
                        .get("advertised.listeners")
                        .value())
                .isEqualTo("PLAINTEXT://127.0.0.1:" + node.port);
        assertThat(requireNonNull(settings.get(broker)).get("broker.rack").value())
                .isNull();
        assertThat(requireNonNull(settings.get(group))
                        .get("consumer.session.timeout.ms")
                        .value())
                .isEqualTo("45000");
        var change =
                new AlterConfigOp(new ConfigEntry("consumer.session.timeout.ms", "50000"), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(group, List.of(change))).all().get();
        assertThat(requireNonNull(admin.describeConfigs(List.of(group))
                                .all()
                                .get()
                                .get(group))
                        .get("consumer.session.timeout.ms")
                        .value())
                .isEqualTo("50000");
    }

    private KafkaFuture<Void> reassign(Optional<NewPartitionReassignment> wanted) {
        return admin.alterPartitionReassignments(Map.of(FIRST, wanted)).all();
    }

    private static Optional<NewPartitionReassignment> to(Integer... nodes) {
        return Optional.of(new NewPartitionReassignment(List.of(nodes)));
    }

    private JournalRow journal() {
        return node.broker.cluster().topology().journal(orders.birthJournal(0));
    }

    private void put(JournalRow row) {
        node.broker.change(new Change.PutJournal(row));
    }
}
