package quire.security.admission;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import quire.pacing.Transport;
import quire.security.Tls;

/**
 * A listening socket whose callers are {@link UnauthenticatedConnection}s until its protocol says otherwise.
 *
 * <p>With TLS, a connection begins on an event loop that serves nobody else. It waits there for its hello in one set of
 * {@link ConnectionSlots}, and for the rest of its login in another, so that a flood of silent connections, which is cheap, can't
 * displace those that have spoken. It reaches the protocol's own loops only once its handshake is over, and so no
 * faster than the port's {@link FairWorkers} can do handshakes.
 */
public final class GuardedPort implements AutoCloseable {
    private static final int CLOSE_MILLIS = 200;

    /** From each socket, in a round of the loop. Each worker can add one handshake to that round. */
    private static final int ACCEPTS_PER_WORKER = 16;

    /** The protocol behind a port. */
    public interface Service {
        /** Adds its handlers, on the loop that keeps the connection. They may not hear that it became active. */
        void serve(SocketChannel channel);

        /** False to turn newcomers away before any work is done for them. Any thread may ask. */
        default boolean isOpen() {
            return true;
        }

        /** Whether connections from there begin with a PROXY header that names the real caller. Any thread may ask. */
        default boolean trustsAsProxy(InetAddress address) {
            return false;
        }
    }

    private final PortKind kind;
    private final @Nullable Tls tls;
    private final EventLoopGroup serving;
    private final EventLoopGroup accepting;
    private final Service service;
    private final AddressReputations reputations = new AddressReputations();
    private final ConnectionSlots<UnauthenticatedConnection> silent;
    private final ConnectionSlots<UnauthenticatedConnection> loggingIn;
    private final FairWorkers workers;
    private final ConnectionLimit limit;
    private final Listeners listeners = new Listeners();

    /**
     * Blocks, so not for the serving loops' own threads.
     *
     * @param tls null to speak in the clear
     * @param serving must be of the kind that {@link Transport#BEST} gives
     * @throws IOException with the reason alone, if the port can't be had
     */
    public GuardedPort(
            PortKind kind, InetSocketAddress address, @Nullable Tls tls, EventLoopGroup serving, Service service)
            throws IOException {
        this(kind, kind.places(), address, tls, serving, service);
    }

    GuardedPort(
            PortKind kind,
            int places,
            InetSocketAddress address,
            @Nullable Tls tls,
            EventLoopGroup serving,
            Service service)
            throws IOException {
        this.kind = kind;
        this.tls = tls;
        this.serving = serving;
        this.service = service;
        String name = kind.name().toLowerCase(Locale.ROOT);
        silent = new ConnectionSlots<>(places);
        loggingIn = new ConnectionSlots<>(places);
        limit = new ConnectionLimit(kind.mostConnections(), kind.mostWaitingHellos());
        workers = new FairWorkers("logins-" + name, kind.workerThreads());
        accepting = tls == null ? serving : newLoop("accept-" + name);
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(accepting)
                .channel(Transport.BEST.listening())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .maxMessagesPerRead(ACCEPTS_PER_WORKER * (tls == null ? 1 : kind.workerThreads())))
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        accept(channel);
                    }
                });
        try {
            listeners.bind(bootstrap, address);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** One thread that a port can be served on. */
    public static EventLoopGroup newLoop(String threadName) {
        return new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(threadName, true), Transport.BEST.io());
    }

    public int number() {
        return listeners.port();
    }

    private void accept(SocketChannel channel) {
        if (!service.isOpen() || channel.remoteAddress() == null || !limit.hasRoom()) {
            channel.close();
        } else if (service.trustsAsProxy(channel.remoteAddress().getAddress())) {
            channel.config().setRecvByteBufAllocator(new ReplaceableReadSizes());
            ProxyHeaderReader.addTo(channel, call -> admit(channel, call));
        } else {
            if (tls != null) {
                channel.config().setRecvByteBufAllocator(new ReplaceableReadSizes());
            }
            admit(channel, RemoteEndpoint.direct(channel));
        }
    }

    private void admit(SocketChannel channel, RemoteEndpoint call) {
        var stranger = new UnauthenticatedConnection(channel, call, reputations, workers, limit);
        Tls secure = tls;
        if (secure == null) {
            stranger.moveTo(loggingIn);
            service.serve(channel);
        } else {
            channel.pipeline()
                    .addLast(new ClientHelloReader(
                            (isSmall, hello) -> onHello(channel, stranger, kind.enginesFor(hello, secure), isSmall)));
            stranger.moveTo(silent);
        }
    }

    /**
     * Beginning and ending TLS costs the loop several times what accepting does, and a slow loop leaves everybody in the
     * kernel's queue. So in a crowd a hello first waits for a worker, and the worker waits for the loop, which thus
     * begins few of them between its rounds of accepting. Nothing tells a new honest caller from the crowd until it has been
     * answered, so it waits in a borrowed place if it can, where it isn't displaced.
     */
    private void onHello(
            SocketChannel channel, UnauthenticatedConnection stranger, Supplier<SSLEngine> engines, boolean isSmall) {
        boolean mustWait = switch (stranger.reputation()) {
            case HAS_LOGGED_IN -> false;
            case UNKNOWN -> loggingIn.isCrowded();
            case HAS_ONLY_FAILED -> true;
        };
        if (!mustWait) {
            shakeHands(channel, stranger, engines.get());
            return;
        }
        if (!isSmall || !stranger.tryBorrowPlace()) {
            stranger.moveTo(silent);
        }
        stranger.work(() -> {
            if (stranger.hasAddressFailedSince()) {
                return channel.eventLoop().submit(() -> {
                    if (channel.isActive()) {
                        stranger.judgeAgain();
                        onHello(channel, stranger, engines, isSmall);
                    }
                });
            }
            SSLEngine engine = engines.get();
            return FairWorkers.awaitNextRound(channel.eventLoop(), () -> shakeHands(channel, stranger, engine));
        });
    }

    private void shakeHands(SocketChannel channel, UnauthenticatedConnection stranger, SSLEngine engine) {
        if (!channel.isActive()) {
            ReferenceCountUtil.release(engine);
            return;
        }
        stranger.moveTo(loggingIn);
        TlsHandler handler = TlsHandler.accepting(engine, kind, stranger, channel.eventLoop());
        var handover = new ConnectionHandover();
        channel.pipeline().addLast(handler, handover);
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                if (kind.isBetweenNodes()) {
                    Objects.requireNonNull(tls).closeWhenDistrusted(channel, engine);
                }
                // As the newest, it now outlasts all that have said no more than hello.
                stranger.moveTo(loggingIn);
                handover.begin(channel, serving, service);
            }
        });
        channel.pipeline().remove(ClientHelloReader.class);
    }

    /** Connections that have reached the serving loops stay open. Blocks briefly. */
    @Override
    public void close() {
        listeners.close(CLOSE_MILLIS);
        workers.close();
        if (accepting != serving) {
            accepting.shutdownGracefully(0, CLOSE_MILLIS, TimeUnit.MILLISECONDS).awaitUninterruptibly(CLOSE_MILLIS);
        }
    }
}
