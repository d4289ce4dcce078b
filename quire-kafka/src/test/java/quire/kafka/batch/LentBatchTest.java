package quire.kafka.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.buffers.BufferLoans;
import quire.model.entry.BatchBytes;

/** A batch that stays in its request's buffer is treated as one that was copied out. */
class LentBatchTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @EnumSource
    void itIsCheckedCorrectedAndStampedAlike(CompressionType codec) {
        byte[] sent = batch(codec);
        ByteBuffer.wrap(sent).putLong(BatchValidator.MAX_TIMESTAMP_AT, -1);
        var copied = new BatchBytes(sent);
        copied.renewChecksum();
        BatchBytes lent = lend(sent);
        var copiedDigest = new MessagesDigest();
        var lentDigest = new MessagesDigest();

        assertThat(BatchValidator.validate(lent, new Inflation(Inflation.MAX_BYTES), lentDigest))
                .isEqualTo(BatchValidator.validate(copied, new Inflation(Inflation.MAX_BYTES), copiedDigest));
        assertThat(lentDigest.fingerprint()).isEqualTo(copiedDigest.fingerprint());
        assertThat(lent.maxTimestamp()).isEqualTo(1049);
        assertThat(lent.array()).isEqualTo(sent);

        BatchRewriter.stampAppendTime(lent, 5000);
        BatchRewriter.stampAppendTime(copied, 6000);
        assertThat(lent.isCopyOf(copied.fingerprint())).isTrue();
        assertThat(MemoryRecords.readableRecords(ByteBuffer.wrap(lent.array())).batches())
                .singleElement()
                .matches(stored -> stored.isValid() && stored.maxTimestamp() == 5000);
    }

    @ParameterizedTest
    @EnumSource
    void damageToItsHeaderOrItsRecordsIsFound(CompressionType codec) {
        byte[] sent = batch(codec);
        for (int at : new int[] {21, BatchBytes.HEADER_BYTES - 1, BatchBytes.HEADER_BYTES, sent.length - 1}) {
            byte[] damaged = sent.clone();
            damaged[at] ^= 1;
            BatchBytes lent = lend(damaged);

            assertThatThrownBy(() -> BatchValidator.validate(lent, new Inflation(Inflation.MAX_BYTES)))
                    .isInstanceOf(CorruptRecordException.class);
        }
    }

    private static BatchBytes lend(byte[] sent) {
        ByteBuf request = Unpooled.directBuffer().writeZero(33).writeBytes(sent).writeZero(5);
        BatchBytes batch = BatchValidator.take(
                request.nioBuffer().position(33).limit(33 + sent.length),
                new BufferLoans(4 << 20, _ -> {}).ownerOf(request));
        assertThat(batch.body()).isNotNull();
        return batch;
    }

    private byte[] batch(CompressionType codec) {
        SimpleRecord[] records = IntStream.range(0, 50)
                .mapToObj(number -> {
                    byte[] value = new byte[2000];
                    random.nextBytes(value);
                    return new SimpleRecord(1000 + number, new byte[number], value);
                })
                .toArray(SimpleRecord[]::new);
        return Utils.toArray(MemoryRecords.withRecords(Compression.of(codec).build(), records)
                .buffer());
    }
}
