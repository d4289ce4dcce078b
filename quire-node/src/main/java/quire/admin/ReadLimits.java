package quire.admin;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import quire.http.ApiException;

/**
 * What reading messages may cost.
 *
 * @param isOverdueNow whether to stop with what has been done so far
 * @param sparesMemory for reads inside a node, whose heap a tenant's batch must not fill
 */
public record ReadLimits(BooleanSupplier isOverdueNow, boolean sparesMemory) {
    public static final ReadLimits NONE = new ReadLimits(() -> false, false);

    private static final int MOST_INFLATED_BYTES = 16 << 20;
    private static final int MOST_HEADERS = 10_000;

    public static ReadLimits inANode(Duration patience) {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        return new ReadLimits(() -> System.nanoTime() - deadlineNanos > 0, true);
    }

    boolean isOverdue() {
        return isOverdueNow.getAsBoolean();
    }

    /** Steps through the batch without keeping any of it, since Kafka's reader allocates whatever a record asks for. */
    void check(DefaultRecordBatch batch) {
        if (!sparesMemory) {
            return;
        }
        ByteBuffer bytes = ByteBuffer.allocate(batch.sizeInBytes());
        batch.writeTo(bytes);
        try (InputStream in = Compression.of(batch.compressionType())
                .build()
                .wrapForInput(
                        bytes.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD),
                        batch.magic(),
                        BufferSupplier.NO_CACHING)) {
            long inflatedBytes = 0;
            for (int left = batch.countOrNull(); left > 0; left--) {
                inflatedBytes += ByteUtils.readVarint(in);
                if (inflatedBytes > MOST_INFLATED_BYTES || skipRecord(in) > MOST_HEADERS) {
                    throw new ApiException(
                            ApiException.CONFLICT,
                            "the batch at offsets %d to %d is too large to open here; use the command line"
                                    .formatted(batch.baseOffset(), batch.lastOffset()));
                }
            }
        } catch (IOException e) {
            throw new KafkaException(e);
        }
    }

    /** Returns how many headers it has. */
    private static int skipRecord(InputStream in) throws IOException {
        in.skipNBytes(1); // Its attributes. Its time and its offset follow.
        ByteUtils.readVarlong(in);
        ByteUtils.readVarint(in);
        skipKeyAndValue(in);
        int headers = ByteUtils.readVarint(in);
        for (int i = 0; i < headers; i++) {
            skipKeyAndValue(in);
        }
        return headers;
    }

    private static void skipKeyAndValue(InputStream in) throws IOException {
        in.skipNBytes(ByteUtils.readVarint(in));
        in.skipNBytes(ByteUtils.readVarint(in));
    }
}
