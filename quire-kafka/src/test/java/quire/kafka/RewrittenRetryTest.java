package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.feature.producers.Sequencer;
import quire.model.Outcome;
import quire.model.RetryStyle;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.Change;
import quire.model.metadata.Topic;
import quire.partition.JournalState;

/** A topic's settings change a batch on its way to the engine, and its retry must still be told from other batches. */
class RewrittenRetryTest {
    private static final String ORDERS = "shop.orders";
    private static final String TIMESTAMP_TYPE = "message.timestamp.type";

    private final TestServer node = new TestServer();
    private final Topic orders = node.broker.createTopic(ORDERS, 1);
    private final RawClient client = new RawClient(node.port);
    private final List<BatchBytes> appended = new CopyOnWriteArrayList<>();
    private final Sequencer sequencer = new Sequencer(new JournalState());

    @AfterEach
    void stop() {
        client.close();
        node.close();
    }

    @ParameterizedTest
    @CsvSource({
        "apache-kafka-java, compression.type, producer, gzip",
        "librdkafka, compression.type, lz4, producer",
        "librdkafka, compression.type, lz4, zstd",
        "librdkafka, message.timestamp.type, CreateTime, LogAppendTime",
        "apache-kafka-java, message.timestamp.type, LogAppendTime, CreateTime",
        "apache-kafka-java, message.timestamp.type, LogAppendTime, LogAppendTime",
        "unheard-of, compression.type, producer, gzip"
    })
    void anIdempotentRetryIsARepeatThoughASettingHasChangedSinceItsOriginal(
            String software, String setting, String before, String after) {
        greetAs(software);
        set(setting, before);
        assertThat(judge("order", "paid")).isEqualTo(new Sequencer.Fresh(0));

        set(setting, after);

        assertThat(judge("order", "paid")).isEqualTo(new Sequencer.Repeat(0));
        assertThat(judge("order", "owed")).isNotEqualTo(new Sequencer.Repeat(0));
    }

    @Test
    void anUnknownClientsLoneMessageIsARepeatThoughASettingHasChangedSinceItsOriginal() {
        judge("paid");

        set("compression.type", "gzip");

        assertThat(judge("paid")).isEqualTo(new Sequencer.Repeat(0));
    }

    /** The engine would otherwise take its fresh time to show that it is no late retry. */
    @Test
    void withLogAppendTimeEvenJavasBatchesCountAsRestamped() {
        greetAs("apache-kafka-java");
        judge("paid");
        assertThat(node.broker.lastRetry.style()).isEqualTo(RetryStyle.SAME_BYTES);

        set(TIMESTAMP_TYPE, "LogAppendTime");
        judge("paid");

        assertThat(node.broker.lastRetry.style().restamps()).isTrue();
    }

    @Test
    void withLogAppendTimeLibrdkafkasRetryOfARefusedBatchIsTakenWithoutAClose() throws InterruptedException {
        greetAs("librdkafka");
        set(TIMESTAMP_TYPE, "LogAppendTime");
        node.broker.appendFault = _ -> Outcome.UNAVAILABLE;
        assertThat(Requests.write(client, ORDERS, 0, Requests.batch("first"))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        node.broker.appendFault = _ -> Outcome.OK;
        Thread.sleep(2);

        assertThat(Requests.write(client, ORDERS, 0, Requests.batch("first"))).isEqualTo(Errors.NONE);
    }

    /** What the engine would make of the batch that the front end gives it. */
    private Sequencer.Verdict judge(String... values) {
        node.broker.appendFault = batch -> {
            appended.add(new BatchBytes(batch.clone()));
            return Outcome.OK;
        };
        var records = MemoryRecords.withIdempotentRecords(Compression.NONE, 0, (short) 0, 0, Requests.records(values));
        assertThat(Requests.write(client, ORDERS, 0, records)).isEqualTo(Errors.NONE);
        RetryStyle style = node.broker.lastRetry.style();
        var batch = new Payload.Batch(1, appended.getLast());
        var verdict = sequencer.judge(1, batch.bytes(), 0, new Sequencer.Sender(true, style, true, null));
        if (verdict instanceof Sequencer.Fresh(long offset)) {
            batch.bytes().stamp(offset, 1);
            sequencer.appended(new Entry(1, 1, 0, batch), batch, style.fingerprint());
        }
        return verdict;
    }

    private void set(String setting, String value) {
        node.broker.change(new Change.PutTopic(orders.withSettings(Map.of(setting, value))));
    }

    private void greetAs(String software) {
        client.send(new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("2"), 3);
        client.receive(ApiVersionsResponseData.class);
    }
}
