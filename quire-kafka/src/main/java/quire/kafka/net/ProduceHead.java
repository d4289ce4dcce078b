package quire.kafka.net;

import java.nio.ByteBuffer;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import quire.model.entry.BatchBytes;

/** What the first bytes of a Produce request tell, while the rest is left unread. */
record ProduceHead(short version, boolean wantsReply, int timeoutMillis, boolean isIdempotent) {
    private static final int FIRST_COMPACT_VERSION = 9;
    private static final int FIRST_VERSION_WITH_TOPIC_IDS = 13;
    private static final int TOPIC_ID_BYTES = 16;

    /** Whether its client sends it again after a timeout, with nothing that tells the copies apart. */
    boolean mayBeRepeated() {
        return wantsReply && !isIdempotent;
    }

    /** Null if they are malformed, or end before the first batch's header does. */
    static @Nullable ProduceHead of(ByteBuffer frame) {
        try {
            short version = RequestHeader.parse(frame).apiVersion();
            boolean isCompact = version >= FIRST_COMPACT_VERSION;
            skipString(frame, isCompact); // The transactional id
            short acks = frame.getShort();
            int timeoutMillis = frame.getInt();
            skipLength(frame, isCompact); // Of the topics
            if (version >= FIRST_VERSION_WITH_TOPIC_IDS) {
                skip(frame, TOPIC_ID_BYTES);
            } else {
                skipString(frame, isCompact);
            }
            skipLength(frame, isCompact); // Of the partitions
            skip(frame, Integer.BYTES); // The first one's index
            skipLength(frame, isCompact); // Of its records
            byte[] header = new byte[BatchBytes.HEADER_BYTES];
            frame.get(header);
            return new ProduceHead(version, acks != 0, timeoutMillis, new BatchBytes(header).producerId() >= 0);
        } catch (RuntimeException _) {
            return null;
        }
    }

    private static void skipString(ByteBuffer frame, boolean isCompact) {
        skip(frame, Math.max(0, isCompact ? ByteUtils.readUnsignedVarint(frame) - 1 : frame.getShort()));
    }

    private static void skipLength(ByteBuffer frame, boolean isCompact) {
        var _ = isCompact ? ByteUtils.readUnsignedVarint(frame) : frame.getInt();
    }

    private static void skip(ByteBuffer frame, int bytes) {
        frame.position(frame.position() + bytes);
    }
}
