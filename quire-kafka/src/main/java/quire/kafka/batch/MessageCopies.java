package quire.kafka.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.ByteUtils;
import quire.model.entry.BatchBytes;

/** A batch for another partition, made of stored messages' keys, values and headers. One family of their headers is replaced. */
public final class MessageCopies implements AutoCloseable {
    /** Higher levels take minutes over the largest message. */
    private static final int TIGHT_ZSTD_LEVEL = 12;

    private static final int TIGHT_GZIP_LEVEL = 8;

    /** Takes a record's fields. Each one's bytes are the first few of {@link #name}, and then the stream's. */
    private interface Sink {
        void put(int length, int nameBytes, InputStream rest) throws IOException;
    }

    private final BatchWriter writer;
    private final long timestamp;
    private final byte[] prefix;

    /** The beginning of the present header's name. */
    private final byte[] name;

    /** @param replacedPrefix headers whose names begin with this are left out */
    public MessageCopies(Compression compression, long timestamp, int maxBytes, String replacedPrefix) {
        this.writer = new BatchWriter(compression, 0, timestamp, maxBytes);
        this.timestamp = timestamp;
        this.prefix = replacedPrefix.getBytes(UTF_8);
        this.name = new byte[prefix.length];
    }

    /**
     * Copies with the messages' own codec, or more tightly if they don't fit. That is with gzip, which every client reads,
     * unless they had zstd already.
     *
     * @throws RecordTooLargeException if they fit in neither
     */
    public static <T> T fitting(CompressionType own, Function<Compression, T> copy) {
        try {
            return copy.apply(Decompressors.of(own));
        } catch (RecordTooLargeException _) {
            return copy.apply(
                    own == CompressionType.ZSTD
                            ? Compression.zstd().level(TIGHT_ZSTD_LEVEL).build()
                            : Compression.gzip().level(TIGHT_GZIP_LEVEL).build());
        }
    }

    /** Adds the source's present record, with these headers after its own. */
    public void add(StoredRecords source, List<Map.Entry<String, String>> headers) {
        try {
            // A record begins with its length, so it is gone through twice.
            int[] bytes = {0};
            Sink measure = (length, _, _) -> bytes[0] += ByteUtils.sizeOfVarint(length) + Math.max(0, length);
            RecordFields measured = source.fields();
            putKeyAndValue(measured, measure);
            int count = putHeaders(measured, headers, measure);

            Sink write = (length, nameBytes, rest) -> {
                writer.writeNumber(length);
                if (nameBytes > 0) {
                    writer.write(new ByteArrayInputStream(name, 0, nameBytes));
                }
                writer.write(rest);
            };
            RecordFields copied = source.fields();
            writer.beginRecord(writer.count(), timestamp, bytes[0] + ByteUtils.sizeOfVarint(count));
            putKeyAndValue(copied, write);
            writer.writeNumber(count);
            putHeaders(copied, headers, write);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void putKeyAndValue(RecordFields fields, Sink sink) throws IOException {
        sink.put(fields.nextField(), 0, fields);
        sink.put(fields.nextField(), 0, fields);
    }

    /** Returns how many it has put. */
    private int putHeaders(RecordFields fields, List<Map.Entry<String, String>> added, Sink sink) throws IOException {
        int kept = 0;
        for (int left = fields.headerCount(); left > 0; left--) {
            int length = fields.nextField();
            int nameBytes = length < name.length ? 0 : fields.readNBytes(name, 0, name.length);
            if (nameBytes > 0 && Arrays.equals(name, prefix)) {
                fields.nextField();
            } else {
                sink.put(length, nameBytes, fields);
                sink.put(fields.nextField(), 0, fields);
                kept++;
            }
        }
        for (Map.Entry<String, String> header : added) {
            for (String text : List.of(header.getKey(), header.getValue())) {
                byte[] encoded = text.getBytes(UTF_8);
                sink.put(encoded.length, 0, new ByteArrayInputStream(encoded));
            }
        }
        return kept + added.size();
    }

    public int count() {
        return writer.count();
    }

    /** Before compression. */
    public long sizeBytes() {
        return writer.sizeBytes();
    }

    /** It may grow by a compressor's block without another message. */
    public int compressedBytes() {
        return writer.compressedBytes();
    }

    /** @param producerId whose first batch in its partition this is, or -1 */
    public BatchBytes build(long producerId) {
        return writer.buildFrom(producerId);
    }

    @Override
    public void close() {
        writer.close();
    }
}
