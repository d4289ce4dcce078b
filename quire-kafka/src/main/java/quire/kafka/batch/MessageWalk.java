package quire.kafka.batch;

import java.util.List;
import quire.model.entry.BatchBytes;

/** Goes through the messages of one read, but not through many batches that inflate enormously, of which a small read can hold dozens. */
public final class MessageWalk {
    public interface Visitor {
        /** Returns false to end the walk before this message. */
        boolean take(BatchBytes batch, StoredRecords message);
    }

    private final List<BatchBytes> batches;
    private long inflatedBytes;

    public MessageWalk(List<BatchBytes> batches) {
        this.batches = batches;
    }

    public List<BatchBytes> batches() {
        return batches;
    }

    /** In all its visits. */
    public long inflatedBytes() {
        return inflatedBytes;
    }

    /** Returns the offset that it got to, which is never below the first. */
    public long visit(long fromOffset, Visitor visitor) {
        long reached = fromOffset;
        long enoughBytes = inflatedBytes + Inflation.USUAL_BYTES;
        for (BatchBytes batch : batches) {
            if (inflatedBytes > enoughBytes) {
                break;
            }
            if (!batch.isMarker() && batch.endOffset() > reached) {
                try (var messages = new StoredRecords(batch)) {
                    boolean isStopped = false;
                    while (!isStopped && messages.next()) {
                        isStopped = messages.offset() >= reached && !visitor.take(batch, messages);
                    }
                    inflatedBytes += messages.inflatedBytes();
                    if (isStopped) {
                        return messages.offset();
                    }
                }
            }
            reached = Math.max(reached, batch.endOffset());
        }
        return reached;
    }
}
