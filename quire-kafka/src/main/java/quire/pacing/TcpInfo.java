package quire.pacing;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;

/**
 * What the kernel knows of the bytes that a connection sends.
 *
 * @param deliveredBytes that the other machine has ever acknowledged
 * @param undeliveredBytes that the kernel holds, sent or not
 * @param queueMicros by how much its round trips now exceed the shortest of the last few minutes
 */
public record TcpInfo(long deliveredBytes, long undeliveredBytes, long queueMicros) {
    // The kernel's struct tcp_info, as far as Linux 4.19 fills it.
    private static final RawUnixChannelOption TCP_INFO =
            new RawUnixChannelOption("TCP_INFO", /* level= */ 6, /* optname= */ 11, /* length= */ 216);
    private static final int ROUND_TRIP_AT = 68;
    private static final int ACKNOWLEDGED_AT = 120;
    private static final int UNSENT_AT = 144;
    private static final int SHORTEST_ROUND_TRIP_AT = 148;
    private static final int SENT_AT = 200;
    private static final int REPEATED_AT = 208;

    /** Empty when {@link #of} is. */
    public static Optional<Integer> roundTripMicros(Channel channel) {
        try {
            return channel instanceof EpollSocketChannel socket && channel.isActive()
                    ? Optional.of((int) socket.tcpInfo().rtt())
                    : Optional.empty();
        } catch (ChannelException _) {
            return Optional.empty();
        }
    }

    /** Empty if it is closed, and elsewhere than on Linux. Any thread may call it. */
    public static Optional<TcpInfo> of(Channel channel) {
        if (!(channel instanceof EpollSocketChannel) || !channel.isActive()) {
            return Optional.empty();
        }
        try {
            ByteBuffer info = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
            long acknowledged = info.getLong(ACKNOWLEDGED_AT);
            long inFlight = Math.max(0, info.getLong(SENT_AT) - info.getLong(REPEATED_AT) - acknowledged);
            return Optional.of(new TcpInfo(
                    acknowledged,
                    info.getInt(UNSENT_AT) + inFlight,
                    Math.max(0, info.getInt(ROUND_TRIP_AT) - info.getInt(SHORTEST_ROUND_TRIP_AT))));
        } catch (ChannelException closedMeanwhile) {
            return Optional.empty();
        }
    }
}
