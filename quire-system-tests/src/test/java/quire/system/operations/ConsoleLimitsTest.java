package quire.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.http.Json;
import quire.model.entry.BatchBytes;
import quire.system.Await;
import quire.system.TestCluster;
import quire.system.recorder.RawConnection;

/** Whatever a client may store, the console shows it on a node with a small heap. */
class ConsoleLimitsTest {
    private static final int NEARLY_ALL_INFLATION = 127 << 20;

    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3).set("journals", 2);

    private interface Content {
        void write(DataOutputStream out) throws IOException;
    }

    @BeforeAll
    static void startTheCoordinators() throws Exception {
        CLUSTER.admin().listConsumerGroupOffsets("any").all().get();
    }

    @Test
    void aGroupThatIsAssignedWhatDoesNotExistShowsWhatDoes() throws Exception {
        CLUSTER.createTopic("orders", 1);
        ByteBuffer assignment = ByteBuffer.allocate(900_000).putShort((short) 0).putInt(2);
        for (String topic : List.of("x".repeat(30_000), "orders")) {
            assignment
                    .putShort((short) topic.length())
                    .put(topic.getBytes(UTF_8))
                    .putInt(100_000);
            IntStream.range(0, 100_000).forEach(assignment::putInt);
        }
        var join = new JoinGroupRequestData()
                .setGroupId("greedy")
                .setProtocolType("consumer")
                .setSessionTimeoutMs(600_000)
                .setRebalanceTimeoutMs(1000);
        join.protocols()
                .add(new JoinGroupRequestData.JoinGroupRequestProtocol()
                        .setName("range")
                        .setMetadata(new byte[10]));
        var joined = askUntilTaken(join, 3, new JoinGroupResponseData(), JoinGroupResponseData::errorCode);
        var sync = new SyncGroupRequestData()
                .setGroupId("greedy")
                .setGenerationId(joined.generationId())
                .setMemberId(joined.memberId());
        sync.assignments()
                .add(new SyncGroupRequestData.SyncGroupRequestAssignment()
                        .setMemberId(joined.memberId())
                        .setAssignment(assignment.array()));
        askUntilTaken(sync, 3, new SyncGroupResponseData(), SyncGroupResponseData::errorCode);

        JsonNode page = get("group?name=greedy");

        assertThat(page.at("/list/total").asInt()).isEqualTo(1);
        assertThat(page.at("/list/rows/0/member").asText()).isEqualTo(joined.memberId());
    }

    @Test
    void aGroupWithANegativeCommitIsDescribedAndMoved() throws Exception {
        CLUSTER.createTopic("invoices", 1);
        CLUSTER.quireWithInput("a\nb\n", "produce", "invoices").checked();
        var commit = new OffsetCommitRequestData().setGroupId("reset");
        commit.topics()
                .add(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName("invoices")
                        .setPartitions(List.of(
                                new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(-2))));
        askUntilTaken(
                commit,
                8,
                new OffsetCommitResponseData(),
                reply -> reply.topics().getFirst().partitions().getFirst().errorCode());

        assertThat(get("group?name=reset").path("lag").asInt()).isEqualTo(2);
        assertThat(CLUSTER.quire("group", "describe", "reset").checked()).contains("invoices");
        CLUSTER.quire("group", "seek", "reset", "--to", "1").checked();
        assertThat(get("group?name=reset").path("lag").asInt()).isEqualTo(1);
    }

    @Test
    void theEndOfAValueThatInflatesToTheLimitIsSearched() throws Exception {
        byte[] value = new byte[NEARLY_ALL_INFLATION];
        ByteBuffer.wrap(value).put(value.length - (16 << 10) - 3, "needle".getBytes(UTF_8));
        store("inflated", CompressionType.ZSTD, 1, out -> writeRecord(out, 0, 0, value, 0));

        assertThat(get("topic/messages?name=inflated&q=needle")
                        .at("/messages/0/value/bytes")
                        .asInt())
                .isEqualTo(value.length);
    }

    @Test
    void aMessageWithMillionsOfHeadersShowsItsFirst() throws Exception {
        store("headers", CompressionType.ZSTD, 1, out -> writeRecord(out, 0, 0, new byte[1], NEARLY_ALL_INFLATION / 2));

        JsonNode message = get("topic/messages?name=headers").at("/messages/0");

        assertThat(message.path("headerCount").asInt()).isEqualTo(NEARLY_ALL_INFLATION / 2);
        assertThat(message.path("headers")).hasSize(32);
    }

    @Test
    void aBatchOfMillionsOfMessagesShowsItsLast() throws Exception {
        int count = 2_000_000;
        store("records", CompressionType.ZSTD, count, out -> {
            for (int i = 0; i < count; i++) {
                writeRecord(out, i, 0, new byte[0], 0);
            }
        });

        assertThat(get("topic/messages?name=records").at("/messages/0/offset").asInt())
                .isEqualTo(count - 1);
    }

    @Test
    void aBatchOfTheLargestSizeWithExtremeTimesIsShownInOffsetOrder() throws Exception {
        List<Long> times = List.of(0L, Long.MAX_VALUE, Long.MIN_VALUE, -1L);
        store("times", CompressionType.NONE, times.size(), out -> {
            for (long time : times) {
                writeRecord(out, times.indexOf(time), time, new byte[2 << 20], 0);
            }
        });

        assertThat(get("topic/messages?name=times&from=start").path("messages"))
                .map(message -> message.path("timestamp").asLong())
                .isEqualTo(times);
    }

    /** Kafka's builder would need an object for each header, and refuses negative times. */
    private static void writeRecord(DataOutputStream out, int offset, long time, byte[] value, int emptyHeaders)
            throws IOException {
        ByteUtils.writeVarint(
                2
                        + ByteUtils.sizeOfVarlong(time)
                        + ByteUtils.sizeOfVarint(offset)
                        + ByteUtils.sizeOfVarint(value.length)
                        + value.length
                        + ByteUtils.sizeOfVarint(emptyHeaders)
                        + 2 * emptyHeaders,
                out);
        out.writeByte(0);
        ByteUtils.writeVarlong(time, out);
        ByteUtils.writeVarint(offset, out);
        ByteUtils.writeVarint(-1, out);
        ByteUtils.writeVarint(value.length, out);
        out.write(value);
        ByteUtils.writeVarint(emptyHeaders, out);
        out.write(new byte[2 * emptyHeaders]);
    }

    private static void store(String topic, CompressionType codec, int count, Content records) throws Exception {
        var settings = Map.of(
                "max.message.bytes", "" + BatchBytes.MAX_BYTES, "message.timestamp.after.max.ms", "" + Long.MAX_VALUE);
        CLUSTER.admin()
                .createTopics(List.of(new NewTopic(topic, 1, (short) 3).configs(settings)))
                .all()
                .get();
        var bytes = new ByteBufferOutputStream(1024);
        bytes.position(BatchBytes.HEADER_BYTES);
        try (var out = new DataOutputStream(Compression.of(codec).build().wrapForOutput(bytes, (byte) 2))) {
            records.write(out);
        }
        ByteBuffer batch = bytes.buffer().flip();
        DefaultRecordBatch.writeHeader(
                batch.duplicate(),
                0,
                count - 1,
                batch.limit(),
                (byte) 2,
                codec,
                TimestampType.CREATE_TIME,
                0,
                0,
                -1,
                (short) -1,
                -1,
                false,
                false,
                false,
                -1,
                count);
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setRecords(MemoryRecords.readableRecords(batch)))));
        askUntilTaken(
                request,
                9,
                new ProduceResponseData(),
                reply -> reply.responses()
                        .iterator()
                        .next()
                        .partitionResponses()
                        .getFirst()
                        .errorCode());
    }

    /** One of the nodes is the leader or the coordinator. */
    private static <R extends ApiMessage> R askUntilTaken(
            ApiMessage request, int version, R reply, Function<R, Short> error) {
        Await.until(
                "a node takes the request",
                Duration.ofSeconds(60),
                () -> CLUSTER.nodes().stream().anyMatch(node -> {
                    try (var connection = new RawConnection(node.host(), node.port(), 30_000)) {
                        return connection
                                .ask(request, version, reply)
                                .filter(answer -> error.apply(answer) == 0)
                                .isPresent();
                    }
                }));
        return reply;
    }

    private static JsonNode get(String path) throws Exception {
        try (var http = HttpClient.newHttpClient()) {
            var request = HttpRequest.newBuilder(
                    URI.create("http://" + CLUSTER.node(1).httpAddress() + "/api/" + path));
            var answer = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
            return Json.read(answer.body().getBytes(UTF_8), JsonNode.class);
        }
    }
}
