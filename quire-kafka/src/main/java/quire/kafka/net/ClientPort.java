package quire.kafka.net;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.kafka.FrontEndClock;
import quire.kafka.KafkaConfig;
import quire.kafka.KafkaStats;
import quire.kafka.ThreadProgress;
import quire.model.UnexpectedFailure;
import quire.model.WatchedFuture;
import quire.pacing.PacedLoop;
import quire.pacing.SocketCancellation;
import quire.pacing.Transport;
import quire.security.Tls;
import quire.security.admission.GuardedPort;
import quire.security.admission.PortKind;
import quire.security.admission.RemoteEndpoint;
import quire.security.admission.UnauthenticatedConnection;

/** The listening socket and the event loops behind it. */
public final class ClientPort {
    private static final int PAGE_BYTES = 8192;
    /** Chunks of 4 MiB, the least that a loop takes from the system. */
    private static final int PAGES_PER_CHUNK_LOG2 = 9;

    /** For each loop. A caller has two queues, so two callers can't take them all. */
    private static final int SIDE_THREADS = 5;

    private final KafkaConfig config;
    private final int nodeId;
    private final BooleanSupplier admitsClients;
    private final EventLoopGroup group;
    private final PooledByteBufAllocator allocator;
    private final Map<EventExecutor, Loop> loops = new LinkedHashMap<>();
    private final List<ExecutorService> sidePools = new ArrayList<>();
    private final ReplyQueueWatch replyQueues;
    private @Nullable GuardedPort listener;

    public ClientPort(KafkaConfig config, Broker broker) {
        this.config = config;
        this.nodeId = broker.nodeId();
        this.admitsClients = () -> broker.servingState().admitsClients();
        group =
                new MultiThreadIoEventLoopGroup(
                        config.loops().count(),
                        new ThreadPerTaskExecutor(new DefaultThreadFactory("kafka", true)),
                        Transport.BEST.io()) {
                    @Override
                    protected IoEventLoop newChild(Executor threads, IoHandlerFactory io, Object... unused) {
                        return new PacedLoop(this, threads, config.loops().pace(), UnexpectedFailure::report);
                    }
                };
        allocator = new PooledByteBufAllocator(
                true, 0, config.loops().count(), PAGE_BYTES, PAGES_PER_CHUNK_LOG2, 256, 32, false);
        List<Loop.Threads> threads = new ArrayList<>();
        group.forEach(executor -> threads.add(new Loop.Threads(executor, addSidePool())));
        List<Loop> all = Loop.forNode(threads, allocator, config, broker, FrontEndClock.SYSTEM);
        for (int i = 0; i < all.size(); i++) {
            loops.put(threads.get(i).own(), all.get(i));
        }
        replyQueues = new ReplyQueueWatch(
                loops.values().stream().map(loop -> loop.replySamples).toList(), System.nanoTime());
    }

    private Executor addSidePool() {
        var pool = new ThreadPoolExecutor(
                SIDE_THREADS,
                SIDE_THREADS,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("kafka-side", true),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        sidePools.add(pool);
        return pool;
    }

    public List<Loop> loops() {
        return List.copyOf(loops.values());
    }

    /**
     * @param http takes the connections that turn out to speak HTTP
     * @param tls null to serve in the clear
     */
    public void open(ClientSession.Reception reception, Consumer<HttpSocket> http, @Nullable Tls tls)
            throws IOException {
        var service = new GuardedPort.Service() {
            @Override
            public boolean isOpen() {
                return admitsClients.getAsBoolean();
            }

            @Override
            public boolean trustsAsProxy(InetAddress address) {
                return config.frontDoor().proxies().contains(address);
            }

            @Override
            public void serve(SocketChannel channel) {
                // Asked again, since the others may have been dismissed during its handshake.
                if (isOpen()) {
                    Loop loop = Objects.requireNonNull(loops.get(channel.eventLoop()));
                    channel.config().setAllocator(allocator);
                    RemoteEndpoint call = UnauthenticatedConnection.on(channel).call();
                    boolean standsIn = call.proxyPort() instanceof Integer dialled
                            && config.frontDoor().meantAnotherThan(nodeId, dialled);
                    channel.pipeline().addLast(new HttpSwitch(http));
                    loop.serve(
                            new ClientSocket(channel, call.from(), standsIn, () -> new SocketCancellation(channel)),
                            reception.receive(channel));
                } else {
                    channel.close();
                }
            }
        };
        try {
            var address = new InetSocketAddress(config.bindHost(), config.port());
            listener = new GuardedPort(PortKind.CLIENTS, address, tls, group, service);
        } catch (IOException e) {
            close();
            throw new IOException(
                    "cannot listen for clients on %s:%d: %s"
                            .formatted(config.bindHost(), config.port(), e.getMessage()),
                    e);
        }
    }

    public int number() {
        return Objects.requireNonNull(listener).number();
    }

    /** Closes every connection once it has had the replies that are ready. */
    public CompletableFuture<Void> dismissClients() {
        return WatchedFuture.allOf(
                loops.values().stream().map(Loop::dismissClients).toArray(CompletableFuture[]::new));
    }

    public KafkaStats stats(long parkedFetches) {
        return new KafkaStats(
                sum(loop -> loop.counters.connections.get()),
                sum(loop -> loop.shares.waitingRequests()),
                parkedFetches,
                sum(loop -> loop.shares.requestBytes()),
                sum(loop -> loop.shares.replyBytes()),
                sum(loop -> loop.counters.requests.get()),
                sum(loop -> loop.counters.bytesIn.get()),
                sum(loop -> loop.counters.bytesOut.get()),
                sum(loop -> loop.counters.dropped.get()),
                sum(loop -> loop.counters.throttled.sum()));
    }

    public boolean areRepliesQueued() {
        return replyQueues.hasLatelySeenQueue(System.nanoTime());
    }

    public List<ThreadProgress> progress() {
        List<Loop> all = loops();
        return IntStream.range(0, all.size())
                .mapToObj(index -> new ThreadProgress(
                        "clients' event loop " + (index + 1), all.get(index).seconds()))
                .toList();
    }

    private long sum(ToLongFunction<Loop> figure) {
        return loops.values().stream().mapToLong(figure).sum();
    }

    public void close() {
        if (listener != null) {
            listener.close();
        }
        dismissClients()
                .completeOnTimeout(null, Connection.FAREWELL_MILLIS + 100, TimeUnit.MILLISECONDS)
                .join();
        group.shutdownGracefully(0, 200, TimeUnit.MILLISECONDS).awaitUninterruptibly(300);
        sidePools.forEach(ExecutorService::shutdownNow);
    }
}
