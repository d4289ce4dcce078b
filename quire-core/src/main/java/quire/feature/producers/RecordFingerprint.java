package quire.feature.producers;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.zip.CRC32C;
import quire.model.entry.BatchBytes;

/** Tells a retry whose client has put new times on its messages, one by one, so that the batch's own checksum is no help. */
public final class RecordFingerprint {
    private RecordFingerprint() {}

    /** The engine has no time to inflate a batch, and {@link BatchBytes#isCopyOf} sees through a single message's new time. */
    public static boolean areWorthComparing(BatchBytes batch) {
        return batch.recordCount() > 1 && batch.codecId() == 0;
    }

    /** Of a whole batch's keys, values and headers. Empty unless they {@link #areWorthComparing}. */
    public static OptionalInt checksum(BatchBytes batch) {
        if (!areWorthComparing(batch)) {
            return OptionalInt.empty();
        }
        var crc = new CRC32C();
        ByteBuffer records = ByteBuffer.wrap(batch.array()).position(BatchBytes.HEADER_BYTES);
        try {
            for (int i = 0; i < batch.recordCount(); i++) {
                int length = (int) (varint(records) >> 1);
                records.limit(records.position() + length);
                records.get(); // Its attributes, which are unused.
                varint(records); // Its time.
                crc.update(records);
                records.limit(batch.length());
            }
        } catch (BufferUnderflowException | IllegalArgumentException notRecords) {
            return OptionalInt.empty();
        }
        return OptionalInt.of((int) crc.getValue());
    }

    private static long varint(ByteBuffer in) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = in.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
