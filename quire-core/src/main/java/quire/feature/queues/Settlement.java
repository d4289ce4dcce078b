package quire.feature.queues;

import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * What is to become of a message that was received.
 *
 * @param delivery the number of the delivery whose receipt is shown
 * @param hideMillis counted from when the leader gets it; or one of the constants
 */
public record Settlement(long offset, int delivery, int hideMillis) {
    public static final int DELETE = -1;

    /** It reached no client, so it is visible again and the delivery isn't counted. */
    static final int GIVE_BACK = -2;

    void write(ByteWriter out) {
        out.int64(offset).int32(delivery).int32(hideMillis);
    }

    static Settlement read(ByteReader in) {
        return new Settlement(in.int64(), in.int32(), in.int32());
    }
}
