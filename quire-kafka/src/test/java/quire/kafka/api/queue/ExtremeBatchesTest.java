package quire.kafka.api.queue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.Unpooled;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.queues.QueueHost;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.Range;
import quire.kafka.batch.BatchRewriter;
import quire.kafka.batch.BatchValidator;
import quire.kafka.batch.Inflation;
import quire.kafka.batch.MessageWalk;
import quire.kafka.batch.RecordFields;
import quire.kafka.batch.StoredBatch;
import quire.kafka.batch.StoredRecords;
import quire.model.entry.Abort;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.entry.LetterRoom;
import quire.model.metadata.Topic;

/** Whatever Produce admits, a queue can cut down for a worker and copy to a dead letter. */
class ExtremeBatchesTest {
    private static final int MILLIONS = 3_000_000;
    private static final Topic JOBS = new Topic("acme.jobs", 1, 0, 0, new int[1], Map.of());
    private static final Topic FAILED = new Topic("acme.failed", 2, 0, 0, new int[1], Map.of());

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void messageWithMillionsOfHeadersIsCutOutAndCopiedInLittleMemory(CompressionType codec) throws IOException {
        Header[] headers = new Header[MILLIONS];
        Arrays.fill(headers, new RecordHeader("", null));
        BatchBytes batch = batchOf(codec, new SimpleRecord(1, null, noise(3), headers), new SimpleRecord(noise(9000)));

        assertThat(headersOfOnlyMessage(inLittleMemory(() -> excerpt(batch, 0))))
                .isEqualTo(MILLIONS);
        assertThat(headersOfOnlyMessage(inLittleMemory(() -> letterOfFirst(batch))))
                .isEqualTo(MILLIONS + 6);
    }

    @Test
    void messageThatInflatesToTheLimitIsCutOutAndCopiedInLittleMemory() throws IOException {
        BatchBytes batch =
                batchOf(CompressionType.ZSTD, new SimpleRecord(new byte[127 << 20]), new SimpleRecord(noise(9000)));

        assertThat(headersOfOnlyMessage(inLittleMemory(() -> excerpt(batch, 0))))
                .isZero();
        assertThat(headersOfOnlyMessage(inLittleMemory(() -> letterOfFirst(batch))))
                .isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"true, 69", "false, 4"})
    void batchOfLettersIsBoundedBothCompressedAndInflated(boolean compresses, int letters) {
        SimpleRecord[] messages = IntStream.range(0, compresses ? 100 : 8)
                .mapToObj(i -> new SimpleRecord(compresses ? new byte[120_000] : noise(120_000 + i)))
                .toArray(SimpleRecord[]::new);
        var postmark = new QueueHost.Postmark(JOBS, 0, "acme.workers", false, false, FAILED, true);

        QueueHost.Letters first = new DeadLetterBatch(
                        postmark, List.of(new Range(0, 100, Fate.REJECTED, 1, 0)), Aborts.NONE, 1)
                .build(new MessageWalk(List.of(batchOf(CompressionType.GZIP, messages))));

        assertThat(first.endOffset()).isEqualTo(letters);
    }

    @Test
    void walkEndsAfterOneBatchThatInflatesEnormously() {
        List<BatchBytes> batches = LongStream.range(0, 3)
                .mapToObj(offset -> {
                    BatchBytes batch = batchOf(CompressionType.ZSTD, new SimpleRecord(new byte[9 << 20]));
                    batch.stamp(offset, 0);
                    return batch;
                })
                .toList();

        assertThat(new MessageWalk(batches).visit(1, (_, _) -> true)).isEqualTo(2);
    }

    @Test
    void largestMessageThatATopicTakesHasRoomForItsLettersHeaders() throws IOException {
        BatchBytes batch = batchOf(CompressionType.NONE, new SimpleRecord(noise(BatchBytes.USUAL_MAX_BYTES - 74)));

        assertThat(batch.length()).isEqualTo(BatchBytes.USUAL_MAX_BYTES);
        assertThat(headersOfOnlyMessage(letterOfFirst(batch))).isEqualTo(6);
    }

    @Test
    void soHasTheLargestThatAnyTopicTakesOnceEveryNodeCanStoreItsLetter() {
        BatchBytes batch = batchOf(CompressionType.NONE, new SimpleRecord(noise(BatchBytes.MAX_BYTES - 74)));
        Topic roomy = FAILED.withRoomForAnyBatch();

        assertThat(batch.length()).isEqualTo(BatchBytes.MAX_BYTES);
        assertThat(letterOfFirst(batch, new QueueHost.Postmark(JOBS, 0, "acme.g", false, false, roomy, true))
                        .length())
                .isBetween(BatchBytes.MAX_BYTES, LetterRoom.MAX_STORED_BYTES);
        assertThatThrownBy(() ->
                        letterOfFirst(batch, new QueueHost.Postmark(JOBS, 0, "acme.g", false, false, roomy, false)))
                .isInstanceOf(RecordTooLargeException.class);
    }

    private static BatchBytes letterOfFirst(BatchBytes batch, QueueHost.Postmark postmark) {
        return requireNonNull(
                new DeadLetterBatch(postmark, List.of(new Range(0, 1, Fate.REJECTED, 1, 0)), Aborts.NONE, 1)
                        .build(new MessageWalk(List.of(batch)))
                        .batch());
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -86_400_000, -1, 0, Long.MAX_VALUE})
    void excerptKeepsAnyTimestamp(long timestamp) throws IOException {
        // Kafka's builder refuses these, but other clients send them.
        var bytes = new ByteBufferOutputStream(1024);
        bytes.position(BatchBytes.HEADER_BYTES);
        for (int i = 0; i < 2; i++) {
            DefaultRecord.writeTo(
                    new DataOutputStream(bytes), i, i * (timestamp - 5), null, null, Record.EMPTY_HEADERS);
        }
        ByteBuffer batch = bytes.buffer().flip();
        DefaultRecordBatch.writeHeader(
                batch.duplicate(),
                0,
                1,
                batch.limit(),
                (byte) 2,
                CompressionType.NONE,
                TimestampType.CREATE_TIME,
                5,
                5,
                -1,
                (short) -1,
                -1,
                false,
                false,
                false,
                0,
                2);

        assertThat(decode(excerpt(new BatchBytes(Utils.toArray(batch)), 1)))
                .map(Record::timestamp)
                .containsExactly(timestamp);
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void letterKeepsItsMessagesOwnHeadersAndReplacesThoseOfAnEarlierDeath(CompressionType codec) {
        Header[] headers = {
            header("a", "1"), header(DeadLetterHeaders.TOPIC, "old"), header("__dlq.errors-and-more", "é")
        };

        BatchBytes letters = letterOfFirst(batchOf(codec, new SimpleRecord(1, noise(5), noise(70_000), headers)));

        Record letter = decode(letters).iterator().next();
        assertThat(Utils.toArray(letter.key())).isEqualTo(noise(5));
        assertThat(Utils.toArray(letter.value())).isEqualTo(noise(70_000));
        assertThat(letter.headers())
                .hasSize(8)
                .startsWith(headers[0], headers[2], header(DeadLetterHeaders.TOPIC, "acme.jobs"));
    }

    @Test
    void abortedMessageGetsAMarkedLetterOrNoneIfItsGroupReadsCommitted() {
        var batch = new BatchBytes(Utils.toArray(
                MemoryRecords.withTransactionalRecords(Compression.NONE, 7, (short) 0, 0, new SimpleRecord(noise(1)))
                        .buffer()));
        var aborts = new Aborts(List.of(new Abort(7, 0, 1)));

        assertThat(decode(requireNonNull(buryFirst(batch, aborts, false).batch()))
                        .iterator()
                        .next()
                        .headers())
                .contains(header(DeadLetterHeaders.ABORTED, "true"));
        assertThat(buryFirst(batch, aborts, true)).isEqualTo(new QueueHost.Letters(null, List.of(), 1));
    }

    @Test
    void letterThatMustBeCompressedGetsACodecThatEveryClientReads() {
        BatchBytes letter = letterOfFirst(batchOf(CompressionType.NONE, new SimpleRecord(new byte[2 << 20])));

        assertThat(BatchRewriter.codecOf(letter)).isEqualTo(CompressionType.GZIP);
    }

    private static <T> T inLittleMemory(Supplier<T> work) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        T result = work.get();
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(32 << 20);
        return result;
    }

    private static BatchBytes excerpt(BatchBytes batch, long wanted) {
        return new BatchBytes(Utils.toArray(new StoredBatch(Unpooled.wrappedBuffer(batch.array()), 0)
                .excerpt(offset -> offset <= wanted ? wanted : StoredBatch.NO_MORE, (_, _) -> {})
                .bytes()));
    }

    private static BatchBytes letterOfFirst(BatchBytes batch) {
        return requireNonNull(buryFirst(batch, Aborts.NONE, false).batch());
    }

    private static QueueHost.Letters buryFirst(BatchBytes batch, Aborts aborts, boolean readsCommitted) {
        var postmark = new QueueHost.Postmark(JOBS, 0, "acme.workers", false, readsCommitted, FAILED, true);
        return new DeadLetterBatch(postmark, List.of(new Range(0, 1, Fate.REJECTED, 1, 0)), aborts, 1)
                .build(new MessageWalk(List.of(batch)));
    }

    private static int headersOfOnlyMessage(BatchBytes batch) throws IOException {
        BatchValidator.validate(batch, new Inflation(Inflation.MAX_BYTES));
        assertThat(batch.recordCount()).isOne();
        try (var messages = new StoredRecords(batch)) {
            messages.next();
            RecordFields fields = messages.fields();
            fields.nextField();
            fields.nextField();
            return fields.headerCount();
        }
    }

    private static Iterable<Record> decode(BatchBytes batch) {
        return MemoryRecords.readableRecords(ByteBuffer.wrap(batch.array())).records();
    }

    private static BatchBytes batchOf(CompressionType codec, SimpleRecord... messages) {
        return new BatchBytes(
                Utils.toArray(MemoryRecords.withRecords(Compression.of(codec).build(), messages)
                        .buffer()));
    }

    private static Header header(String name, String value) {
        return new RecordHeader(name, value.getBytes(UTF_8));
    }

    private static byte[] noise(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }
}
