package quire.model.entry;

import quire.model.OffsetRange;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * A committed batch with all that an index needs of it. It is the same on every replica, so any replica may copy it
 * from any other, outside the journal's order.
 *
 * @param timeMillis the journal time of its entry
 * @param bytesBefore all the bytes that the partition ever held before it
 */
public record CommittedBatch(long partitionId, long timeMillis, long bytesBefore, BatchBytes bytes) {
    public long endOffset() {
        return bytes.baseOffset() + bytes.recordCount();
    }

    public boolean overlaps(OffsetRange range) {
        return partitionId == range.partitionId() && bytes.baseOffset() < range.to() && endOffset() > range.from();
    }

    public void write(ByteWriter out) {
        bytes.write(out.int64(partitionId).int64(timeMillis).int64(bytesBefore));
    }

    public static CommittedBatch read(ByteReader in) {
        return new CommittedBatch(in.int64(), in.int64(), in.int64(), BatchBytes.read(in));
    }

    /** The same for one that is on its way into the log, and may stay in the reader's buffer until then. */
    public static CommittedBatch borrow(ByteReader in) {
        return new CommittedBatch(in.int64(), in.int64(), in.int64(), BatchBytes.borrow(in));
    }
}
