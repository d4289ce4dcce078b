package quire.bench.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class BatchBuilderTest implements BatchBuilder.Reader {
    private final List<String> seen = new ArrayList<>();

    @Test
    void kafkasOwnCodecReadsOurProduceRequest() {
        var stamp = new BatchBuilder.Stamp(77, (short) 1, 40, 1_000);
        BatchBuilder.Values values = (index, out) -> out.putInt(index);
        Uuid orders = Uuid.randomUuid();
        var body = ByteBuffer.allocate(10_000);
        ProduceBody.write(
                body,
                List.of(
                        new ProduceBody.Part(orders, 0, stamp, 1, 4, values),
                        new ProduceBody.Part(orders, 3, stamp, 200, 4, values),
                        new ProduceBody.Part(Uuid.randomUuid(), 1, stamp, 2, 4, values)),
                Duration.ofSeconds(30));

        var request = new ProduceRequestData(new ByteBufferAccessor(body.flip()), Versions.of(ApiKeys.PRODUCE));

        assertThat(body.hasRemaining()).isFalse();
        assertThat(request.acks()).isEqualTo((short) -1);
        assertThat(request.topicData().size()).isEqualTo(2);
        var data = request.topicData().iterator().next().partitionData().get(1);
        assertThat(data.index()).isEqualTo(3);
        var batch = ((MemoryRecords) data.records()).batches().iterator().next();
        batch.ensureValid();
        assertThat(batch.producerId()).isEqualTo(77);
        assertThat(batch.lastSequence()).isEqualTo(239);
        batch.forEach(record -> assertThat(record.value().getInt()).isEqualTo(record.offset()));
    }

    @Test
    void weReadKafkasBatchesButNotDamagedOrUnfinishedOnes() {
        var fetched = ByteBuffer.allocate(1_000).put(kafkaBatch(10, "a", "b")).put(kafkaBatch(12, "c", "d"));
        fetched.put(fetched.position() - 2, (byte) 'X').put(kafkaBatch(14, "e")).put(kafkaBatch(15, "f"));

        BatchBuilder.read(fetched.flip().limit(fetched.limit() - 1), this);

        assertThat(seen).containsExactly("10=a", "11=b", "2 corrupt from 12", "14=e");
    }

    private static ByteBuffer kafkaBatch(long baseOffset, String... values) {
        var records =
                Stream.of(values).map(value -> new SimpleRecord(new byte[3], value.getBytes(StandardCharsets.UTF_8)));
        return MemoryRecords.withRecords(baseOffset, Compression.NONE, records.toArray(SimpleRecord[]::new))
                .buffer();
    }

    @Override
    public void record(long offset, ByteBuffer buffer, int position, int length) {
        seen.add(offset + "=" + StandardCharsets.UTF_8.decode(buffer.slice(position, length)));
    }

    @Override
    public void corruptBatch(long baseOffset, int count) {
        seen.add(count + " corrupt from " + baseOffset);
    }
}
