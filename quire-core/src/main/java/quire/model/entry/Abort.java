package quire.model.entry;

import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/** An aborted transaction in one partition. It has all its producer's transactional batches from the first offset to the marker. */
public record Abort(long producerId, long firstOffset, long markerOffset) {
    /** In offsets. */
    public long length() {
        return markerOffset - firstOffset;
    }

    /** The end is exclusive. */
    public boolean overlaps(long from, long to) {
        return markerOffset >= from && firstOffset < to;
    }

    public void write(ByteWriter out) {
        out.int64(producerId).int64(firstOffset).int64(markerOffset);
    }

    public static Abort read(ByteReader in) {
        return new Abort(in.int64(), in.int64(), in.int64());
    }
}
