package quire.feature.queues.state;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * Dying messages whose dead letters may have been sent, as that producer's first batch in that epoch. Whoever leads their queue sends
 * just these under the same number, so the dead-letter topic stores them once.
 *
 * @param partitionId the dead-letter topic's
 * @param messages in order. It is empty in an update that ends the consignment.
 */
public record Consignment(long partitionId, long producerId, int epoch, List<Range> messages) {
    public static final Consignment ENDED = new Consignment(0, 0, 0, List.of());

    private static final int BYTES = 28;

    int weight() {
        return BYTES + Range.BYTES * messages.size();
    }

    void write(ByteWriter out) {
        out.int64(partitionId).int64(producerId).int32(epoch).structs(messages, Range::write);
    }

    static Consignment read(ByteReader in) {
        return new Consignment(in.int64(), in.int64(), in.int32(), in.structs(Range::read));
    }
}
