package quire.kafka.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.entry.BatchBytes;
import quire.model.entry.Marker;

/** The core builds markers without Kafka's classes. */
class MarkerTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMarkerHasTheBytesThatKafkaWouldWrite(boolean commits) {
        BatchBytes batch = new Marker(77, Short.MAX_VALUE, commits).toBatch();
        batch.stamp(1234, 5);

        var kafkas = new EndTransactionMarker(commits ? ControlRecordType.COMMIT : ControlRecordType.ABORT, 0);
        assertThat(ByteBuffer.wrap(batch.array()))
                .isEqualTo(MemoryRecords.withEndTransactionMarker(1234, -1, 5, 77, Short.MAX_VALUE, kafkas)
                        .buffer());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 63, 64, 100_001, Integer.MAX_VALUE - 1})
    void aMarkerThatEndsACleanedCopyKeepsItsOffsetAndOutcome(int removedOffsets) {
        var marker = new Marker(77, 3, removedOffsets % 2 == 0);
        BatchBytes batch = marker.toBatchAfter(removedOffsets);
        batch.stamp(10, 5);

        RecordBatch parsed =
                MemoryRecords.readableRecords(ByteBuffer.wrap(batch.array())).firstBatch();
        parsed.ensureValid();
        Record only = parsed.iterator().next();
        assertThat(only.offset()).isEqualTo(10L + removedOffsets);
        assertThat(ControlRecordType.parse(only.key()) == ControlRecordType.COMMIT)
                .isEqualTo(marker.commits());
        assertThat(Marker.in(batch)).isEqualTo(marker);
    }
}
