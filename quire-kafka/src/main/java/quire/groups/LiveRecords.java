package quire.groups;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/**
 * The last value of each key in a shard's log, oldest first: what the log would hold if it were fully compacted.
 * Applying a copy of these records, or any part of one, changes no value. That makes compaction safe to interrupt.
 */
final class LiveRecords {
    /** About what a batch adds to a record's key and value. */
    private static final int FRAMING_BYTES = 10;

    private final Map<byte[], byte[]> values = new Object2ObjectLinkedOpenCustomHashMap<>(ByteArrays.HASH_STRATEGY);
    private long bytes;

    void apply(MemoryRecords records) {
        for (Record record : records.records()) {
            byte[] key = Utils.toArray(record.key());
            byte[] previous = values.remove(key);
            if (previous != null) {
                bytes -= size(key, previous);
            }
            if (record.hasValue()) {
                byte[] value = Utils.toArray(record.value());
                values.put(key, value);
                bytes += size(key, value);
            }
        }
    }

    /** Visits each key and value in order, and forgets those for which the visitor returns false. */
    void retain(BiPredicate<byte[], byte[]> visitor) {
        values.entrySet().removeIf(entry -> {
            boolean keep = visitor.test(entry.getKey(), entry.getValue());
            bytes -= keep ? 0 : size(entry.getKey(), entry.getValue());
            return !keep;
        });
    }

    List<SimpleRecord> copy(long timestamp) {
        return values.entrySet().stream()
                .map(entry -> new SimpleRecord(timestamp, entry.getKey(), entry.getValue()))
                .toList();
    }

    long bytes() {
        return bytes;
    }

    private static int size(byte[] key, byte[] value) {
        return key.length + value.length + FRAMING_BYTES;
    }
}
