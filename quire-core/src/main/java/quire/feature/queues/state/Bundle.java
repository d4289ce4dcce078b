package quire.feature.queues.state;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * Unfinished messages that may stay so for long, in a few bits each. Each keeps its fate and its count of deliveries, and they share one due time.
 * The bytes are a zlib stream of this for each range, in order:
 *
 * <pre>
 * byte size field
 *    0    8 offsets since the previous range's end, or since 0
 *    8    4 messages
 *   12    1 fate
 *   13    4 deliveries
 * </pre>
 *
 * @param number rises with each that its queue makes
 * @param from only what lies from here up to {@code to} is still in it. So a replica cuts it without compressing, which may differ between machines.
 * @param count 0 if an update removes it
 */
@SuppressWarnings("ArrayRecordComponent")
public record Bundle(long number, boolean isDying, long from, long to, int count, long dueMillis, byte[] bytes) {
    public static final int MAX_MESSAGES = 2048;

    private static final int BYTES = 96;

    /** @param ranges in order, and all dying or none */
    public static Bundle of(long number, List<Range> ranges) {
        var out = new ByteWriter();
        long end = 0;
        long dueMillis = 0;
        for (Range range : ranges) {
            out.int64(range.from() - end)
                    .int32((int) range.count())
                    .constant(range.fate())
                    .int32(range.deliveries());
            end = range.to();
            dueMillis = Math.max(dueMillis, range.dueMillis());
        }
        Range first = ranges.getFirst();
        byte[] bytes = filter(out.toArray(), DeflaterInputStream::new);
        return new Bundle(
                number, first.fate().isDying(), first.from(), end, (int) Range.countOf(ranges), dueMillis, bytes);
    }

    /** In order. */
    public List<Range> ranges() {
        List<Range> ranges = new ArrayList<>();
        var in = new ByteReader(filter(bytes, InflaterInputStream::new));
        long end = 0;
        while (!in.isAtEnd()) {
            long start = end + in.int64();
            end = start + in.int32();
            ranges.add(new Range(
                    Math.max(from, start), Math.min(to, end), in.constant(Fate.values()), in.int32(), dueMillis));
        }
        ranges.removeIf(range -> range.count() <= 0);
        return ranges;
    }

    private static byte[] filter(byte[] bytes, UnaryOperator<InputStream> filter) {
        try (InputStream in = filter.apply(new ByteArrayInputStream(bytes))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Only what lies between two offsets. */
    public Bundle within(long start, long end) {
        if (count == 0 || (start <= from && to <= end)) {
            return this;
        }
        List<Range> kept =
                new Bundle(number, isDying, Math.max(from, start), Math.min(to, end), count, dueMillis, bytes).ranges();
        return kept.isEmpty()
                ? new Bundle(number, isDying, 0, 0, 0, 0, new byte[0])
                : new Bundle(
                        number,
                        isDying,
                        kept.getFirst().from(),
                        kept.getLast().to(),
                        (int) Range.countOf(kept),
                        dueMillis,
                        bytes);
    }

    Bundle dueAt(long millis) {
        return new Bundle(number, isDying, from, to, count, millis, bytes);
    }

    /** At least a bit for each message, since one range breaks up as its messages finish. */
    int weight() {
        return BYTES + Math.max(bytes.length, count / Byte.SIZE);
    }

    void write(ByteWriter out) {
        out.int64(number)
                .bool(isDying)
                .int64(from)
                .int64(to)
                .int32(count)
                .int64(dueMillis)
                .bytes(bytes);
    }

    static Bundle read(ByteReader in) {
        return new Bundle(in.int64(), in.bool(), in.int64(), in.int64(), in.int32(), in.int64(), in.bytes());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Bundle that
                && number == that.number
                && isDying == that.isDying
                && from == that.from
                && to == that.to
                && count == that.count
                && dueMillis == that.dueMillis
                && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(number) + Arrays.hashCode(bytes);
    }
}
