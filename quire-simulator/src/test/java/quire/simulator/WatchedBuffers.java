package quire.simulator;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Arrays;

/** Counts the buffers that a front end holds, and overwrites each when it is released, as a pool's next user would. */
final class WatchedBuffers extends AbstractByteBufAllocator {
    private static final byte RUBBISH = (byte) 0xdb;

    private int held;

    int held() {
        return held;
    }

    @Override
    protected ByteBuf newHeapBuffer(int capacity, int maxCapacity) {
        held++;
        return new UnpooledHeapByteBuf(this, capacity, maxCapacity) {
            @Override
            protected void freeArray(byte[] array) {
                Arrays.fill(array, RUBBISH);
            }

            @Override
            protected void deallocate() {
                held--;
                super.deallocate();
            }
        };
    }

    @Override
    protected ByteBuf newDirectBuffer(int capacity, int maxCapacity) {
        return newHeapBuffer(capacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
        return false;
    }
}
