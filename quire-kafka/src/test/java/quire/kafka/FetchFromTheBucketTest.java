package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.fetch;
import static quire.kafka.Requests.partitions;
import static quire.kafka.Requests.values;
import static quire.kafka.Requests.write;
import static quire.kafka.TestServer.await;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.model.metadata.Topic;

/** A fetch waits for the bucket only while it has nothing else to give. */
class FetchFromTheBucketTest {
    private static final String ORDERS = "shop.orders";

    private final TestServer node = new TestServer(4 << 20);
    private final Topic topic = node.broker.createTopic(ORDERS, 200);
    private final RawClient consumer = new RawClient(node.port);
    private final RawClient producer = new RawClient(node.port);
    private final CompletableFuture<Boolean> download = new CompletableFuture<>();

    @AfterEach
    void stop() {
        consumer.close();
        producer.close();
        await("all memory is given back", () -> node.stats().heldReplyBytes() == 0);
        node.close();
    }

    private void evict(int partition) {
        write(producer, ORDERS, partition, batch("old"));
        node.broker.log(topic.partitionId(partition)).isOnDisk = true;
        node.broker.log(topic.partitionId(partition)).download = download;
    }

    private CompletableFuture<FetchResponseData> startLongPoll(int partitions) {
        var request = fetch(topic, new long[partitions]).setMaxWaitMs(60_000).setMinBytes(1);
        var response = CompletableFuture.supplyAsync(() -> consumer.call(request, FetchResponseData.class));
        await("the fetch waits for the bucket", () -> download.getNumberOfDependents() > 0);
        return response;
    }

    @Test
    void aFreshMessageDoesNotWaitForOtherPartitionsDownloads() {
        IntStream.range(0, 199).forEach(this::evict);
        var response = startLongPoll(200);
        write(producer, ORDERS, 199, batch("fresh"));
        assertThat(values(response.join())).containsExactly("fresh");
    }

    @Test
    void aDownloadWakesTheFetchThatWaitsForIt() {
        evict(0);
        var response = startLongPoll(2);
        download.complete(true);
        assertThat(values(response.join())).containsExactly("old");
    }

    @Test
    void aFetchThatOutwaitsItsDownloadIsToldToTryAgainRatherThanThatThereIsNothing() {
        evict(0);
        var response = consumer.call(fetch(topic, 0).setMaxWaitMs(0), FetchResponseData.class);
        assertThat(values(response)).isEmpty();
        assertThat(partitions(response))
                .singleElement()
                .hasFieldOrPropertyWithValue("errorCode", Errors.KAFKA_STORAGE_ERROR.code())
                .hasFieldOrPropertyWithValue("highWatermark", 1L);
    }

    @Test
    void aLongPollThatWaitsForItsTurnAtTheBucketGetsNoError() {
        node.broker.arePreparedReadsMoving = true;
        evict(0);
        consumer.send(fetch(topic, 0).setMaxWaitMs(100).setMinBytes(1));
        await("the fetch waits for the bucket", () -> download.getNumberOfDependents() > 0);
        var _ = download.completeOnTimeout(true, 1200, TimeUnit.MILLISECONDS);

        assertThat(values(consumer.receive(FetchResponseData.class))).containsExactly("old");
    }

    @Test
    void kafkajsIsToldOnlyOfTheEndWhileItsRecordsAreDelayed() {
        evict(0);

        consumer.send(fetch(topic, 0).setMaxWaitMs(100), 11);

        assertThat(partitions(consumer.receive(FetchResponseData.class)))
                .singleElement()
                .hasFieldOrPropertyWithValue("errorCode", Errors.NONE.code())
                .hasFieldOrPropertyWithValue("highWatermark", 1L);
    }

    @Test
    void aFetchWhosePartitionMovesDuringItsDownloadIsNotToldThatThereIsNothing() {
        evict(0);
        consumer.send(fetch(topic, 0).setMaxWaitMs(0));
        await("the fetch waits for the bucket", () -> download.getNumberOfDependents() > 0);

        node.broker.beginMove(topic, 0, 1);
        download.complete(true);

        assertThat(Requests.firstError(consumer.receive(FetchResponseData.class)))
                .isIn(Errors.NOT_LEADER_OR_FOLLOWER, Errors.KAFKA_STORAGE_ERROR);
    }
}
