package quire.kafka.batch;

import java.nio.ByteBuffer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * The Snappy library allocates whatever a block claims to need, so the claims are checked first. Java clients send a
 * 16-byte header and then blocks, each behind a 4-byte length; librdkafka sends one bare block. A block starts with its
 * decompressed size, as a varint.
 */
final class SnappyLengths {
    private static final long FRAMED_MAGIC = 0x82534E4150505900L;
    private static final int HEADER_BYTES = 16;
    /** Three bytes of Snappy stand for 64 at most. */
    private static final int BEST_RATIO = 22;

    private static final int MAX_BLOCK_BYTES = 16 << 20;

    private SnappyLengths() {}

    static void check(ByteBuffer compressed) {
        ByteBuffer rest = compressed.slice();
        if (!startsWithHeader(rest)) {
            checkBlock(rest);
            return;
        }
        while (rest.hasRemaining()) {
            int length = startsWithHeader(rest) ? HEADER_BYTES : 4 + checkFramedBlock(rest);
            rest.position(rest.position() + length);
        }
    }

    private static boolean startsWithHeader(ByteBuffer bytes) {
        return bytes.remaining() >= HEADER_BYTES && bytes.getLong(bytes.position()) == FRAMED_MAGIC;
    }

    private static int checkFramedBlock(ByteBuffer rest) {
        int length = rest.getInt(rest.position());
        checkBlock(rest.slice(rest.position() + 4, length));
        return length;
    }

    private static void checkBlock(ByteBuffer block) {
        long claimed = Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(block));
        if (claimed > (long) BEST_RATIO * block.limit()) {
            throw new InvalidRecordException("A Snappy block claims more bytes than it can hold.");
        }
        if (claimed > MAX_BLOCK_BYTES) {
            throw new RecordTooLargeException("A Snappy block may hold at most 16 MiB once decompressed.");
        }
    }
}
