package quire.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * One connection's frames, from when they are made until the {@link Shaper} lets them go. The shaper may count more bytes than
 * they turn out to have. Only for the connection's loop.
 */
final class ShapedWrites {
    private static final class Waiting {
        final ByteBuf frames;
        long ungrantedBytes;

        Waiting(ByteBuf frames, long countedBytes) {
            this.frames = frames;
            this.ungrantedBytes = countedBytes;
        }
    }

    private final Channel channel;
    private final ArrayDeque<Waiting> queue = new ArrayDeque<>();
    private volatile long writtenBytes;

    ShapedWrites(Channel channel) {
        this.channel = channel;
    }

    /** As the shaper counts them. Any thread may ask. */
    long writtenBytes() {
        return writtenBytes;
    }

    void add(long countedBytes, Supplier<ByteBuf> frames) {
        try {
            if (channel.isOpen()) {
                queue.add(new Waiting(frames.get(), countedBytes));
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            channel.close(); // Later grants would no longer match what is waiting.
            throw e;
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    void write(long grantedBytes) {
        for (long left = grantedBytes; left > 0 && channel.isOpen(); ) {
            Waiting first = queue.element();
            int part = (int) Math.min(left, first.ungrantedBytes);
            left -= part;
            first.ungrantedBytes -= part;
            channel.write(
                    first.ungrantedBytes == 0
                            ? queue.remove().frames
                            : first.frames.readRetainedSlice(Math.min(part, first.frames.readableBytes())),
                    channel.voidPromise());
        }
        channel.flush();
        writtenBytes += grantedBytes;
    }

    void discard() {
        while (!queue.isEmpty()) {
            queue.remove().frames.release();
        }
    }
}
