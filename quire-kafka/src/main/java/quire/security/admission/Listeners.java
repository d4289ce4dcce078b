package quire.security.admission;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.UnixChannelOption;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The listening sockets of one port.
 *
 * <p>When the kernel's queue of connections is full, it drops a newcomer's first packet, whoever's that is, and the caller
 * waits a second to send it again. Linux cuts each socket's queue to {@code net.core.somaxconn}, so there the port has as
 * many sockets as it takes to make up the length, and the kernel spreads callers over them.
 */
final class Listeners {
    private static final int BACKLOG = 16_384;
    private static final int MOST_SOCKETS = 4;

    private final List<Channel> sockets = new ArrayList<>();

    /** @throws IOException with the reason alone, if the port can't be had */
    void bind(ServerBootstrap bootstrap, InetSocketAddress address) throws IOException {
        // The first doesn't offer to share until it has the port, so a port that another process holds is still
        // refused.
        Channel first = listen(bootstrap.option(ChannelOption.SO_BACKLOG, BACKLOG), address);
        int wanted = Math.min(Math.ceilDiv(BACKLOG, Math.max(1, NetUtil.SOMAXCONN)), MOST_SOCKETS);
        if (wanted > 1 && first instanceof EpollServerSocketChannel) {
            first.config().setOption(UnixChannelOption.SO_REUSEPORT, true);
            bootstrap.option(UnixChannelOption.SO_REUSEPORT, true);
            while (sockets.size() < wanted) {
                listen(bootstrap, new InetSocketAddress(address.getAddress(), port()));
            }
        }
    }

    private Channel listen(ServerBootstrap bootstrap, InetSocketAddress address) throws IOException {
        ChannelFuture bound = bootstrap.bind(address).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    Objects.requireNonNullElse(bound.cause().getMessage(), "no such address"), bound.cause());
        }
        sockets.add(bound.channel());
        return bound.channel();
    }

    int port() {
        return ((InetSocketAddress) sockets.getFirst().localAddress()).getPort();
    }

    void close(int waitMillis) {
        sockets.stream()
                .filter(Channel::isRegistered)
                .map(Channel::close)
                .toList()
                .forEach(closing -> closing.awaitUninterruptibly(waitMillis));
    }
}
