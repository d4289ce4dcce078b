package quire.sqs;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * Names one delivery of one message, for any node and any later leader. No offset is ever used again, even after a purge. It is no
 * secret: whoever may delete by it could as well receive the message. Its bytes are in URL-safe Base64.
 *
 * <pre>
 * byte size field
 *    0    1 format     1, so that the text never begins with a dash
 *    1   16 topic id
 *   17    8 offset
 *   25    4 delivery
 *   29    4 checksum   CRC32C of the rest
 * </pre>
 */
record ReceiptHandle(UUID topicId, long offset, int delivery) {
    private static final int BYTES = 33;
    private static final int CHARS = 44;
    private static final byte FORMAT = 1;

    String encode() {
        ByteBuffer bytes = ByteBuffer.allocate(BYTES)
                .put(FORMAT)
                .putLong(topicId.getMostSignificantBits())
                .putLong(topicId.getLeastSignificantBits())
                .putLong(offset)
                .putInt(delivery);
        var checksum = new CRC32C();
        checksum.update(bytes.array(), 0, bytes.position());
        return Base64.getUrlEncoder()
                .encodeToString(bytes.putInt((int) checksum.getValue()).array());
    }

    /** @throws SqsException if no node could have made it */
    static ReceiptHandle parse(String text) {
        try {
            ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text.length() == CHARS ? text : ""));
            bytes.get();
            var handle = new ReceiptHandle(new UUID(bytes.getLong(), bytes.getLong()), bytes.getLong(), bytes.getInt());
            if (handle.offset >= 0 && handle.delivery > 0 && handle.encode().equals(text)) {
                return handle;
            }
        } catch (IllegalArgumentException | BufferUnderflowException _) {
            // It is refused like any other.
        }
        throw SqsError.RECEIPT_HANDLE_IS_INVALID.because(SqsException.quote(text) + " isn't a receipt handle.");
    }
}
