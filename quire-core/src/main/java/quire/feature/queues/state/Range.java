package quire.feature.queues.state;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * Offsets that share a fate. The end is exclusive.
 *
 * @param dueMillis the journal time before which they aren't delivered, or 0
 */
public record Range(long from, long to, Fate fate, int deliveries, long dueMillis) {
    public static final int BYTES = 33;

    public static Range finished(long from, long to, Fate fate) {
        return new Range(from, to, fate, 0, 0);
    }

    public static long countOf(List<Range> ranges) {
        return ranges.stream().mapToLong(Range::count).sum();
    }

    public long count() {
        return to - from;
    }

    /** The same for other offsets. */
    public Range between(long start, long end) {
        return new Range(start, end, fate, deliveries, dueMillis);
    }

    void write(ByteWriter out) {
        out.int64(from).int64(to).constant(fate).int32(deliveries).int64(dueMillis);
    }

    static Range read(ByteReader in) {
        return new Range(in.int64(), in.int64(), in.constant(Fate.values()), in.int32(), in.int64());
    }
}
