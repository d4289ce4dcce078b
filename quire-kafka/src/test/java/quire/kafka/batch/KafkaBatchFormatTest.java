package quire.kafka.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.model.entry.BatchBytes;
import quire.spi.BatchFormat;

/** Kafka's own decoder is the judge of the batches that compaction builds. */
class KafkaBatchFormatTest {
    private final BatchFormat format = new KafkaBatchFormat();

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void survivorsKeepTheirOffsetsTimesKeysValuesAndHeaders(CompressionType codec) {
        for (int seed = 0; seed < 20; seed++) {
            var random = new Random(seed);
            BatchBytes source = batchOf(
                    codec, Stream.generate(() -> recordFrom(random)).limit(30).toArray(SimpleRecord[]::new));
            source.stamp(Integer.MAX_VALUE - 40, 7);
            if (seed % 2 == 0) {
                BatchRewriter.stampAppendTime(source, 12_345);
            }
            Set<Long> kept = random.longs(10, source.baseOffset(), source.baseOffset() + 30)
                    .boxed()
                    .collect(Collectors.toSet());

            BatchBytes cleaned = keep(keep(source, _ -> true), kept::contains);

            RecordBatch decoded = decode(cleaned);
            decoded.ensureValid();
            assertThat(describe(decoded, _ -> true)).isEqualTo(describe(decode(source), kept::contains));
            assertThat(decoded.lastOffset()).isEqualTo(Collections.max(kept));
            assertThat(decoded.maxTimestamp())
                    .isEqualTo(StreamSupport.stream(decoded.spliterator(), false)
                            .mapToLong(each -> each.timestamp())
                            .max()
                            .orElseThrow());
            assertThat(decoded.compressionType()).isEqualTo(codec);
            assertThat(decoded.partitionLeaderEpoch()).isEqualTo(7);
            assertThat(decoded.hasProducerId()).isFalse();
        }
    }

    @Test
    void anEmptyKeyIsAKeyAndAnEmptyValueIsNoTombstone() {
        byte[] empty = {};
        BatchBytes batch = batchOf(
                CompressionType.NONE,
                new SimpleRecord(empty, empty),
                new SimpleRecord(empty),
                new SimpleRecord(empty, (byte[]) null));
        try (BatchFormat.Records records = format.open(batch)) {
            records.next();
            BatchFormat.KeyDigest emptyKey = records.key();
            assertThat(records.isTombstone()).isFalse();
            records.next();
            assertThat(records.key()).isNull();
            records.next();
            assertThat(records.key()).isNotNull().isEqualTo(emptyKey);
            assertThat(records.isTombstone()).isTrue();
        }
    }

    @Test
    void recordsOfDifferentAppendTimesShareNoBatch() {
        BatchBytes earlier = batchOf(CompressionType.NONE, new SimpleRecord(new byte[1]));
        BatchBytes later = new BatchBytes(earlier.array().clone());
        BatchRewriter.stampAppendTime(earlier, 1);
        BatchRewriter.stampAppendTime(later, 2);
        try (BatchFormat.Records one = format.open(earlier);
                BatchFormat.Records other = format.open(later);
                BatchFormat.Builder builder = one.beginBatch(0)) {
            assertThat(builder.accepts(one)).isTrue();
            assertThat(builder.accepts(other)).isFalse();
        }
    }

    @Test
    void timestampsAsFarApartAsTheyCanBeAreKept() {
        BatchBytes source = batchOf(
                CompressionType.NONE,
                new SimpleRecord(-1, new byte[1]),
                new SimpleRecord(Long.MAX_VALUE, new byte[1]),
                new SimpleRecord(0, new byte[1]));

        BatchBytes selected = requireNonNull(format.select(source, place -> place > 0, 0, 1000));

        assertThat(describe(decode(selected), _ -> true)).isEqualTo(describe(decode(source), offset -> offset > 0));
        assertThat(describe(decode(keep(source, _ -> true)), _ -> true)).isEqualTo(describe(decode(source), _ -> true));
    }

    @Test
    void aRecordThatOnlyWideSnappyBlocksCompressStillFits() {
        byte[] noise = new byte[3000];
        new Random(1).nextBytes(noise);
        byte[] repeated = HexFormat.of().formatHex(noise).repeat(200).getBytes(UTF_8);
        BatchBytes source = batchOf(CompressionType.SNAPPY, new SimpleRecord(repeated));
        source.stamp(9, 0);

        BatchBytes selected = requireNonNull(format.select(source, _ -> true, 0, source.length() * 3 / 4));

        assertThat(describe(decode(keep(selected, _ -> true)), _ -> true))
                .isEqualTo(describe(decode(source), _ -> true));
    }

    @Test
    void aBatchThatIsSelectedWholeAndInPlaceLosesOnlyItsProducer() {
        BatchBytes source = batchOf(CompressionType.GZIP, new SimpleRecord(new byte[9]));

        RecordBatch selected = decode(requireNonNull(format.select(source, _ -> true, 0, source.length())));

        selected.ensureValid();
        assertThat(selected.hasProducerId()).isFalse();
        assertThat(describe(selected, _ -> true)).isEqualTo(describe(decode(source), _ -> true));
    }

    private BatchBytes keep(BatchBytes source, LongPredicate offsets) {
        BatchFormat.Builder builder = null;
        try (BatchFormat.Records records = format.open(source)) {
            while (records.next()) {
                if (offsets.test(records.offset())) {
                    builder = builder == null ? records.beginBatch(0) : builder;
                    builder.add(records);
                }
            }
        }
        return requireNonNull(builder).build();
    }

    private static SimpleRecord recordFrom(Random random) {
        Header[] headers =
                random.nextBoolean() ? new Header[0] : new Header[] {new RecordHeader("h", bytesFrom(random))};
        return new SimpleRecord(
                random.nextInt(5) == 0 ? -1 : random.nextLong(1L << 41), bytesFrom(random), bytesFrom(random), headers);
    }

    private static byte @Nullable [] bytesFrom(Random random) {
        byte[] bytes = new byte[random.nextInt(random.nextInt(10) == 0 ? 70_000 : 10)];
        random.nextBytes(bytes);
        return random.nextInt(5) == 0 ? null : bytes;
    }

    private static BatchBytes batchOf(CompressionType codec, SimpleRecord... records) {
        return new BatchBytes(Utils.toArray(
                MemoryRecords.withIdempotentRecords(Compression.of(codec).build(), 5, (short) 1, 0, records)
                        .buffer()));
    }

    private static RecordBatch decode(BatchBytes batch) {
        return MemoryRecords.readableRecords(ByteBuffer.wrap(batch.array())).firstBatch();
    }

    private static List<List<Object>> describe(RecordBatch batch, LongPredicate offsets) {
        return StreamSupport.stream(batch.spliterator(), false)
                .filter(record -> offsets.test(record.offset()))
                .map(record -> List.<Object>of(record.offset(), batch.timestampType(), new SimpleRecord(record)))
                .toList();
    }
}
