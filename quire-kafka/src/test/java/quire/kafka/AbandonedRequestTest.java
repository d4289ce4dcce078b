package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.PRODUCE_BY_NAME;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.produce;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.RequestCancellation;
import quire.model.metadata.Topic;

/** A client that gives up hangs up, repeats its request elsewhere and goes on. The first copy must not undo what follows. */
class AbandonedRequestTest {
    private static final String ORDERS = "shop.orders";

    /** A commit for this group stands for one that can undo nothing. */
    private static final String HARMLESS = "shop.harmless";

    private final List<String> commits = new CopyOnWriteArrayList<>();
    private final TestServer node = new TestServer(
            KafkaConfig.Limits.USUAL.memoryBytes(),
            StubApi.of(ApiKeys.OFFSET_COMMIT, OffsetCommitRequestData.class, 1024, this::commit));
    private final Topic orders = node.broker.createTopic(ORDERS, 1);
    private final RawClient client = new RawClient(node.port);

    @AfterEach
    void stop() {
        client.close();
        node.close();
    }

    @Test
    void aDeletionWithAHangUpBehindItLeavesTheTopic() throws IOException {
        abandon(new DeleteTopicsRequestData().setTopics(List.of(new DeleteTopicState().setName(ORDERS))));

        // It goes the same way, and so is answered after the first would have been.
        client.call(
                new DeleteTopicsRequestData().setTopics(List.of(new DeleteTopicState().setName("shop.none"))),
                DeleteTopicsResponseData.class);

        assertThat(node.broker
                        .ask(() -> node.broker.cluster().catalog().topic(ORDERS))
                        .join())
                .isNotNull();
    }

    @Test
    void aPurgeWithAHangUpBehindItLeavesTheMessages() throws IOException {
        write("newer");

        abandon(deleteBefore(DeleteRecordsRequest.HIGH_WATERMARK));

        assertThat(startOffset()).isZero();
    }

    @Test
    @ExpectedToFail("If the network delivers the request late and loses the hang-up, it looks like a new one")
    void aPurgeThatArrivesLateWithoutItsHangUpLeavesTheMessages() {
        try (var first = new RawClient(node.port)) {
            byte[] heldUp = first.frame(deleteBefore(DeleteRecordsRequest.HIGH_WATERMARK), 2);
            client.call(deleteBefore(DeleteRecordsRequest.HIGH_WATERMARK), DeleteRecordsResponseData.class);
            write("newer");

            first.write(heldUp);
            first.receiveFrame();
        }

        assertThat(startOffset()).isZero();
    }

    /** After a cut, TCP resends the request alone, and the hang-up only once the request has been acknowledged. */
    @Test
    void aCommitAfterASilenceWaitsForAHangUpThatFollowsIt() throws InterruptedException {
        try (var first = new RawClient(node.port)) {
            first.ping();
            Thread.sleep(1100);
            hangUpOnceMoreIsReadThan(node.stats().bytesIn(), first);

            first.send(new OffsetCommitRequestData());

            assertThat(first.isClosedByServer()).isTrue();
        }
        client.call(new OffsetCommitRequestData(), OffsetCommitResponseData.class);

        assertThat(commits).hasSize(1);
    }

    @Test
    void aPurgeAfterASilenceIsNotMadeIfItsHangUpCouldBeStuckBehindWrites() throws InterruptedException {
        write("newer");

        sendAheadOfWritesAfterASilence(deleteBefore(DeleteRecordsRequest.HIGH_WATERMARK));

        client.receive(DeleteRecordsResponseData.class);
        client.receive(ProduceResponseData.class);
        assertThat(startOffset()).isZero();
    }

    @Test
    void aPurgeAfterASilenceIsNotMadeIfASlowRequestHoldsItUpForLongerThanTheWait() throws InterruptedException {
        write("newer");
        node.broker.synced = new CompletableFuture<>();

        sendAheadOfWritesAfterASilence(
                new MetadataRequestData().setTopics(null), deleteBefore(DeleteRecordsRequest.HIGH_WATERMARK));
        Thread.sleep(400);
        node.broker.synced.complete(true);

        client.receive(MetadataResponseData.class);
        client.receive(DeleteRecordsResponseData.class);
        client.receive(ProduceResponseData.class);
        assertThat(startOffset()).isZero();
    }

    @Test
    void aPurgeAfterASilenceIsNotMadeIfItsWritesLieBeyondWhatTheNodeHasRead() throws InterruptedException {
        write("newer");
        var large = new MetadataRequestData()
                .setTopics(IntStream.range(0, 400)
                        .mapToObj(i -> new MetadataRequestData.MetadataRequestTopic().setName("x".repeat(200) + i))
                        .toList());

        sendAheadOfWritesAfterASilence(deleteBefore(DeleteRecordsRequest.HIGH_WATERMARK), large);

        client.receive(DeleteRecordsResponseData.class);
        client.receive(MetadataResponseData.class);
        client.receive(ProduceResponseData.class);
        assertThat(startOffset()).isZero();
    }

    @Test
    void aPurgeAfterASilenceIsNotMadeWithManySmallQuestionsBehindIt() throws InterruptedException {
        write("newer");
        var requests = new ApiMessage[101];
        Arrays.fill(
                requests,
                new MetadataRequestData()
                        .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("x".repeat(2000)))));
        requests[0] = deleteBefore(DeleteRecordsRequest.HIGH_WATERMARK);

        sendAheadOfWritesAfterASilence(requests);

        client.receive(DeleteRecordsResponseData.class);
        for (int i = 1; i < requests.length; i++) {
            client.receive(MetadataResponseData.class);
        }
        client.receive(ProduceResponseData.class);
        assertThat(startOffset()).isZero();
    }

    @Test
    void aCommitAfterASilenceIsNotMadeIfItsHangUpCouldBeStuck() throws InterruptedException {
        sendAheadOfWritesAfterASilence(new OffsetCommitRequestData());

        client.receive(OffsetCommitResponseData.class);
        assertThat(commits).hasSize(0);
    }

    @Test
    void aClientThatIsStillThereHasItsCommandAndItsWritesCarriedOut() throws InterruptedException {
        node.broker.createTopic("shop.old", 1);

        sendAheadOfWritesAfterASilence(
                new DeleteTopicsRequestData().setTopics(List.of(new DeleteTopicState().setName("shop.old"))));

        assertThat(client.receive(DeleteTopicsResponseData.class).responses())
                .allMatch(topic -> topic.errorCode() == 0);
        client.receive(ProduceResponseData.class);
        assertThat(node.broker.log(orders.partitionId(0)).nextOffset).isOne();
    }

    /** Java's consumer does this when it commits and then asks what it has committed. */
    @Test
    void aCommitWithALargeQuestionBehindItIsMade() throws InterruptedException {
        var bytes = new ByteArrayOutputStream();
        bytes.writeBytes(client.frame(new OffsetCommitRequestData(), 9));
        bytes.writeBytes(client.frame(
                new MetadataRequestData()
                        .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("x".repeat(8000)))),
                12));
        Thread.sleep(1100);

        client.write(bytes.toByteArray());

        client.receive(OffsetCommitResponseData.class);
        assertThat(commits).hasSize(1);
    }

    @Test
    void aDeletionWithALargeQuestionBehindItIsMade() throws InterruptedException {
        write("old");
        var bytes = new ByteArrayOutputStream();
        bytes.writeBytes(client.frame(deleteBefore(1), 2));
        bytes.writeBytes(client.frame(
                new MetadataRequestData()
                        .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("x".repeat(8000)))),
                12));
        Thread.sleep(1100);

        client.write(bytes.toByteArray());

        client.receive(DeleteRecordsResponseData.class);
        client.receive(MetadataResponseData.class);
        assertThat(startOffset()).isOne();
    }

    /** librdkafka sends a request for each item of some calls. */
    @Test
    void aBurstOfSmallRequestsAfterASilenceIsCarriedOutWhole() throws InterruptedException {
        write("old");
        var burst = new ByteArrayOutputStream();
        for (int i = 0; i < 300; i++) {
            burst.writeBytes(client.frame(deleteBefore(i == 0 ? 1 : 0), 2));
        }
        Thread.sleep(1100);

        client.write(burst.toByteArray());

        for (int i = 0; i < 300; i++) {
            client.receive(DeleteRecordsResponseData.class);
        }
        assertThat(startOffset()).isOne();
    }

    @Test
    void aHarmlessCommitAfterASilenceIsMadeThoughWritesFollowIt() throws InterruptedException {
        sendAheadOfWritesAfterASilence(new OffsetCommitRequestData().setGroupId(HARMLESS));

        client.receive(OffsetCommitResponseData.class);
        client.receive(ProduceResponseData.class);
        assertThat(commits).containsExactly(HARMLESS);
    }

    @Test
    void aCommitThatWaitsIsNotOvertakenByAHarmlessOne() throws InterruptedException {
        client.ping();
        var bytes = new ByteArrayOutputStream();
        bytes.writeBytes(client.frame(new OffsetCommitRequestData().setGroupId("shop.first"), 9));
        bytes.writeBytes(client.frame(new OffsetCommitRequestData().setGroupId(HARMLESS), 9));
        Thread.sleep(1100);

        client.write(bytes.toByteArray());

        client.receive(OffsetCommitResponseData.class);
        client.receive(OffsetCommitResponseData.class);
        assertThat(commits).containsExactly("shop.first", HARMLESS);
    }

    @Test
    void aCreationAfterASilenceGoesToTheControllerAsOldAsTheSilenceAndIsRepeatedIfOvertaken()
            throws InterruptedException {
        var creation = new CreateTopicsRequestData();
        creation.topics()
                .add(new CreatableTopic()
                        .setName("shop.new")
                        .setNumPartitions(1)
                        .setReplicationFactor((short) -1));
        var ages = new CopyOnWriteArrayList<Long>();
        node.broker.isOvertaken = silentMillis -> ages.add(silentMillis) && ages.size() == 1;
        client.ping();
        Thread.sleep(1100);

        var created = client.call(creation, CreateTopicsResponseData.class);

        assertThat(created.topics()).allMatch(topic -> topic.errorCode() == 0);
        assertThat(ages).hasSize(2).first().matches(age -> age > 1000);
    }

    private CompletableFuture<OffsetCommitResponseData> commit(
            RequestContext context, OffsetCommitRequestData request) {
        Function<RequestCancellation, CompletableFuture<OffsetCommitResponseData>> commit = cancellation -> {
            if (cancellation.isGone()) {
                return CompletableFuture.failedFuture(Errors.REQUEST_TIMED_OUT.exception());
            }
            commits.add(request.groupId());
            return CompletableFuture.completedFuture(new OffsetCommitResponseData());
        };
        return request.groupId().equals(HARMLESS)
                ? commit.apply(context.presenceSoFar())
                : context.onceSettled(() -> commit.apply(context.cancellation()));
    }

    private void sendAheadOfWritesAfterASilence(ApiMessage... requests) throws InterruptedException {
        client.ping();
        var bytes = new ByteArrayOutputStream();
        for (ApiMessage request : requests) {
            bytes.writeBytes(
                    client.frame(request, ApiKeys.forId(request.apiKey()).latestVersion(false)));
        }
        bytes.writeBytes(client.frame(produce(ORDERS, 0, batch("x".repeat(20_000))), PRODUCE_BY_NAME));
        Thread.sleep(1100);
        client.write(bytes.toByteArray());
    }

    /** On the node's own loop, so that it comes within the wait however slow this machine is. */
    private void hangUpOnceMoreIsReadThan(long bytes, RawClient leaver) {
        node.server.loops().getFirst().execute(() -> {
            if (node.stats().bytesIn() == bytes) {
                hangUpOnceMoreIsReadThan(bytes, leaver);
                return;
            }
            try {
                leaver.hangUp();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** The node finds the request and the hang-up together, as it does after a pause. */
    private void abandon(ApiMessage request) throws IOException {
        try (var first = new RawClient(node.port)) {
            first.ping();
            var paused = new CompletableFuture<Void>();
            var left = new CompletableFuture<Void>();
            node.server.loops().getFirst().execute(() -> {
                paused.complete(null);
                left.join();
            });
            paused.join();
            try {
                first.send(request);
                first.hangUp();
            } finally {
                left.complete(null);
            }
            assertThat(first.isClosedByServer()).isTrue();
        }
    }

    private void write(String message) {
        client.send(produce(ORDERS, 0, batch(message)), PRODUCE_BY_NAME);
        client.receive(ProduceResponseData.class);
    }

    /** After a request that goes the same way as a purge, but deletes nothing. */
    private long startOffset() {
        client.call(deleteBefore(0), DeleteRecordsResponseData.class);
        return node.broker
                .ask(() -> node.broker.log(orders.partitionId(0)).startOffset)
                .join();
    }

    private static DeleteRecordsRequestData deleteBefore(long offset) {
        return new DeleteRecordsRequestData()
                .setTopics(List.of(new DeleteRecordsTopic()
                        .setName(ORDERS)
                        .setPartitions(List.of(new DeleteRecordsPartition().setOffset(offset)))));
    }
}
