package quire.feature.tiering.state;

import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.model.entry.BatchQuery;

/** What lets a search pass over a piece's evicted batches without the bucket. The end is exclusive. */
@Since(2)
public record EvictedSpan(long from, long to, int lastEpoch, long maxTimestamp) {
    static final EvictedSpan NONE = new EvictedSpan(0, 0, 0, 0);

    /** Whether the query selects no batch before that offset. */
    public boolean rulesOut(BatchQuery query, long end) {
        return from <= query.offset() && end <= to && (lastEpoch < query.epoch() || maxTimestamp < query.timestamp());
    }

    /** Only the later one, if there are offsets between them. */
    public EvictedSpan followedBy(EvictedSpan next) {
        return equals(NONE) || next.from > to || next.to < to
                ? next
                : new EvictedSpan(from, next.to, next.lastEpoch, Math.max(maxTimestamp, next.maxTimestamp));
    }

    void write(ByteWriter out) {
        out.int64(from).int64(to).int32(lastEpoch).int64(maxTimestamp);
    }

    static EvictedSpan read(ByteReader in) {
        var span = new EvictedSpan(in.int64(), in.int64(), in.int32(), in.int64());
        return span.equals(NONE) ? NONE : span;
    }
}
