package quire.system.recorder;

import java.nio.charset.StandardCharsets;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import quire.system.history.Event.Message;

/** Messages that say who wrote them: the key is {@code writer/sequence}, and the value is random. */
final class RecordedPayloads {
    private static final int TOMBSTONE_CHECKSUM = -1;

    private RecordedPayloads() {}

    static byte[] key(String writer, long sequence) {
        return (writer + "/" + sequence).getBytes(StandardCharsets.UTF_8);
    }

    static byte[] value(int bytes) {
        byte[] value = new byte[bytes];
        ThreadLocalRandom.current().nextBytes(value);
        return value;
    }

    static int checksum(byte @Nullable [] value) {
        if (value == null) {
            return TOMBSTONE_CHECKSUM;
        }
        var crc = new CRC32C();
        crc.update(value);
        return (int) crc.getValue();
    }

    static Message describe(long offset, int leaderEpoch, byte[] key, byte[] value) {
        String[] parts = new String(key, StandardCharsets.UTF_8).split("/", 2);
        return new Message(offset, leaderEpoch, parts[0], Long.parseLong(parts[1]), checksum(value));
    }
}
