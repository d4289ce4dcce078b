package quire.kafka.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import quire.broker.Broker;
import quire.buffers.BufferLoans;
import quire.kafka.FrontEndClock;
import quire.kafka.KafkaConfig;
import quire.kafka.net.share.Counter;
import quire.kafka.net.share.HugeRequests;
import quire.kafka.net.share.Shares;
import quire.model.UnexpectedFailure;
import quire.model.WatchedFuture;
import quire.spi.ReadBarrier;

/**
 * One event loop, with its share of the memory and the connections that it serves.
 *
 * <p>It works in turns: first all the mail from other threads, then one write for each connection that has replies. So
 * a commit that completes a thousand requests costs one wake-up, and a pipelining client one system call.
 */
public final class Loop implements ReadBarrier.Scheduler {
    private static final int MAIL_PER_TURN = 4096;
    private static final long BULK_NANOS_PER_TURN = 1_000_000;

    /** @param side for long tasks */
    public record Threads(EventExecutor own, Executor side) {}

    static final class Counters {
        final Counter connections = new Counter();
        final Counter requests = new Counter();
        final Counter bytesIn = new Counter();
        final Counter bytesOut = new Counter();
        final Counter dropped = new Counter();
        /** Large replies are encoded on other threads. */
        final LongAdder throttled = new LongAdder();
    }

    final Counters counters = new Counters();
    final ReplySamples replySamples;
    final Shares shares;
    final BufferLoans loans;
    final KafkaConfig config;
    final DisconnectThrottle disconnects;

    private final EventExecutor eventLoop;
    private final FrontEndClock clock;
    private final ByteBufAllocator allocator;
    private final LongPollTimers timers;
    private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> bulkMail = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean turnScheduled = new AtomicBoolean();
    private final Runnable turn = this::turn;
    private final Queue<Connection> needAttention = new ArrayDeque<>();
    private final Set<Connection> connections = new LinkedHashSet<>();
    private boolean inTurn;
    private volatile long seconds;

    Loop(
            Threads threads,
            ByteBufAllocator allocator,
            KafkaConfig config,
            FrontEndClock clock,
            DisconnectThrottle disconnects,
            HugeRequests huge) {
        this.eventLoop = threads.own();
        this.clock = clock;
        replySamples = new ReplySamples(clock::nanos);
        this.allocator = allocator;
        this.config = config;
        this.disconnects = disconnects;
        shares = new Shares(
                config.limits().memoryBytes() / config.loops().count(),
                huge,
                this,
                this::executeBulk,
                threads.side(),
                clock);
        loans = BufferLoans.on(
                eventLoop, config.limits().memoryBytes() / config.loops().count() / 2);
        timers = new LongPollTimers(eventLoop, this::executeBulk, clock);
        eventLoop.scheduleWithFixedDelay(() -> execute(this::enforceDeadlines), 1, 1, TimeUnit.SECONDS);
    }

    /** All of one node's, in the order of their threads. */
    public static List<Loop> forNode(
            List<Threads> threads, ByteBufAllocator allocator, KafkaConfig config, Broker broker, FrontEndClock clock) {
        var disconnects = new DisconnectThrottle(
                () -> broker.cluster().topology().journals().stream().anyMatch(row -> broker.led(row.id()) != null),
                clock.nanos());
        var huge = new HugeRequests();
        return threads.stream()
                .map(each -> new Loop(each, allocator, config, clock, disconnects, huge))
                .toList();
    }

    /** Only for the loop's own thread, which must be the channel's too. */
    public void serve(ClientSocket socket, ClientSession session) {
        socket.channel().pipeline().addLast(new Connection(socket, this, session));
    }

    /** Any thread may call this. */
    @Override
    public void execute(Runnable task) {
        mailbox.add(task);
        scheduleTurn();
    }

    /** Only for the loop's own thread. */
    @Override
    public Runnable after(int millis, Runnable task) {
        // An alarm that has rung waits in the mailbox, where it can't be cancelled.
        var isCancelled = new AtomicBoolean();
        var alarm = new LongPollTimers.Alarm(() -> {
            if (!isCancelled.get()) {
                task.run();
            }
        });
        timers.set(alarm, millis);
        return () -> {
            isCancelled.set(true);
            alarm.cancel();
        };
    }

    /** For work that comes in bulk, such as a backlog or expiring polls. Others wait a millisecond or so for it. */
    public void executeBulk(Runnable task) {
        bulkMail.add(task);
        scheduleTurn();
    }

    public ByteBufAllocator allocator() {
        return allocator;
    }

    public FrontEndClock clock() {
        return clock;
    }

    public LongPollTimers timers() {
        return timers;
    }

    /** For the node's own long tasks. A request's go to its caller's share. */
    public Executor background() {
        return shares.background();
    }

    boolean isCurrentThread() {
        return eventLoop.inEventLoop();
    }

    /** A clock for deadlines that costs nothing to read, and stands still while this process does. */
    long seconds() {
        return seconds;
    }

    void add(Connection connection) {
        connections.add(connection);
        counters.connections.add(1);
    }

    void remove(Connection connection) {
        connections.remove(connection);
        counters.connections.add(-1);
    }

    void attendSoon(Connection connection) {
        needAttention.add(connection);
        if (!inTurn) {
            scheduleTurn();
        }
    }

    /** Has every connection see whether it can go on. Any thread may call this. */
    public void attendAll() {
        execute(() -> connections.forEach(Connection::attendSoon));
    }

    /** Closes every connection once it has had the replies that are ready. Any thread may call this. */
    public CompletableFuture<Void> dismissClients() {
        return WatchedFuture.supplyAsync(() -> List.copyOf(connections), this)
                .thenComposeAsync(
                        all -> WatchedFuture.allOf(
                                all.stream().map(Connection::dismiss).toArray(CompletableFuture[]::new)),
                        this);
    }

    private void scheduleTurn() {
        if (!turnScheduled.get() && turnScheduled.compareAndSet(false, true)) {
            try {
                eventLoop.execute(turn);
            } catch (RejectedExecutionException _) {
                // The server has closed, and nobody is left to answer.
            }
        }
    }

    private void turn() {
        inTurn = true;
        try {
            Runnable task;
            for (int i = 0; i < MAIL_PER_TURN && (task = mailbox.poll()) != null; i++) {
                task.run();
            }
            attendConnections();
            long began = bulkMail.isEmpty() ? 0 : clock.nanos();
            while (!bulkMail.isEmpty() && clock.nanos() - began < BULK_NANOS_PER_TURN) {
                bulkMail.remove().run();
                attendConnections();
            }
        } catch (RuntimeException e) {
            UnexpectedFailure.report(e);
        } finally {
            inTurn = false;
            endTurn();
        }
    }

    private void attendConnections() {
        for (int i = needAttention.size(); i > 0; i--) {
            needAttention.remove().attend();
        }
    }

    private void endTurn() {
        if (!bulkMail.isEmpty() && !eventLoop.isShuttingDown()) {
            // Netty reads no socket while it has plain tasks, but does before it runs a timer.
            eventLoop.schedule(turn, 0, TimeUnit.NANOSECONDS);
            return;
        }
        turnScheduled.set(false);
        if (!mailbox.isEmpty() || !needAttention.isEmpty() || !bulkMail.isEmpty()) {
            scheduleTurn();
        }
    }

    private void enforceDeadlines() {
        seconds++;
        shares.forgetIdleTenants();
        // Thousands of connections take milliseconds to look at.
        for (Connection connection : connections) {
            executeBulk(() -> {
                if (connections.contains(connection) && connection.isOverdue()) {
                    connection.drop("it was silent, read nothing or had no login for too long");
                }
            });
        }
    }
}
