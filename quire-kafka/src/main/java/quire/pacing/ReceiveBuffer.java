package quire.pacing;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** What the kernel holds of a connection's unread bytes. */
public final class ReceiveBuffer {
    /** The first two counters are the memory that they take, and its limit. */
    private static final RawUnixChannelOption SO_MEMINFO =
            new RawUnixChannelOption("SO_MEMINFO", /* level= */ 1, /* optname= */ 55, /* length= */ 8);

    /** The kernel closes the window well before the limit. */
    private static final int FULL_PART = 4;

    private ReceiveBuffer() {}

    /** Whether its sender may be held up, with more to come. False if it is closed, and elsewhere than on Linux. */
    public static boolean mayBeFull(Channel channel) {
        if (!(channel instanceof EpollSocketChannel) || !channel.isActive()) {
            return false;
        }
        try {
            ByteBuffer info = channel.config().getOption(SO_MEMINFO).order(ByteOrder.nativeOrder());
            return info.getInt(0) >= info.getInt(Integer.BYTES) / FULL_PART;
        } catch (ChannelException closedMeanwhile) {
            return false;
        }
    }
}
