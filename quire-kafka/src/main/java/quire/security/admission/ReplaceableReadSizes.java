package quire.security.admission;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Reads a stranger's bytes in small steps, until the protocol sets sizes of its own. Netty would otherwise keep to
 * those that were set at a connection's first read.
 */
@SuppressWarnings("deprecation") // Handle is still what an allocator must return.
final class ReplaceableReadSizes implements RecvByteBufAllocator, RecvByteBufAllocator.ExtendedHandle {
    private static final RecvByteBufAllocator SMALL =
            new AdaptiveRecvByteBufAllocator(512, 2048, 16 << 10).maxMessagesPerRead(4);

    private RecvByteBufAllocator source = this;
    private ExtendedHandle sizes = (ExtendedHandle) SMALL.newHandle();

    @Override
    public Handle newHandle() {
        return this;
    }

    @Override
    public void reset(ChannelConfig config) {
        RecvByteBufAllocator wanted = config.getRecvByteBufAllocator();
        if (wanted != source) {
            source = wanted;
            sizes = (ExtendedHandle) wanted.newHandle();
        }
        sizes.reset(config);
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
        return sizes.allocate(allocator);
    }

    @Override
    public int guess() {
        return sizes.guess();
    }

    @Override
    public void incMessagesRead(int messages) {
        sizes.incMessagesRead(messages);
    }

    @Override
    public void lastBytesRead(int bytes) {
        sizes.lastBytesRead(bytes);
    }

    @Override
    public int lastBytesRead() {
        return sizes.lastBytesRead();
    }

    @Override
    public void attemptedBytesRead(int bytes) {
        sizes.attemptedBytesRead(bytes);
    }

    @Override
    public int attemptedBytesRead() {
        return sizes.attemptedBytesRead();
    }

    @Override
    public boolean continueReading() {
        return sizes.continueReading();
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier maybeMore) {
        return sizes.continueReading(maybeMore);
    }

    @Override
    public void readComplete() {
        sizes.readComplete();
    }
}
