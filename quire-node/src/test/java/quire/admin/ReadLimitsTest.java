package quire.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReadLimitsTest {
    private static void check(CompressionType codec, SimpleRecord... records) {
        MemoryRecords.withRecords(Compression.of(codec).build(), records)
                .batches()
                .forEach(batch -> ReadLimits.inANode(Duration.ofMinutes(1)).check((DefaultRecordBatch) batch));
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void aBatchIsOpenedUnlessItsBytesOrHeadersCouldFillTheHeap(CompressionType codec) {
        Header[] many = Collections.nCopies(10_001, new RecordHeader("", null)).toArray(Header[]::new);
        var tombstone = new SimpleRecord(Long.MAX_VALUE / 2, new byte[3], null, Arrays.copyOf(many, 2));
        var large = new SimpleRecord(0, new byte[9 << 20]);

        check(codec, tombstone, large, tombstone);
        assertThatThrownBy(() -> check(codec, large, tombstone, large)).hasMessageContaining("too large");
        assertThatThrownBy(() -> check(codec, tombstone, new SimpleRecord(0, new byte[0], new byte[0], many)))
                .hasMessageContaining("too large");
    }
}
