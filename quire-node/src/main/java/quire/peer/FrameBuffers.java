package quire.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import quire.buffers.BufferLoans;

/**
 * Direct buffers for frames. Netty pools only small ones, and the page faults of a fresh large one cost several times what
 * filling it does. So this keeps large ones for as long as they are in demand. Only for the loop.
 */
final class FrameBuffers {
    static final int STEP_BYTES = 512 << 10;

    /** Enough for a batch of the largest size on its way to two followers, and from two leaders. */
    static final int MOST_KEPT_BYTES = 40 << 20;

    static final int KEPT_SECONDS = 10;

    private static final long MOST_LENT_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 64, 2 << 20, 32 << 20);

    final BufferLoans loans;
    private final EventLoop loop;

    /** The smallest first. This holds one reference to each, so one that has no other is free. */
    private final List<ByteBuf> kept = new ArrayList<>();

    private boolean isSweepDue;
    private boolean isInDemand;

    FrameBuffers(EventLoop loop) {
        this.loop = loop;
        this.loans = BufferLoans.on(loop, MOST_LENT_BYTES);
    }

    /** An empty one with at least so much room, to be released as usual. */
    ByteBuf take(int bytes) {
        loans.collect();
        if (bytes <= STEP_BYTES) {
            return ByteBufAllocator.DEFAULT.directBuffer(bytes);
        }
        isInDemand = true;
        for (ByteBuf buffer : kept) {
            if (buffer.refCnt() == 1 && buffer.capacity() >= bytes) {
                return buffer.clear().retain();
            }
        }
        ByteBuf fresh = UnpooledByteBufAllocator.DEFAULT.directBuffer(Math.ceilDiv(bytes, STEP_BYTES) * STEP_BYTES);
        if (!hasRoomFor(fresh)) {
            dropFreeOnes();
        }
        if (hasRoomFor(fresh)) {
            kept.add(fresh.retain());
            kept.sort(Comparator.comparingInt(ByteBuf::capacity));
            sweepLater();
        }
        return fresh;
    }

    private boolean hasRoomFor(ByteBuf buffer) {
        return kept.stream().mapToLong(ByteBuf::capacity).sum() + buffer.capacity() <= MOST_KEPT_BYTES;
    }

    private void dropFreeOnes() {
        kept.removeIf(buffer -> buffer.refCnt() == 1 && buffer.release());
    }

    private void sweepLater() {
        if (!isSweepDue && !kept.isEmpty()) {
            isSweepDue = true;
            loop.schedule(this::sweep, KEPT_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void sweep() {
        if (!isInDemand) {
            dropFreeOnes();
        }
        isInDemand = false;
        isSweepDue = false;
        sweepLater();
    }
}
