package quire.feature.tiering.bucket;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.spi.Buffers;

/**
 * Buffers off the heap for objects on their way to and from the bucket, in sizes that are powers of two. On the heap they would be
 * too large for a young collection, or be copied by each one.
 *
 * <p>It never makes anybody wait, so whoever takes buffers bounds how many. The JVM has one limit for all memory off the heap,
 * which requests and replies need too. So when a slow bucket has everybody at their bounds, the last buffers come from the heap.
 */
final class BufferPool implements Buffers {
    private static final int LEAST_SIZE_CLASS = 8;

    private final long maxDirectBytes;

    /** By the logarithm of their size. The one that was used last is taken first, since it may still be in the processor's cache. */
    private final List<ArrayDeque<ByteBuffer>> idle =
            Stream.generate(ArrayDeque<ByteBuffer>::new).limit(Integer.SIZE).toList();

    private final LongAdder takenBytes = new LongAdder();

    /** A buffer that was given back twice would be lent to two at once. */
    private final Set<ByteBuffer> idleOnes = Collections.newSetFromMap(new IdentityHashMap<>());

    /** Taken or idle. */
    private long directBytes;

    /** @param maxDirectBytes beyond this it lends from the heap */
    BufferPool(long maxDirectBytes) {
        this.maxDirectBytes = maxDirectBytes;
    }

    @Override
    public ByteBuffer take(int bytes) {
        int sizeClass = sizeClassOf(bytes);
        ByteBuffer buffer = reuse(sizeClass);
        if (buffer == null) {
            buffer = reserve(1 << sizeClass) ? ByteBuffer.allocateDirect(1 << sizeClass) : ByteBuffer.allocate(bytes);
        }
        takenBytes.add(buffer.capacity());
        return buffer.clear().limit(bytes);
    }

    private static int sizeClassOf(int bytes) {
        return Math.max(LEAST_SIZE_CLASS, Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, bytes) - 1));
    }

    private synchronized @Nullable ByteBuffer reuse(int sizeClass) {
        ByteBuffer buffer = idle.get(sizeClass).pollLast();
        idleOnes.remove(buffer);
        return buffer;
    }

    /** Lets go of idle buffers of other sizes, if that is needed. Returns whether there is room for a new one. */
    private synchronized boolean reserve(int bytes) {
        for (ArrayDeque<ByteBuffer> others : idle.reversed()) {
            while (!others.isEmpty() && directBytes + bytes > maxDirectBytes) {
                ByteBuffer dropped = others.removeLast();
                idleOnes.remove(dropped);
                directBytes -= dropped.capacity();
            }
        }
        boolean fits = directBytes + bytes <= maxDirectBytes;
        directBytes += fits ? bytes : 0;
        return fits;
    }

    @Override
    public void giveBack(ByteBuffer taken) {
        assert spoil(taken);
        if (taken.isDirect()) {
            keep(taken);
        }
        takenBytes.add(-taken.capacity());
    }

    private synchronized void keep(ByteBuffer buffer) {
        if (!idleOnes.add(buffer)) {
            throw new IllegalStateException("a buffer was given back twice");
        }
        idle.get(sizeClassOf(buffer.capacity())).add(buffer);
    }

    /** So that tests notice whoever goes on reading it. */
    private static boolean spoil(ByteBuffer taken) {
        MemorySegment.ofBuffer(taken.clear()).fill((byte) 0x5a);
        return true;
    }

    long takenBytes() {
        return takenBytes.sum();
    }

    synchronized long directBytes() {
        return directBytes;
    }
}
