package quire.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import quire.buffers.ScratchBuffers;

/** How much a loop reads from another node at once, and in one turn. */
final class PeerReadSizes {
    /** It is still in the processor's cache when it is decrypted and decoded. */
    private static final int MOST_READ_BYTES = 128 << 10;

    // A loop that rests takes no more from a link than so many reads for each rest: about 500 MB/s on either loop.
    private static final int READS_PER_TURN = 4;
    private static final int HOT_READS_PER_TURN = 8;

    private PeerReadSizes() {}

    /** What is in the clear may be lent to the log from where it was read, so its buffers should fit it. */
    static void setUp(Channel channel, boolean isEncrypted) {
        MaxMessagesRecvByteBufAllocator sizes =
                isEncrypted ? new IntoScratch() : new AdaptiveRecvByteBufAllocator(2048, 16 << 10, MOST_READ_BYTES);
        channel.config().setRecvByteBufAllocator(sizes.maxMessagesPerRead(READS_PER_TURN));
    }

    static void adaptToHotLoop(Channel channel) {
        MaxMessagesRecvByteBufAllocator sizes = channel.config().getRecvByteBufAllocator();
        sizes.maxMessagesPerRead(HOT_READS_PER_TURN);
    }

    private static final class IntoScratch extends DefaultMaxMessagesRecvByteBufAllocator {
        @Override
        public MaxMessageHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public ByteBuf allocate(ByteBufAllocator pool) {
                    return ScratchBuffers.takeForRead(pool, guess());
                }

                @Override
                public int guess() {
                    return MOST_READ_BYTES;
                }
            };
        }
    }
}
