package quire.kafka.batch;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.kafka.common.compress.Compression;
import quire.model.entry.BatchBytes;
import quire.spi.BatchFormat;

/** Builds a batch from records of others, which keep their offsets and timestamps. */
final class CleanedBatchBuilder implements BatchFormat.Builder {
    /** The batch whose codec, kind of timestamp and leader epoch this one has. */
    private final BatchBytes model;

    private final BatchWriter writer;

    CleanedBatchBuilder(BatchBytes model, long baseOffset, long baseTimestamp, int maxBytes) {
        this(model, Decompressors.of(BatchRewriter.codecOf(model)), baseOffset, baseTimestamp, maxBytes);
    }

    CleanedBatchBuilder(BatchBytes model, Compression compression, long baseOffset, long baseTimestamp, int maxBytes) {
        this.model = model;
        this.writer = new BatchWriter(compression, baseOffset, baseTimestamp, maxBytes);
    }

    @Override
    public boolean accepts(BatchFormat.Records source) {
        BatchBytes other = ((StoredRecords) source).batch();
        return other.codecId() == model.codecId()
                && BatchRewriter.appendTimeOf(other) == BatchRewriter.appendTimeOf(model)
                && other.leaderEpoch() == model.leaderEpoch();
    }

    @Override
    public void add(BatchFormat.Records source) {
        StoredRecords record = (StoredRecords) source;
        try {
            writer.beginRecord(record.offset(), record.timestamp(), (int) record.sizeBytes());
            writer.write(record.content());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public long sizeBytes() {
        return writer.sizeBytes();
    }

    @Override
    public BatchBytes build() {
        return writer.buildLike(model);
    }

    @Override
    public void close() {
        writer.close();
    }
}
