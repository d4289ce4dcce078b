package quire.kafka.batch;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;
import quire.model.entry.BatchBytes;
import quire.spi.BatchFormat;

/** Kafka's record batches, for compaction. No record is ever held in memory whole, since one may inflate to 128 MiB. */
public final class KafkaBatchFormat implements BatchFormat {
    /** A producer may have compressed far better than a codec's default level does. Zstandard's looks 8 MiB back, and still higher ones take minutes. */
    private static final Map<CompressionType, Compression> TIGHT = Map.of(
            CompressionType.GZIP, Compression.gzip().level(9).build(),
            CompressionType.SNAPPY, new WideSnappy(),
            CompressionType.LZ4, Compression.lz4().level(12).build(),
            CompressionType.ZSTD, Compression.zstd().level(17).build());

    @Override
    public BatchFormat.Records open(BatchBytes batch) {
        return new StoredRecords(batch);
    }

    @Override
    public long fingerprintOfMessages(BatchBytes batch) {
        var digest = new MessagesDigest();
        try (var records = new RecordScanner(batch.array(), new Inflation(Integer.MAX_VALUE))) {
            records.digestInto(digest);
            while (records.next()) {
                // Reading a record digests it.
            }
        }
        return digest.fingerprint();
    }

    @Override
    public @Nullable BatchBytes select(BatchBytes source, IntPredicate places, long baseOffset, int maxBytes) {
        int count = ByteBuffer.wrap(source.array()).getInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET);
        if (baseOffset == source.baseOffset()
                && source.length() <= maxBytes
                && IntStream.range(0, count).allMatch(places)) {
            return BatchRewriter.withoutProducer(source);
        }
        CompressionType codec = BatchRewriter.codecOf(source);
        BatchBytes usual = select(source, places, baseOffset, maxBytes, Decompressors.of(codec));
        return usual == null && TIGHT.get(codec) instanceof Compression tight
                ? select(source, places, baseOffset, maxBytes, tight)
                : usual;
    }

    private static @Nullable BatchBytes select(
            BatchBytes source, IntPredicate places, long baseOffset, int maxBytes, Compression compression) {
        try (var records = new StoredRecords(source);
                var kept = new CleanedBatchBuilder(source, compression, baseOffset, source.baseTimestamp(), maxBytes)) {
            for (int place = 0; records.next(); place++) {
                if (places.test(place)) {
                    kept.add(records);
                }
            }
            return kept.build();
        } catch (RecordTooLargeException _) {
            return null;
        }
    }
}
