package quire.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import quire.security.Tls;

/** Listens on a node's HTTP port, with one thread. */
public final class HttpServer implements AutoCloseable {
    private static final int MAX_CONNECTIONS = 256;

    /** For a batch of new tenants. */
    private static final int MAX_BODY_BYTES = 64 << 10;

    private final EventLoopGroup loop;

    private HttpServer(EventLoopGroup loop) {
        this.loop = loop;
    }

    /** @throws IOException with a one-line message, if the port can't be had */
    public static HttpServer start(String bindHost, int port, NodeView node) throws IOException {
        var routes = new Routes(node);
        Tls tls = node.tls();
        var doorkeeper = new Doorkeeper(tls, node.broker().cluster().catalog().tenants());
        SequencedSet<Channel> open = new LinkedHashSet<>();
        var loop = new MultiThreadIoEventLoopGroup(
                1, Thread.ofPlatform().name("http").daemon().factory(), NioIoHandler.newFactory());
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        makeRoom(channel, open);
                        if (tls != null) {
                            channel.pipeline().addLast(tls.acceptOperator());
                        }
                        channel.pipeline()
                                .addLast(new HttpServerCodec())
                                .addLast(new HttpObjectAggregator(MAX_BODY_BYTES))
                                .addLast(new Exchange(routes, doorkeeper));
                    }
                })
                .bind(bindHost, port)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
            throw new IOException(
                    "can't listen for HTTP on " + bindHost + ":" + port + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        return new HttpServer(loop);
    }

    /** The oldest gives way, so that silent connections can't keep health checks out. */
    private static void makeRoom(Channel newcomer, SequencedSet<Channel> open) {
        if (open.size() >= MAX_CONNECTIONS) {
            open.removeFirst().close();
        }
        open.add(newcomer);
        newcomer.closeFuture().addListener(_ -> open.remove(newcomer));
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(1, TimeUnit.SECONDS);
    }
}
