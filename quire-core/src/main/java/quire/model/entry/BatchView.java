package quire.model.entry;

import java.nio.ByteBuffer;

/**
 * A committed batch that lies in somebody else's buffer, so it lasts only as long as that is lent.
 *
 * @param bytes exactly the batch, from index 0
 */
public record BatchView(BatchInfo info, ByteBuffer bytes) {
    public static BatchView of(CommittedBatch batch) {
        return of(ByteBuffer.wrap(batch.bytes().array()), batch.timeMillis(), batch.bytesBefore());
    }

    /** With what the batch's own header says of it. */
    public static BatchView of(ByteBuffer bytes, long timeMillis, long bytesBefore) {
        byte[] start = new byte[BatchBytes.HEADER_BYTES];
        bytes.get(0, start);
        var header = new BatchBytes(start);
        return new BatchView(
                new BatchInfo(
                        header.baseOffset(),
                        header.recordCount(),
                        bytes.limit(),
                        header.maxTimestamp(),
                        timeMillis,
                        bytesBefore,
                        header.leaderEpoch()),
                bytes);
    }

    public long endOffset() {
        return info.baseOffset() + info.recordCount();
    }

    /** One that outlasts the buffer. */
    public CommittedBatch copy(long partitionId) {
        byte[] copy = new byte[bytes.limit()];
        bytes.get(0, copy);
        return new CommittedBatch(partitionId, info.timeMillis(), info.bytesBefore(), new BatchBytes(copy));
    }
}
