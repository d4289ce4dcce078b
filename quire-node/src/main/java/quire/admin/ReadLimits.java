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
 * How long reading messages may take.
 *
 * @param isOverdueNow whether to stop with what has been done so far
 */
public record ReadLimits(BooleanSupplier isOverdueNow) {
    public static final ReadLimits NONE = new ReadLimits(() -> false);

    public static ReadLimits inANode(Duration patience) {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        return new ReadLimits(() -> System.nanoTime() - deadlineNanos > 0);
    }

    boolean isOverdue() {
        return isOverdueNow.getAsBoolean();
    }

}
