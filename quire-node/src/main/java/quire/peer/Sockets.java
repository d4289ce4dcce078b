package quire.peer;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.flow.SendBacklog;
import quire.model.WatchedFuture;
import quire.model.metadata.Address;
import quire.pacing.TcpInfo;
import quire.pacing.Transport;
import quire.security.Tls;
import quire.security.admission.GuardedPort;
import quire.security.admission.PortKind;
import quire.security.admission.TlsHandler;

/** Opens the sockets between nodes, on epoll where there is one. */
public final class Sockets {
    private static final int CONNECT_MILLIS = 1000;
    private static final int CLOSE_MILLIS = 500;

    /** After a cut, TCP backs off for as long again. A fresh connection notices the network's return much sooner. */
    private static final int UNACKNOWLEDGED_MILLIS = 3000;

    private static final WriteBufferWaterMark QUEUED_BYTES = new WriteBufferWaterMark(16 << 20, 32 << 20);

    private static final int CONGESTION_NAME_BYTES = 16;
    private static final RawUnixChannelOption TCP_CONGESTION =
            new RawUnixChannelOption("TCP_CONGESTION", /* level= */ 6, /* optname= */ 13, CONGESTION_NAME_BYTES);

    private final EventLoop loop;
    private final InetSocketAddress bound;
    private final @Nullable Tls tls;
    private final ChannelGroup open;
    private volatile @Nullable GuardedPort port;

    Sockets(EventLoop loop, InetSocketAddress bound, @Nullable Tls tls) {
        this.tls = tls;
        this.loop = loop;
        this.bound = bound;
        this.open = new DefaultChannelGroup(loop, /* stayClosed= */ true);
    }

    /** Blocks, so not for the loop's own thread. */
    void listen(Supplier<ChannelHandler> handler) throws IOException {
        try {
            port = new GuardedPort(PortKind.PEERS, bound, tls, loop, channel -> adopt(channel, handler.get()));
        } catch (IOException e) {
            throw new IOException(
                    "can't listen for other nodes on " + bound.getHostString() + ":" + bound.getPort() + ": "
                            + e.getMessage(),
                    e);
        }
    }

    /** Closes the port and all connections, and any that are opened later. Blocks. */
    void close() {
        GuardedPort listening = port;
        if (listening != null) {
            listening.close();
        }
        open.close().awaitUninterruptibly(CLOSE_MILLIS);
        // The JDK's selector keeps a closed socket's port until the loop's next turn.
        loop.schedule(() -> {}, 1, TimeUnit.MILLISECONDS).awaitUninterruptibly(CLOSE_MILLIS);
    }

    /** Completes on the loop, and never within this call. */
    CompletableFuture<Channel> connect(Address to, ChannelHandler handler) {
        CompletableFuture<Channel> result = new WatchedFuture<>();
        // Looking a name up can block, and the loop must not.
        Thread.startVirtualThread(() -> {
            var remote = new InetSocketAddress(to.host(), to.peerPort());
            // Connections come from the address that we listen on, so that firewalls can tell nodes on one host apart.
            var local = bound.getAddress().isAnyLocalAddress() ? null : new InetSocketAddress(bound.getAddress(), 0);
            Runnable connect = () -> {
                if (remote.isUnresolved()) {
                    result.completeExceptionally(new IOException("unknown host " + to.host()));
                    return;
                }
                new Bootstrap()
                        .group(loop)
                        .channel(Transport.BEST.dialling())
                        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                        // Or the source port, which may be another node's own, stays unusable after closing.
                        .option(ChannelOption.SO_REUSEADDR, true)
                        .handler(dialling(to, handler))
                        .connect(remote, local)
                        .addListener((ChannelFuture done) -> {
                            if (done.isSuccess()) {
                                result.complete(done.channel());
                            } else {
                                result.completeExceptionally(done.cause());
                            }
                        });
            };
            try {
                loop.execute(connect);
            } catch (RejectedExecutionException _) {
                // The node stopped during the look-up, and nobody is left to tell.
            }
        });
        return result;
    }

    private ChannelHandler dialling(Address to, ChannelHandler handler) {
        return new ChannelInitializer<Channel>() {
            @Override
            protected void initChannel(Channel channel) {
                if (tls != null) {
                    channel.pipeline().addLast(TlsHandler.dialling(tls, to.host(), to.peerPort()));
                }
                adopt(channel, handler);
            }
        };
    }

    private void adopt(Channel channel, ChannelHandler handler) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config().setWriteBufferWaterMark(QUEUED_BYTES);
        PeerReadSizes.setUp(channel, tls != null);
        if (channel instanceof EpollSocketChannel) {
            channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MILLIS);
        }
        channel.pipeline().addLast(handler);
        open.add(channel);
    }

    /** Those that the kernel has yet to take, counted up to the mark at which the channel takes no more. */
    static long queuedBytes(Channel channel) {
        return channel.isActive() ? Math.max(0, QUEUED_BYTES.high() - channel.bytesBeforeUnwritable()) : 0;
    }

    /**
     * The kernel holds megabytes, and only it knows how many have arrived. Elsewhere than on Linux, nothing is known.
     *
     * @param heldBytes that have yet to be given to the channel
     */
    static SendBacklog.Reading progressOf(Channel channel, long heldBytes) {
        long queued = heldBytes + queuedBytes(channel);
        return TcpInfo.of(channel)
                .map(info -> new SendBacklog.Reading(info.deliveredBytes(), queued + info.undeliveredBytes()))
                .orElse(SendBacklog.Reading.NONE);
    }

    /**
     * BBR all but stops a connection for 200 ms every 10 s, to measure the path. What was paced meanwhile then leaves in a
     * burst, and fills the queue that pacing keeps empty. CUBIC is Linux's own default.
     */
    static void preferCubic(Channel channel) {
        if (!(channel instanceof EpollSocketChannel) || !channel.isOpen()) {
            return;
        }
        var name = ByteBuffer.allocateDirect(CONGESTION_NAME_BYTES).put("cubic".getBytes(StandardCharsets.US_ASCII));
        try {
            channel.config().setOption(TCP_CONGESTION, name.clear());
        } catch (ChannelException _) {
            // The machine's administrator doesn't allow it.
        }
    }
}
