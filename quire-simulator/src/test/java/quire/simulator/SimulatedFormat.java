package quire.simulator;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.spi.BatchFormat;

/** The simulator's batches: those of an {@link Attempt}, and cleaned ones, which list their {@link KeyedRecord}s after the header. */
final class SimulatedFormat implements BatchFormat {
    private static final int MAGIC_AT = 16;

    /** A cleaned record has more beside its text than a written one. The largest must fit all the same, as Kafka's do. */
    private static final int DEFLATED_CHARS = 32;

    private static final String DEFLATED = "\0";

    static boolean isCleaned(byte[] batch) {
        return batch[MAGIC_AT] == 0;
    }

    static List<KeyedRecord> recordsIn(byte[] bytes) {
        var batch = new BatchBytes(bytes);
        if (isCleaned(bytes)) {
            return new ByteReader(ByteBuffer.wrap(bytes)
                            .position(BatchBytes.HEADER_BYTES)
                            .slice())
                    .list(in -> new KeyedRecord(in.int64(), in.int32(), in.int64(), inflate(in.string())));
        }
        if (batch.isMarker()) {
            return List.of(new KeyedRecord(batch.endOffset() - 1, 0, batch.maxTimestamp(), ""));
        }
        String text = Attempt.textIn(bytes);
        return IntStream.range(0, batch.recordCount())
                .mapToObj(index -> new KeyedRecord(batch.baseOffset() + index, index, batch.maxTimestamp(), text))
                .toList();
    }

    /** Texts of that length repeat one letter. */
    private static String deflate(String text) {
        return text.length() > 8 << 20 ? DEFLATED + text.substring(DEFLATED_CHARS) : text;
    }

    private static String inflate(String text) {
        return text.startsWith(DEFLATED) ? text.substring(1, 2).repeat(DEFLATED_CHARS) + text.substring(1) : text;
    }

    @Override
    public BatchFormat.Records open(BatchBytes batch) {
        return new Cursor(recordsIn(batch.array()), batch.leaderEpoch());
    }

    @Override
    public long fingerprintOfMessages(BatchBytes batch) {
        return Attempt.Content.fingerprintOf(Attempt.textIn(batch.array()));
    }

    @Override
    public @Nullable BatchBytes select(BatchBytes source, IntPredicate places, long baseOffset, int maxBytes) {
        List<KeyedRecord> all = recordsIn(source.array());
        List<KeyedRecord> records =
                IntStream.range(0, all.size()).filter(places).mapToObj(all::get).toList();
        BatchBytes batch = new Packer(baseOffset, source.leaderEpoch(), records).build();
        return batch.length() <= maxBytes ? batch : null;
    }

    private static final class Cursor implements BatchFormat.Records {
        private final List<KeyedRecord> all;
        private final int epoch;
        private int at = -1;

        Cursor(List<KeyedRecord> all, int epoch) {
            this.all = all;
            this.epoch = epoch;
        }

        @Override
        public boolean next() {
            return ++at < all.size();
        }

        @Override
        public long offset() {
            return all.get(at).offset();
        }

        @Override
        public BatchFormat.@Nullable KeyDigest key() {
            if (!(all.get(at).key() instanceof String key)) {
                return null;
            }
            UUID digest = UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8));
            return new BatchFormat.KeyDigest(digest.getMostSignificantBits(), digest.getLeastSignificantBits());
        }

        @Override
        public boolean isTombstone() {
            return all.get(at).isTombstone();
        }

        @Override
        public long sizeBytes() {
            return all.get(at).text().length();
        }

        @Override
        public BatchFormat.Builder beginBatch(long baseOffset) {
            return new Packer(baseOffset, epoch, new ArrayList<>());
        }

        @Override
        public void close() {}
    }

    private record Packer(long baseOffset, int epoch, List<KeyedRecord> added) implements BatchFormat.Builder {
        @Override
        public boolean accepts(BatchFormat.Records source) {
            return ((Cursor) source).epoch == epoch;
        }

        @Override
        public void add(BatchFormat.Records source) {
            Cursor cursor = (Cursor) source;
            added.add(cursor.all.get(cursor.at));
        }

        @Override
        public long sizeBytes() {
            return added.stream().mapToLong(record -> record.text().length()).sum();
        }

        @Override
        public BatchBytes build() {
            byte[] body = new ByteWriter()
                    .list(
                            added,
                            (record, out) -> out.int64(record.offset())
                                    .int32(record.index())
                                    .int64(record.timestamp())
                                    .string(deflate(record.text())))
                    .toArray();
            BatchBytes batch = BatchBytes.around(
                    body,
                    Math.toIntExact(added.getLast().offset() + 1 - baseOffset),
                    added.stream().mapToLong(KeyedRecord::timestamp).max().orElseThrow());
            batch.stamp(baseOffset, epoch);
            return batch;
        }

        @Override
        public void close() {}
    }
}
