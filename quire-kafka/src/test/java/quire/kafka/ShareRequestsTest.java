package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.ShareAcknowledgeRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.QueueSettings;
import quire.kafka.cluster.TopicIds;
import quire.model.metadata.Change;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;

/** What the front end and the coordinator make of share groups' requests, before a stand-in for the queues. */
class ShareRequestsTest {
    private static final String GROUP = "acme.workers";
    private static final ApiMessage DELETION = new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP));

    private final SecureServer node = new SecureServer();
    private final ScriptedQueues queues = node.broker.queues;
    private final Topic jobs = node.broker.createTopic("acme.jobs", 1);
    private final Uuid id = TopicIds.of(jobs);
    private final RawClient client = node.connectAs("acme");

    ShareRequestsTest() throws IOException {}

    @AfterEach
    void stop() {
        client.close();
        node.close();
    }

    private Set<Errors> ask(ApiMessage request) {
        return SecureServer.errorsIn(client.call(request, ApiMessage.class));
    }

    @Test
    void sessionKeepsItsEpochsAcrossConnectionsAndEndsWithTheOneThatOpenedIt() {
        try (RawClient first = node.connectAs("acme")) {
            first.call(ShareRequests.fetch(GROUP, id, 0), ApiMessage.class);
            assertThat(ask(ShareRequests.acknowledge(GROUP, id, 1, List.of()))).isEmpty();
            assertThat(ask(ShareRequests.fetch(GROUP, id, 1))).containsExactly(Errors.INVALID_SHARE_SESSION_EPOCH);
        }

        TestServer.await("its locks are freed", () -> queues.departures.get() == 1);
        assertThat(ask(ShareRequests.fetch(GROUP, id, 2))).containsExactly(Errors.SHARE_SESSION_NOT_FOUND);
    }

    @Test
    void randomAcknowledgementsAreRefusedWholeOrReachTheQueueInOrder() {
        var random = new Random(1);
        long[] offsets = {Long.MIN_VALUE, -1, 0, 0, 1, 2, 3, 4, 5, Long.MAX_VALUE};
        int passed = 0;
        ask(ShareRequests.fetch(GROUP, id, 0));
        for (int epoch = 1; epoch < 1000; epoch++) {
            var batches = Stream.generate(() -> new ShareAcknowledgeRequestData.AcknowledgementBatch()
                            .setFirstOffset(offsets[random.nextInt(offsets.length)])
                            .setLastOffset(offsets[random.nextInt(offsets.length)])
                            .setAcknowledgeTypes(random.ints(random.nextInt(4), -1, 6)
                                    .mapToObj(type -> (byte) type)
                                    .toList()))
                    .limit(random.nextInt(1, 3))
                    .toList();
            queues.acknowledgements.clear();

            Set<Errors> errors = ask(ShareRequests.acknowledge(GROUP, id, epoch, batches));

            assertThat(errors).isEqualTo(queues.acknowledgements.isEmpty() ? Set.of(Errors.INVALID_REQUEST) : Set.of());
            assertThat(queues.acknowledgements)
                    .allMatch(each ->
                            0 <= each.from() && each.from() < each.to() && each.type() != Acknowledgement.Type.RENEW);
            assertThat(queues.acknowledgements.stream().flatMap(each -> Stream.of(each.from(), each.to())))
                    .isSorted();
            passed += errors.isEmpty() ? 1 : 0;
        }
        assertThat(passed).isGreaterThan(10);
    }

    @Test
    void workerIsRefusedBeyondItsTenantsQuotaOfGroupsOrItsPartitionsRoomForQueues() {
        SecureServer.commit(client, "acme.first", jobs);
        node.setQuotas("acme", Map.of(Quota.GROUPS, 1L));
        TestServer.await(
                "the quota refuses it",
                () -> ask(ShareRequests.join(GROUP, "acme.jobs")).contains(Errors.POLICY_VIOLATION));
        assertThat(queues.orders).isEmpty();

        node.setQuotas("acme", Map.of(Quota.GROUPS, 2L));
        queues.resultOfOrders = QueueResult.TOO_MANY;
        assertThat(ask(ShareRequests.join(GROUP, "acme.jobs"))).containsExactly(Errors.GROUP_MAX_SIZE_REACHED);

        queues.resultOfOrders = QueueResult.OK;
        assertThat(ask(ShareRequests.join(GROUP, "acme.jobs"))).isEmpty();
        assertThat(queues.orders)
                .hasSize(2)
                .containsOnly(new QueueOrder(jobs.partitionId(0), QueueOrder.Verb.START, QueueOrder.LATEST));
        assertThat(queues.tickets).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void deadLetterTopicMustExistAndBeOneThatTheLoginMayWrite() {
        node.broker.createTopic("mallory.loot", 1);
        assertThat(ask(setting(QueueSettings.DEAD_LETTER_TOPIC, "mallory.loot")))
                .containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(ask(setting(QueueSettings.DEAD_LETTER_TOPIC, "acme.absent"))).containsExactly(Errors.INVALID_CONFIG);
        assertThat(ask(setting(QueueSettings.LOCK_MS, "soon"))).containsExactly(Errors.INVALID_CONFIG);
        assertThat(ask(setting("share.auto.offset.reset", "by_duration:-PT1H"))).containsExactly(Errors.INVALID_CONFIG);
        assertThat(node.broker.cluster().catalog().groups().rows()).isEmpty();

        assertThat(ask(setting(QueueSettings.DEAD_LETTER_TOPIC, "acme.jobs"))).isEmpty();
    }

    @Test
    void connectionOfAWorkerIsNotClosedAsIdleWhileItsLocksLast() throws IOException {
        try (var strict = new SecureServer(
                        new KafkaConfig.Limits(64 << 20, Duration.ofSeconds(1), Duration.ofSeconds(30)), null);
                var worker = strict.connectAs("acme")) {
            Uuid topic = TopicIds.of(strict.broker.createTopic("acme.jobs", 1));
            worker.call(ShareRequests.fetch(GROUP, topic, 0), ApiMessage.class);
            try (var idle = strict.connectAs("acme")) {
                assertThat(idle.isClosedByServer()).isTrue();
            }

            assertThat(SecureServer.errorsIn(
                            worker.call(ShareRequests.acknowledge(GROUP, topic, 1, List.of()), ApiMessage.class)))
                    .isEmpty();
        }
    }

    @Test
    void coordinatorRestartsAQueueThatAnAcceptedLossHasTaken() {
        SecureServer.commit(client, "acme.first", jobs);
        int epoch = client.call(ShareRequests.join(GROUP, "acme.jobs"), ShareGroupHeartbeatResponseData.class)
                .memberEpoch();
        node.broker.change(new Change.RecordLoss(0, jobs.number() + 1, 1000));
        queues.resultOfOrders = QueueResult.NO_QUEUE;

        assertThat(ask(ShareRequests.join(GROUP, "acme.jobs").setMemberEpoch(epoch)))
                .isEmpty();

        TestServer.await(
                "it starts at the beginning",
                () -> queues.orders.contains(new QueueOrder(jobs.partitionId(0), QueueOrder.Verb.START, 0)));
    }

    @Test
    void deletionDropsTheQueuesOfAStartThatMayHaveHalfSucceeded() {
        SecureServer.commit(client, "acme.first", jobs);
        queues.resultOfOrders = QueueResult.UNAVAILABLE;
        ask(ShareRequests.join(GROUP, "acme.jobs"));
        ask(ShareRequests.join(GROUP, "acme.jobs").setMemberEpoch(-1));
        assertThat(ask(DELETION)).containsExactly(Errors.COORDINATOR_NOT_AVAILABLE);
        queues.resultOfOrders = QueueResult.OK;

        assertThat(ask(DELETION)).isEmpty();

        assertThat(queues.orders).containsOnlyOnce(new QueueOrder(jobs.partitionId(0), QueueOrder.Verb.DROP, 0));
    }

    @Test
    void joinsAndResetsMustWaitWhileTheGroupsQueuesAreDropped() {
        SecureServer.commit(client, "acme.first", jobs);
        ApiMessage reset = ShareRequests.about(ApiKeys.ALTER_SHARE_GROUP_OFFSETS, GROUP, "acme.jobs", id);
        assertThat(ask(reset)).isEmpty();
        queues.leaders = new CompletableFuture<>();
        try (RawClient deleter = node.connectAs("acme")) {
            deleter.send(DELETION);
            TestServer.await("the deletion has begun", () -> queues.orders.size() > 1);

            assertThat(ask(ShareRequests.join(GROUP, "acme.jobs")))
                    .containsExactly(Errors.COORDINATOR_LOAD_IN_PROGRESS);
            assertThat(ask(reset)).containsExactly(Errors.COORDINATOR_LOAD_IN_PROGRESS);

            queues.leaders.complete(null);
            TestServer.await(
                    "the worker joins",
                    () -> ask(ShareRequests.join(GROUP, "acme.jobs")).isEmpty());
        }
    }

    @Test
    void partitionsThatAResetOfANewGroupLeftOutStartWhereItsSettingSays() {
        SecureServer.commit(client, "acme.first", jobs);
        Topic wide = node.broker.createTopic("acme.wide", 2);
        assertThat(ask(ShareRequests.about(ApiKeys.ALTER_SHARE_GROUP_OFFSETS, GROUP, "acme.wide", TopicIds.of(wide))))
                .isEmpty();

        ask(ShareRequests.join(GROUP, "acme.wide"));

        assertThat(queues.orders)
                .endsWith(new QueueOrder(wide.partitionId(1), QueueOrder.Verb.START, QueueOrder.LATEST));
    }

    @Test
    void addedPartitionThatHasNoRoomForItsQueueEndsNoWorker() {
        SecureServer.commit(client, "acme.first", jobs);
        ask(ShareRequests.join(GROUP, "acme.jobs"));
        queues.resultOfOrders = QueueResult.TOO_MANY;
        node.broker.change(new Change.PutTopic(jobs.withJournals(new int[2]).numberedFrom(1, 1000)));

        TestServer.await("its start has been tried", () -> {
            assertThat(ask(ShareRequests.join(GROUP, "acme.jobs"))).isEmpty();
            return queues.orders.size() > 1;
        });
    }

    @Test
    void partitionThatIsAddedAfterTheFirstWorkerIsReadFromItsBeginning() {
        checkStartOfAddedPartition(true);
    }

    @Test
    void partitionThatWasAddedBeforeAResetLeftItOutStartsWhereTheSettingSays() {
        checkStartOfAddedPartition(false);
    }

    private void checkStartOfAddedPartition(boolean hadWorkers) {
        SecureServer.commit(client, "acme.first", jobs);
        if (hadWorkers) {
            ask(ShareRequests.join(GROUP, "acme.jobs"));
        }
        Topic grown = jobs.withJournals(new int[2]).numberedFrom(1, 1000);
        node.broker.change(new Change.PutTopic(grown));
        if (!hadWorkers) {
            ask(ShareRequests.about(ApiKeys.ALTER_SHARE_GROUP_OFFSETS, GROUP, "acme.jobs", id));
        }

        TestServer.await(
                "the added partition is started",
                () -> ask(ShareRequests.join(GROUP, "acme.jobs")).isEmpty() && queues.orders.size() > 1);

        assertThat(queues.orders)
                .endsWith(new QueueOrder(
                        grown.partitionId(1),
                        QueueOrder.Verb.START,
                        hadWorkers ? QueueOrder.BEGINNING : QueueOrder.LATEST));
    }

    @Test
    void partitionThatIsAddedBetweenAResetAndTheFirstWorkerIsReadFromItsBeginning() {
        SecureServer.commit(client, "acme.first", jobs);
        ask(ShareRequests.about(ApiKeys.ALTER_SHARE_GROUP_OFFSETS, GROUP, "acme.jobs", id));
        Topic grown = jobs.withJournals(new int[2]).numberedFrom(1, 1000);
        node.broker.change(new Change.PutTopic(grown));

        TestServer.await(
                "the added partition is started",
                () -> ask(ShareRequests.join(GROUP, "acme.jobs")).isEmpty() && queues.orders.size() > 1);

        assertThat(queues.orders)
                .endsWith(new QueueOrder(grown.partitionId(1), QueueOrder.Verb.START, QueueOrder.BEGINNING));
    }

    @Test
    void deletionThatMayHaveDroppedQueuesIsRepeatedBeforeAnyWorkerJoins() {
        SecureServer.commit(client, "acme.first", jobs);
        ask(ShareRequests.about(ApiKeys.ALTER_SHARE_GROUP_OFFSETS, GROUP, "acme.jobs", id));
        queues.dropsTimeOut = true;
        assertThat(ask(DELETION)).containsExactly(Errors.COORDINATOR_NOT_AVAILABLE);
        queues.dropsTimeOut = false;

        assertThat(ask(ShareRequests.join(GROUP, "acme.jobs"))).containsExactly(Errors.COORDINATOR_LOAD_IN_PROGRESS);

        assertThat(ask(DELETION)).isEmpty();
        assertThat(ask(ShareRequests.join(GROUP, "acme.jobs"))).isEmpty();
    }

    private static ApiMessage setting(String name, String value) {
        var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.GROUP.id())
                .setResourceName(GROUP);
        resource.configs()
                .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                        .setName(name)
                        .setValue(value));
        var request = new IncrementalAlterConfigsRequestData();
        request.resources().add(resource);
        return request;
    }
}
