package quire.quorum.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quire.quorum.QuorumConfig;
import quire.quorum.QuorumConfig.Voter;
import quire.security.Tls;

/** Calls the other voters. Each call has a connection to itself, so a vote never queues behind a snapshot. */
public final class VoterLinks implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 500;
    private static final int SMALL_CALL_MILLIS = 1500;
    /** The slowest link that a large call allows for: 1 MB/s. */
    private static final int BYTES_PER_MILLI = 1000;

    private record Link(Voter voter, Deque<QuorumConnection> idle) {}

    private final Map<Voter, Link> links = new ConcurrentHashMap<>();
    private final BiConsumer<Voter, QuorumFrame> onReply;
    private volatile List<Voter> seated;
    private final @Nullable Tls tls;
    private final String bindHost;
    private volatile boolean isAside;
    // A socket's own timeout doesn't cover writing to a peer that has stopped reading.
    private final ScheduledThreadPoolExecutor deadlines = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("quorum-deadlines").factory());

    public VoterLinks(QuorumConfig config, BiConsumer<Voter, QuorumFrame> onReply) {
        this.onReply = onReply;
        tls = config.tls();
        bindHost = config.bindHost();
        seated = config.others();
        deadlines.setRemoveOnCancelPolicy(true);
    }

    public void reseat(List<Voter> voters) {
        seated = voters;
        links.values().stream().filter(link -> !voters.contains(link.voter())).forEach(VoterLinks::closeIdle);
    }

    /** While this is set, the voter can neither win a term nor keep one. It still votes and acknowledges. */
    public void standAside(boolean isAside) {
        this.isAside = isAside;
    }

    /** Blocks for a bounded time. The request may arrive twice. */
    public QuorumFrame call(QuorumFrame request) throws IOException {
        return call(request, 0);
    }

    /** @param diskMillis for how much longer than usual the other voter's disk may hold the answer up */
    QuorumFrame call(QuorumFrame request, int diskMillis) throws IOException {
        Optional<Voter> voter =
                seated.stream().filter(other -> other.id() == request.to()).findAny();
        if (voter.isEmpty() || (isAside && request.kind() != QuorumFrame.Kind.SURVEY)) {
            throw new IOException("No link to controller " + request.to());
        }
        QuorumFrame reply = call(voter.get(), request, diskMillis);
        onReply.accept(voter.get(), reply);
        return reply;
    }

    /** The same for any node. */
    public QuorumFrame call(Voter node, QuorumFrame request) throws IOException {
        return call(node, request, 0);
    }

    private QuorumFrame call(Voter node, QuorumFrame request, int diskMillis) throws IOException {
        if (deadlines.isShutdown() || node.host().isEmpty()) {
            throw new IOException("No link to controller " + request.to());
        }
        Link link = links.computeIfAbsent(node, _ -> new Link(node, new ConcurrentLinkedDeque<>()));
        QuorumConnection reused = link.idle().pollFirst();
        if (reused != null) {
            try {
                return exchange(link, reused, request, diskMillis);
            } catch (IOException e) {
                boolean timedOut = reused.isClosed();
                reused.close();
                closeIdle(link);
                if (timedOut) {
                    throw e;
                }
            }
        }
        QuorumConnection fresh = connect(link.voter());
        try {
            return exchange(link, fresh, request, diskMillis);
        } catch (IOException e) {
            fresh.close();
            throw e;
        }
    }

    private QuorumFrame exchange(Link link, QuorumConnection connection, QuorumFrame request, int diskMillis)
            throws IOException {
        ScheduledFuture<?> deadline;
        try {
            long millis = SMALL_CALL_MILLIS + diskMillis + request.body().length / BYTES_PER_MILLI;
            deadline = deadlines.schedule(connection::close, millis, TimeUnit.MILLISECONDS);
        } catch (RejectedExecutionException e) {
            throw new IOException("The quorum is closed", e);
        }
        try {
            connection.send(request);
            QuorumFrame reply = connection.receive();
            if (deadline.cancel(false)) {
                link.idle().addFirst(connection);
            }
            if (deadlines.isShutdown()) {
                closeIdle(link);
            }
            return reply;
        } finally {
            deadline.cancel(false);
        }
    }

    private QuorumConnection connect(Voter voter) throws IOException {
        Socket socket = new Socket();
        try {
            // From the address that we listen on, so that firewalls can tell controllers on one host apart.
            InetAddress own = InetAddress.getByName(bindHost);
            if (!own.isAnyLocalAddress()) {
                socket.setReuseAddress(true);
                socket.bind(new InetSocketAddress(own, 0));
            }
            socket.connect(new InetSocketAddress(voter.host(), voter.port()), CONNECT_TIMEOUT_MILLIS);
            return new QuorumConnection(socket, tls == null ? socket : tls.dial(socket, voter.host()));
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    private static void closeIdle(Link link) {
        for (QuorumConnection idle; (idle = link.idle().pollFirst()) != null; ) {
            idle.close();
        }
    }

    @Override
    public void close() {
        deadlines.shutdown();
        links.values().forEach(VoterLinks::closeIdle);
    }
}
