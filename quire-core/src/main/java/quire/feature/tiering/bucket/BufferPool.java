package quire.feature.tiering.bucket;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.spi.Buffers;

/**
 * Buffers off the heap for objects on their way to and from the bucket, in sizes that are powers of two. On the heap they would be
 * too large for a young collection, or be copied by each one.
 *
 * <p>It never makes anybody wait, so whoever takes buffers bounds how many. One that isn't given back is left to the collector.
 */
final class BufferPool implements Buffers {
    private static final int LEAST_SIZE_CLASS = 8;

    private final long keptBytes;

    /** By the logarithm of their size. The one that was used last is taken first, since it may still be in the processor's cache. */
    private final List<ArrayDeque<ByteBuffer>> idle =
            Stream.generate(ArrayDeque<ByteBuffer>::new).limit(Integer.SIZE).toList();

    private long idleBytes;
    private long takenBytes;

    /** @param keptBytes it grows beyond this only when it has no idle buffer of any size to let go of */
    BufferPool(long keptBytes) {
        this.keptBytes = keptBytes;
    }

    @Override
    public ByteBuffer take(int bytes) {
        int sizeClass = sizeClassOf(bytes);
        ByteBuffer reused = reuse(sizeClass);
        return (reused == null ? ByteBuffer.allocateDirect(1 << sizeClass) : reused)
                .clear()
                .limit(bytes);
    }

    private static int sizeClassOf(int bytes) {
        return Math.max(LEAST_SIZE_CLASS, Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, bytes) - 1));
    }

    /** If there is none, it makes room for a new one. */
    private synchronized @Nullable ByteBuffer reuse(int sizeClass) {
        takenBytes += 1 << sizeClass;
        if (!idle.get(sizeClass).isEmpty()) {
            return removeIdle(idle.get(sizeClass));
        }
        for (ArrayDeque<ByteBuffer> others : idle.reversed()) {
            while (!others.isEmpty() && takenBytes + idleBytes > keptBytes) {
                var _ = removeIdle(others);
            }
        }
        return null;
    }

    private ByteBuffer removeIdle(ArrayDeque<ByteBuffer> ofOneSize) {
        ByteBuffer buffer = ofOneSize.removeLast();
        idleBytes -= buffer.capacity();
        return buffer;
    }

    @Override
    public void giveBack(ByteBuffer taken) {
        assert spoil(taken);
        synchronized (this) {
            takenBytes -= taken.capacity();
            idleBytes += taken.capacity();
            idle.get(sizeClassOf(taken.capacity())).add(taken);
        }
    }

    /** So that tests notice whoever goes on reading it. */
    private static boolean spoil(ByteBuffer taken) {
        MemorySegment.ofBuffer(taken.clear()).fill((byte) 0x5a);
        return true;
    }

    synchronized long takenBytes() {
        return takenBytes;
    }

    synchronized long idleBytes() {
        return idleBytes;
    }
}
