package quire.kafka.batch;

import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.xerial.snappy.SnappyOutputStream;

/** Snappy that looks 64 KiB back, as librdkafka's does. The Java client's blocks end after half of that. */
final class WideSnappy implements Compression {
    private static final int BLOCK_BYTES = 256 << 10;

    @Override
    public CompressionType type() {
        return CompressionType.SNAPPY;
    }

    @Override
    public OutputStream wrapForOutput(ByteBufferOutputStream out, byte magic) {
        return new SnappyOutputStream(out, BLOCK_BYTES);
    }

    @Override
    public InputStream wrapForInput(ByteBuffer buffer, byte magic, BufferSupplier buffers) {
        return Decompressors.of(type()).wrapForInput(buffer, magic, buffers);
    }
}
