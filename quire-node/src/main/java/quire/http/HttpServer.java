package quire.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import quire.security.admission.GuardedPort;
import quire.security.admission.PortKind;
import quire.security.admission.UnauthenticatedConnection;

/** Serves a node's HTTP port, with one thread. */
public final class HttpServer implements AutoCloseable {
    private static final int MAX_KNOWN_CALLERS = 256;

    /** For a batch of new tenants. */
    private static final int MAX_BODY_BYTES = 64 << 10;

    private final EventLoopGroup loop = GuardedPort.newLoop("http");
    private final SequencedSet<Channel> known = new LinkedHashSet<>();
    private final HttpAuthenticator authenticator;
    private final GuardedPort port;

    /**
     * @param names besides addresses and localhost, what callers may call this node
     * @throws IOException with a one-line message, if the port can't be had
     */
    public HttpServer(String bindHost, int number, Collection<String> names, Set<InetAddress> frontDoors, NodeView node)
            throws IOException {
        var answers = new UnsentAnswers(loop);
        var routes = new HttpRoutes(node, answers::heldBytes);
        authenticator = new HttpAuthenticator(node, new HostCheck(names, node.tls()), frontDoors, this::recognise);
        try {
            port = new GuardedPort(
                    PortKind.HTTP,
                    new InetSocketAddress(bindHost, number),
                    node.tls(),
                    loop,
                    channel -> channel.pipeline()
                            .addLast(new FirstRequestDecoder(), new HttpResponseEncoder())
                            .addLast(
                                    new HttpObjectAggregator(MAX_BODY_BYTES),
                                    new HttpConnection(node, routes, authenticator, answers)));
        } catch (IOException e) {
            loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
            throw new IOException("can't listen for HTTP on " + bindHost + ":" + number + ": " + e.getMessage(), e);
        }
    }

    /** Whether one has lately asked about this node's health. Any thread may call it. */
    public boolean isCheckedByAFrontDoor() {
        return authenticator.isCheckedByAFrontDoor();
    }

    /** The oldest gives way, so that callers who leave their answers unread can't pile up. */
    private void recognise(Channel caller) {
        UnauthenticatedConnection.on(caller).recognise();
        if (known.size() >= MAX_KNOWN_CALLERS) {
            known.removeFirst().close();
        }
        known.add(caller);
        caller.closeFuture().addListener(_ -> known.remove(caller));
    }

    int portNumber() {
        return port.number();
    }

    @Override
    public void close() {
        port.close();
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(1, TimeUnit.SECONDS);
    }

    /** Drops all that follows the first request, so that nothing answers a connection twice. */
    private static final class FirstRequestDecoder extends HttpRequestDecoder {
        private boolean begun;
        private boolean ended;

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
            if (!ended) {
                super.decode(context, in, out);
            }
            for (int i = 0; i < out.size(); i++) {
                // A refused "Expect:" begins the next request without ending its own.
                ended |= begun && out.get(i) instanceof HttpRequest;
                begun = true;
                if (ended) {
                    ReferenceCountUtil.release(out.remove(i--));
                } else {
                    ended = out.get(i) instanceof LastHttpContent;
                }
            }
            if (ended) {
                in.skipBytes(in.readableBytes());
            }
        }
    }
}
