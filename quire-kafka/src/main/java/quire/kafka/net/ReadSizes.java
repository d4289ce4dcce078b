package quire.kafka.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import quire.buffers.ScratchBuffers;

/** Reads a large frame in large steps, and otherwise little that a pause would leave waiting in memory. */
final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int READS_PER_TURN = 4;
    private static final int USUAL_BYTES = 32 << 10;
    private static final int LARGEST_BYTES = 256 << 10;

    /** It is still in the processor's cache when it is decrypted. */
    private static final int LARGEST_ENCRYPTED_BYTES = 128 << 10;

    private final IntSupplier expectedBytes;
    private final BooleanSupplier isMemoryScarce;
    private final boolean encrypted;

    /**
     * @param expectedBytes negative unless memory is set aside for them, and 0 once they have all come
     * @param encrypted if so, a frame's last byte may lie at the far end of a TLS record
     */
    ReadSizes(IntSupplier expectedBytes, BooleanSupplier isMemoryScarce, boolean encrypted) {
        super(READS_PER_TURN);
        this.expectedBytes = expectedBytes;
        this.isMemoryScarce = isMemoryScarce;
        this.encrypted = encrypted;
    }

    @Override
    public MaxMessageHandle newHandle() {
        return new MaxMessageHandle() {
            /** What is in the clear may be lent to the log from where it was read. */
            @Override
            public ByteBuf allocate(ByteBufAllocator pool) {
                return encrypted ? ScratchBuffers.takeForRead(pool, guess()) : super.allocate(pool);
            }

            @Override
            public int guess() {
                int expected = expectedBytes.getAsInt();
                if (expected > 0) {
                    return encrypted
                            ? Math.clamp(expected, USUAL_BYTES, LARGEST_ENCRYPTED_BYTES)
                            : Math.min(expected, LARGEST_BYTES);
                }
                return isMemoryScarce.getAsBoolean() ? Connection.EARNEST_BYTES : USUAL_BYTES;
            }
        };
    }
}
