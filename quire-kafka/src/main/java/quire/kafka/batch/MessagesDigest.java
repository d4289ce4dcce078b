package quire.kafka.batch;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Sums up a batch's keys, values and headers while it is validated, whatever their timestamps and compression. */
public final class MessagesDigest {
    private final CRC32C bytes = new CRC32C();

    /** Tells where one field ends and the next begins, and null from empty. */
    private int lengths;

    void addLength(long length) {
        lengths = 31 * lengths + (int) length + 2;
    }

    void add(ByteBuffer field) {
        bytes.update(field);
    }

    /** Never 0. */
    public long fingerprint() {
        return bytes.getValue() << 32 | Integer.toUnsignedLong(lengths << 1 | 1);
    }
}
