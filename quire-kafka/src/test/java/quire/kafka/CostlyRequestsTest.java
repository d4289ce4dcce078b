package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.kafka.Requests.PRODUCE_BY_NAME;
import static quire.kafka.Requests.batch;
import static quire.kafka.Requests.write;
import static quire.kafka.TestServer.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.kafka.batch.BatchValidator;
import quire.kafka.batch.Inflation;
import quire.model.entry.BatchBytes;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;
import quire.security.TlsLibrary;

/** Requests that are valid and small, but would cost a node far more than their size suggests. */
class CostlyRequestsTest {
    private static final String LOOT = "mallory.loot";
    private static final int PARTITIONS = 4;

    private final SecureServer node = new SecureServer();
    private final CountedTraffic counted = new CountedTraffic(node.server, node.broker);
    private final Topic loot = node.broker.createTopic(LOOT, PARTITIONS);
    private final RawClient mallory = node.connectAs("mallory");

    CostlyRequestsTest() throws IOException {}

    @AfterEach
    void stop() {
        mallory.close();
        node.close();
    }

    @Test
    void aFetchWhoseClientLeavesGivesUpItsReads() {
        fillAndStopTheDisk();
        mallory.send(Requests.fetch(loot, new long[PARTITIONS]));
        await("the reads wait", () -> node.broker.diskReads.get() == PARTITIONS);

        mallory.close();

        await("they are cancelled", () -> node.broker.cancelledReads.get() == PARTITIONS);
    }

    @Test
    void aTenantsSearchesHoldOnlyAFewBatchesBetweenThem() {
        CompletableFuture<Boolean> disk = fillAndStopTheDisk();
        List<RawClient> searchers =
                Stream.generate(() -> node.connectAs("mallory")).limit(12).toList();
        long requests = counted.of("mallory").requests();
        searchers.forEach(client -> client.send(searchOfAll(), 6));
        await("all have begun", () -> counted.of("mallory").requests() == requests + 12);
        await("some read", () -> node.broker.diskReads.get() > 0);
        node.broker.createTopic("acme.orders", 1);
        try (RawClient acme = node.connectAs("acme")) {
            write(acme, "acme.orders", 0, batch("a"));
        }

        assertThat(node.broker.diskReads.get()).isLessThanOrEqualTo(8);

        disk.complete(true);
        for (RawClient client : searchers) {
            assertThat(client.receive(ListOffsetsResponseData.class)
                            .topics()
                            .getFirst()
                            .partitions())
                    .extracting("offset")
                    .containsOnly(0L);
            client.close();
        }
    }

    @ParameterizedTest
    @EnumSource
    void tinyTlsRecordsCountAgainstTheRequestQuota(TlsLibrary library) throws IOException {
        try (var server = new SecureServer(KafkaConfig.Limits.USUAL, null, library);
                RawClient client = server.connectAs("mallory")) {
            server.broker.createTopic(LOOT, PARTITIONS);
            server.setQuotas("mallory", Map.of(Quota.REQUESTS, 10L));
            byte[] frame = client.frame(Requests.produce(LOOT, 0, batch("x".repeat(40_000))), PRODUCE_BY_NAME);

            for (int from = 0; from < frame.length; from += 8) {
                client.write(Arrays.copyOfRange(frame, from, Math.min(frame.length, from + 8)));
            }

            assertThat(client.receive(ProduceResponseData.class).throttleTimeMs())
                    .isPositive();
        }
    }

    @Test
    void aBatchThatWouldOverflowItsDecompressorsStackIsRefused() throws IOException {
        assertThat(write(mallory, LOOT, 0, Requests.asRecords(afterEmptyGzipStreams(50_000))))
                .isEqualTo(Errors.INVALID_RECORD);
        assertThat(write(mallory, LOOT, 0, batch("a"))).isEqualTo(Errors.NONE);
    }

    @Test
    void compressedBytesThatInflateToNothingStillUseUpWhatTheLoopAllows() throws IOException {
        byte[] padded = afterEmptyGzipStreams(500);
        var inflation = new Inflation(Inflation.MAX_BYTES);

        BatchValidator.validate(new BatchBytes(padded), inflation);

        assertThat(inflation.spentBytes()).isGreaterThan(padded.length);
    }

    @Test
    void aFetchOfATopicThatOnceTookTheLargestBatchesReservesOneAndReadsOnlyTwoAtOnce() {
        for (String limit : List.of("" + BatchBytes.MAX_BYTES, "1000")) {
            node.broker
                    .administer(
                            List.of(new AdminCommand.ConfigureTopic(
                                    loot.number(), Map.of("max.message.bytes", limit), List.of())),
                            1000)
                    .join();
        }
        var disk = fillAndStopTheDisk();

        mallory.send(Requests.fetch(loot, new long[PARTITIONS]));

        TestServer.await(
                "it has reserved a whole batch", () -> node.server.stats().heldReplyBytes() >= BatchBytes.MAX_BYTES);
        disk.complete(true);
        mallory.receive(FetchResponseData.class);
        assertThat(node.broker.diskReads).hasValue(2);
    }

    private CompletableFuture<Boolean> fillAndStopTheDisk() {
        IntStream.range(0, PARTITIONS).forEach(index -> write(mallory, LOOT, index, batch("a")));
        var disk = new CompletableFuture<Boolean>();
        node.broker.readsFromDisk = true;
        node.broker.diskTurn = disk;
        return disk;
    }

    private static ListOffsetsRequestData searchOfAll() {
        var topic = new ListOffsetsTopic().setName(LOOT);
        IntStream.range(0, PARTITIONS)
                .forEach(index -> topic.partitions().add(new ListOffsetsPartition().setPartitionIndex(index)));
        return new ListOffsetsRequestData().setTopics(List.of(topic));
    }

    /** One honest record, behind gzip streams that hold nothing. */
    private static byte[] afterEmptyGzipStreams(int count) throws IOException {
        var empty = new ByteArrayOutputStream();
        new GZIPOutputStream(empty).close();
        ByteBuffer honest = MemoryRecords.withRecords(Compression.gzip().build(), Requests.records("a"))
                .buffer();
        ByteBuffer batch = ByteBuffer.allocate(honest.remaining() + count * empty.size());
        batch.put(honest.slice(0, BatchBytes.HEADER_BYTES));
        IntStream.range(0, count).forEach(_ -> batch.put(empty.toByteArray()));
        batch.put(honest.position(BatchBytes.HEADER_BYTES));
        var checksum = new CRC32C();
        checksum.update(batch.array(), 21, batch.limit() - 21);
        return batch.putInt(8, batch.limit() - 12)
                .putInt(17, (int) checksum.getValue())
                .array();
    }
}
