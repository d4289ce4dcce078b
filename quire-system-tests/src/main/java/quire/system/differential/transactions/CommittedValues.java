package quire.system.differential.transactions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** Reads a fetched partition as a {@code read_committed} consumer does. */
final class CommittedValues {
    private CommittedValues() {}

    static List<String> in(JsonNode partition) {
        List<JsonNode> aborts = new ArrayList<>(
                partition.path("abortedTransactions").valueStream().toList());
        List<String> values = new ArrayList<>();
        byte[] records = partition.path("records") instanceof BinaryNode bytes ? bytes.binaryValue() : new byte[0];
        for (RecordBatch batch :
                MemoryRecords.readableRecords(ByteBuffer.wrap(records)).batches()) {
            Predicate<JsonNode> coversIt = abort -> abort.path("producerId").asLong() == batch.producerId()
                    && abort.path("firstOffset").asLong() <= batch.lastOffset();
            if (batch.isControlBatch()) {
                aborts.removeIf(coversIt);
            } else if (aborts.stream().noneMatch(coversIt)) {
                batch.forEach(record -> values.add(Utils.utf8(record.value())));
            }
        }
        return values;
    }
}
