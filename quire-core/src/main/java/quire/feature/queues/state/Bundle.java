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
import quire.model.codec.Since;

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
 * @param isParked whether its messages have had their last delivery in a group without a dead-letter topic. Nothing waits for those.
 * @param parkedAfter if so, the deliveries that each has had, in place of what the bytes say. A redrive makes it 0.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Bundle(
        long number,
        boolean isDying,
        long from,
        long to,
        int count,
        long dueMillis,
        byte[] bytes,
        @Since(3) boolean isParked,
        @Since(3) int parkedAfter) {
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
                number,
                first.fate().isDying(),
                first.from(),
                end,
                (int) Range.countOf(ranges),
                dueMillis,
                bytes,
                false,
                0);
    }

    /** @param ranges in order, and all exhausted after the same number of deliveries */
    public static Bundle parked(long number, List<Range> ranges) {
        return of(number, ranges).parkedAfter(ranges.getFirst().deliveries());
    }

    public Bundle parkedAfter(int deliveries) {
        return new Bundle(number, false, from, to, count, 0, bytes, true, deliveries);
    }

    /** For one that is parked. */
    public Bundle asDying() {
        return new Bundle(number, true, from, to, count, 0, bytes, false, 0);
    }

    /** What removes it. */
    public Bundle emptied() {
        return new Bundle(number, isDying, 0, 0, 0, 0, new byte[0], false, 0);
    }

    /** In order. */
    public List<Range> ranges() {
        List<Range> ranges = new ArrayList<>();
        var in = new ByteReader(filter(bytes, InflaterInputStream::new));
        long end = 0;
        while (!in.isAtEnd()) {
            long start = end + in.int64();
            end = start + in.int32();
            Fate fate = in.constant(Fate.values());
            int deliveries = in.int32();
            ranges.add(new Range(
                    Math.max(from, start), Math.min(to, end), fate, isParked ? parkedAfter : deliveries, dueMillis));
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
        List<Range> kept = cut(Math.max(from, start), Math.min(to, end), count).ranges();
        return kept.isEmpty()
                ? emptied()
                : cut(kept.getFirst().from(), kept.getLast().to(), (int) Range.countOf(kept));
    }

    private Bundle cut(long start, long end, int left) {
        return new Bundle(number, isDying, start, end, left, dueMillis, bytes, isParked, parkedAfter);
    }

    Bundle dueAt(long millis) {
        return new Bundle(number, isDying, from, to, count, millis, bytes, isParked, parkedAfter);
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
                .bytes(bytes)
                .bool(isParked)
                .int32(parkedAfter);
    }

    static Bundle read(ByteReader in) {
        return new Bundle(
                in.int64(),
                in.bool(),
                in.int64(),
                in.int64(),
                in.int32(),
                in.int64(),
                in.bytes(),
                in.bool(),
                in.int32());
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
                && isParked == that.isParked
                && parkedAfter == that.parkedAfter
                && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(number) + Arrays.hashCode(bytes);
    }
}
