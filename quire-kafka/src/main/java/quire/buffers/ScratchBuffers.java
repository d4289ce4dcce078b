package quire.buffers;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;
import org.jspecify.annotations.Nullable;

/**
 * A few buffers for each event loop, for bytes that are nearly always gone within the turn. Netty's pools hand out the buffer that
 * has been free for longest, and so one that has left the processor's cache, as has their record of it. These are used again at once.
 *
 * <p>A client that reads slowly can keep some of them, but no more are made. Buffers then come from the pool.
 */
public final class ScratchBuffers {
    static final int SMALL_BYTES = 4 << 10;

    /** Eight TLS records. */
    static final int LARGE_BYTES = 132 << 10;

    /** A turn's small replies are all encoded before the first is sent. */
    static final int SMALL_COUNT = 32;

    static final int LARGE_COUNT = 3;

    private static final FastThreadLocal<ScratchBuffers> OF_THIS_LOOP = new FastThreadLocal<>() {
        @Override
        protected ScratchBuffers initialValue() {
            return new ScratchBuffers();
        }

        @Override
        protected void onRemoval(ScratchBuffers ended) {
            release(ended.small);
            release(ended.large);
        }
    };

    /** This holds one reference to each, so one that has no other is free. */
    private final @Nullable ByteBuf[] small = new ByteBuf[SMALL_COUNT];

    private final @Nullable ByteBuf[] large = new ByteBuf[LARGE_COUNT];

    private ScratchBuffers() {}

    /** An empty one with at least so much room, to be released as usual. It may be unable to grow. Any thread may call this. */
    public static ByteBuf take(ByteBufAllocator pool, int bytes) {
        ByteBuf free = findFree(bytes);
        return free == null ? pool.directBuffer(bytes) : free.clear().retain();
    }

    /** The same, but a large one comes from the pool. For bytes that are often kept for a while, if they are many. */
    public static ByteBuf takeIfSmall(ByteBufAllocator pool, int bytes) {
        return bytes <= SMALL_BYTES ? take(pool, bytes) : pool.directBuffer(bytes);
    }

    /** The same as {@link #take}, with exactly so much room, which a socket's read then fills. It may not begin at index 0. */
    public static ByteBuf takeForRead(ByteBufAllocator pool, int bytes) {
        ByteBuf buffer = take(pool, bytes);
        return buffer.setIndex(buffer.capacity() - bytes, buffer.capacity() - bytes);
    }

    private static @Nullable ByteBuf findFree(int bytes) {
        if (bytes > LARGE_BYTES || !FastThreadLocalThread.currentThreadWillCleanupFastThreadLocals()) {
            return null;
        }
        boolean isSmall = bytes <= SMALL_BYTES;
        @Nullable ByteBuf[] kept = isSmall ? OF_THIS_LOOP.get().small : OF_THIS_LOOP.get().large;
        for (int i = 0; i < kept.length; i++) {
            ByteBuf buffer = kept[i];
            if (buffer == null) {
                int capacity = isSmall ? SMALL_BYTES : LARGE_BYTES;
                kept[i] = Unpooled.directBuffer(capacity, capacity);
                return kept[i];
            }
            if (buffer.refCnt() == 1) {
                return buffer;
            }
        }
        return null;
    }

    private static void release(@Nullable ByteBuf[] kept) {
        for (ByteBuf buffer : kept) {
            if (buffer != null) {
                buffer.release();
            }
        }
    }
}
