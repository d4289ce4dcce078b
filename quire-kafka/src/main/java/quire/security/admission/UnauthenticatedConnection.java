package quire.security.admission;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.AttributeKey;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An accepted connection, until its port's protocol has {@linkplain #recognise recognised} the caller. Until then it
 * holds a place that it may lose, and has a deadline.
 */
public final class UnauthenticatedConnection {
    private static final AttributeKey<UnauthenticatedConnection> KEY =
            AttributeKey.valueOf(UnauthenticatedConnection.class.getName());
    private static final int SECONDS_TO_LOG_IN = 10;

    /** Of a large request, for each second by which the deadline is put off. */
    private static final int BYTES_PER_SECOND = 4 << 10;

    /** Cancelling would make two stack traces for each connection of a flood. */
    @SuppressWarnings("StaticAssignmentOfThrowable")
    private static final CompletionException GONE = new CompletionException(new CancellationException());

    private final Channel channel;
    private final RemoteEndpoint call;
    private final AddressReputations reputations;
    private final FairWorkers workers;
    private final ConnectionLimit limit;
    private final long acceptedNanos = System.nanoTime();
    private volatile Future<?> deadline;
    private @Nullable ConnectionSlots<UnauthenticatedConnection> places;
    private @Nullable CompletableFuture<?> lastWork;
    private volatile Origin origin;
    private boolean hasBorrowedPlace;
    private volatile boolean recognised;
    private boolean sendsLargeRequest;
    private int uncreditedBytes;

    UnauthenticatedConnection(
            SocketChannel channel,
            RemoteEndpoint call,
            AddressReputations reputations,
            FairWorkers workers,
            ConnectionLimit limit) {
        this.channel = channel;
        this.call = call;
        this.reputations = reputations;
        this.workers = workers;
        this.limit = limit;
        origin = reputations.of(call.from().getAddress());
        deadline = channel.eventLoop().schedule(this::onDeadline, SECONDS_TO_LOG_IN, TimeUnit.SECONDS);
        channel.attr(KEY).set(this);
        channel.closeFuture().addListener(_ -> closed());
    }

    /** For a connection that a {@link GuardedPort} accepted. */
    public static UnauthenticatedConnection on(Channel channel) {
        return Objects.requireNonNull(channel.attr(KEY).get());
    }

    /** Use this rather than the channel's address, which may be a proxy's. */
    public RemoteEndpoint call() {
        return call;
    }

    /** A request may have been held up on its way ever since, along with the end of the handshake. */
    public long acceptedNanos() {
        return acceptedNanos;
    }

    /** The caller has proved who it is. From now on it is for the protocol to bound what it takes. */
    public void recognise() {
        if (!recognised) {
            recognised = true;
            deadline.cancel(false);
            leave();
            limit.add(channel);
            reputations.record(origin, true);
        }
    }

    /** For a request whose proof covers all of it. It is for the protocol to bound its size, and what it keeps of it. */
    public void allowLargeRequest() {
        sendsLargeRequest = true;
    }

    /** A large request has more time for as long as it keeps coming. Any thread may call it. */
    public synchronized void onRequestBytes(int bytes) {
        uncreditedBytes += bytes;
    }

    /** On the loop that accepted it, which may no longer be its own. */
    private synchronized void onDeadline() {
        if (recognised) {
            return;
        }
        int seconds = uncreditedBytes / BYTES_PER_SECOND;
        uncreditedBytes %= BYTES_PER_SECOND;
        if (seconds == 0) {
            expel();
        } else {
            deadline = channel.eventLoop().schedule(this::onDeadline, seconds, TimeUnit.SECONDS);
        }
    }

    /** The connections that its tenant may have on this port just now, whatever its quota. */
    public long mostForOneTenant() {
        return limit.mostForOneTenant();
    }

    /** Does slow work off the event loop, when it is this caller's turn. It fails if the connection closes first. */
    public <T> CompletableFuture<T> work(Supplier<T> work) {
        CompletableFuture<T> result = workers.submit(origin, lastWork != null, work);
        lastWork = result;
        if (!channel.isOpen()) {
            result.completeExceptionally(GONE);
        }
        return result;
    }

    Origin.Reputation reputation() {
        return origin.reputation();
    }

    /** Whether its address was new when it came, and has only failed since. Any thread may ask. */
    boolean hasAddressFailedSince() {
        return reputation() == Origin.Reputation.UNKNOWN
                && reputations.of(call.from().getAddress()).reputation() == Origin.Reputation.HAS_ONLY_FAILED;
    }

    /** Makes it a beginner again, with the reputation that its address has now. */
    void judgeAgain() {
        origin = reputations.of(call.from().getAddress());
        lastWork = null;
    }

    /** Swaps its place for one that nobody can take from it, if the port has any to lend. */
    boolean tryBorrowPlace() {
        if (!hasBorrowedPlace && limit.tryLend()) {
            leave();
            hasBorrowedPlace = true;
        }
        return hasBorrowedPlace;
    }

    boolean maySendMuch() {
        return recognised || sendsLargeRequest;
    }

    void moveTo(ConnectionSlots<UnauthenticatedConnection> next) {
        if (!channel.isOpen()) {
            return;
        }
        leave();
        places = next;
        UnauthenticatedConnection displaced = next.enter(this, origin);
        if (displaced != null) {
            displaced.expel();
        }
    }

    /** From the head of the pipeline, so that it doesn't wait to say goodbye in TLS. */
    private void expel() {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        (first == null ? channel : first).close();
    }

    private void leave() {
        if (hasBorrowedPlace) {
            hasBorrowedPlace = false;
            limit.takeBack();
        }
        if (places != null) {
            places.leave(this);
            places = null;
        }
    }

    private void closed() {
        if (!recognised) {
            deadline.cancel(false);
            leave();
            reputations.record(origin, false);
        }
        if (lastWork != null) {
            lastWork.completeExceptionally(GONE);
        }
    }
}
