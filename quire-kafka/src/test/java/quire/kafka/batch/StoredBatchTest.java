package quire.kafka.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import quire.feature.queues.state.OffsetMap;

class StoredBatchTest {
    @Test
    void excerptOfACompactedBatchHasTheWantedMessagesAndTellsOfTheGapsAroundThem() {
        var builder = MemoryRecords.builder(
                ByteBuffer.allocate(1024), Compression.lz4().build(), TimestampType.CREATE_TIME, 100);
        LongStream.of(103, 104, 900, 5000)
                .forEach(offset -> builder.appendWithOffset(offset, offset, null, new byte[1]));
        var batch = new StoredBatch(Unpooled.wrappedBuffer(builder.build().buffer()), 0);
        OffsetMap<Boolean> gaps = new OffsetMap<>();

        ByteBuffer excerpt = batch.excerpt(
                        offset -> offset < 110 ? Math.max(offset, 104) : StoredBatch.NO_MORE,
                        (from, to) -> gaps.add(from, to, true))
                .bytes();

        assertThat(batch.isDense()).isFalse();
        assertThat(MemoryRecords.readableRecords(excerpt).records())
                .map(message -> message.offset() + " at " + message.timestamp())
                .containsExactly("104 at 104");
        assertThat(gaps.runs()).map(gap -> gap.from() + ".." + gap.to()).containsExactly("100..103", "105..900");
    }
}
