package quire.kafka.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.kafka.Caller;
import quire.kafka.net.share.LoopTime;
import quire.kafka.net.share.Share;
import quire.kafka.quota.ConnectionAllowance;
import quire.kafka.spec.OnDisconnect;
import quire.model.RequestCancellation;
import quire.model.WatchedFuture;
import quire.pacing.LateBytes;
import quire.pacing.SocketCancellation;
import quire.pacing.TcpInfo;

/**
 * One client. Its requests take effect in the order sent, since each starts only when those before it have finished. The
 * exception is a run of requests to an API that keeps the order itself: see {@link quire.kafka.spec.Cost#pipelined}. It stops reading
 * while the next request can't start.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    /** How long a dismissed client has to collect its last replies. */
    static final int FAREWELL_MILLIS = 300;

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    /** After this much work in one turn, the loop's other connections go first. */
    private static final long TURN_NANOS = 500_000;
    /** Memory is set aside for a frame only once this much has come, so that a bare length reserves nothing. */
    static final int EARNEST_BYTES = 4096;
    /** How long a stalled client keeps memory that others need. */
    private static final int SCARCE_STALL_SECONDS = 3;

    /** The default of Java clients' {@code connections.max.idle.ms}. They notice it up to a few seconds late. */
    private static final int CLIENTS_IDLE_SECONDS = 540;

    /** A client that sends a request, or reads a reply, more slowly than this is stalling. */
    private static final int LEAST_BYTES_PER_SECOND = 4096;

    /** How many times as fast a huge request must come while others wait for its turn. */
    private static final int HUGE_REQUEST_HASTE = 128;

    /** A quota may be raised while its debt is being paid. */
    static final int RECHECK_QUOTA_MILLIS = 1000;

    private static final int RECHECK_REPLIES_MILLIS = 50;

    /** A heartbeat may be stuck behind a paused request. They are usually 3 s apart, and a session may be as short as 6 s. */
    private static final int MEMBERS_PAUSE_MILLIS = 2000;

    /** A client is no likelier to give up in a shorter wait than during a commit. */
    private static final int NOTICEABLE_WAIT_MILLIS = 10;

    /** Also what is assumed behind a front door, or if the kernel doesn't tell. */
    private static final int LONGEST_ROUND_TRIP_MILLIS = 100;

    /** Longer than a stock producer's back-off. */
    private static final int SPARED_SECONDS = 4;

    private enum State {
        OPEN,
        /** Starts nothing more, and closes when all is answered. */
        DISMISSED,
        /** The client has gone, but writes that it sent first still count: with acks=0 it had no reason to wait. */
        ABANDONED,
        CLOSED
    }

    private enum Progress {
        STARTED,
        NEEDS_BYTES,
        BLOCKED,
        /** The same, and what is behind a request will decide whether it is carried out. See {@link #presence}. */
        BLOCKED_IN_DOUBT
    }

    final Loop loop;
    final InetSocketAddress client;
    /** The client wanted another node, which the front door can't reach. */
    final boolean standsIn;

    final ClientSession visitor;
    final ConnectionAllowance allowance;
    /** See {@code RequestContext.clientSoftware}. */
    volatile String software = "";

    volatile String softwareVersion = "";
    /** The version of its last ApiVersions request, if it has sent one. */
    volatile OptionalInt greeting = OptionalInt.empty();

    /** Whether it has written to or read from a journal. */
    boolean wasServed;

    private final SocketChannel channel;
    final long openedNanos = System.nanoTime();

    private final RequestBuffer inbox;
    private final RequestReader intake;
    private final ResponseQueue outbox;
    private final LongPollTimers.Alarm throttleAlarm = new LongPollTimers.Alarm(this::attendSoon);
    private final TinyRecordGate gate = new TinyRecordGate(this);
    private final LateBytes lateBytes = new LateBytes(System.nanoTime());
    private final Runnable attend = this::attend;
    /** Whose {@link #share} it is. A login changes it. */
    private Caller caller;

    private Share share;
    private State state = State.OPEN;
    private Progress progress = Progress.NEEDS_BYTES;
    private boolean attentionDue;
    /** An unfinished request has asked that no later one start. */
    private boolean held;

    /** The last request began in {@link quire.kafka.Doubt}, so it may wait and try again. None may overtake it. */
    private boolean mayBeRepeated;

    /** When we began to wait for the client to send its next request, or the rest of it. Progress brings it forward. */
    private long waitingSinceSeconds;

    /** Progress that doesn't yet amount to a second. */
    private long uncreditedBytes;

    /** What is charged to its tenant for the writes that it left behind. */
    private long leftoverBytes;

    /** Negative until it has carried an idempotent producer's batch to a journal. */
    private long sparedUntilSeconds = -1;

    Connection(SocketChannel channel, InetSocketAddress client, boolean standsIn, Loop loop, ClientSession visitor) {
        this.channel = channel;
        this.loop = loop;
        this.visitor = visitor;
        allowance = visitor.allowance();
        this.client = client;
        this.standsIn = standsIn;
        caller = visitor.caller();
        share = loop.shares.join(caller.tenant());
        inbox = new RequestBuffer(loop.allocator());
        intake = new RequestReader(this, inbox);
        outbox = new ResponseQueue(channel, loop, share.replies(), this::attendSoon);
        waitingSinceSeconds = loop.seconds();
        ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
        if (tls != null) {
            channel.pipeline().addBefore(tls.name(), null, gate);
        }
        channel.config()
                .setRecvByteBufAllocator(new ReadSizes(
                        intake::expectedBytes, () -> share.messages().isScarce(), tls != null));
        loop.add(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        loop.counters.bytesIn.add(bytes.readableBytes());
        gate.decrypted(bytes.readableBytes());
        if (state != State.OPEN) {
            bytes.release();
            return;
        }
        lateBytes.arrived(System.nanoTime(), inbox.size() > 0);
        if (inbox.size() == 0) {
            waitingSinceSeconds = loop.seconds();
        } else if (!intake.holdsOverdraftThatOthersAwait()) {
            credit(bytes.readableBytes() / (intake.holdsTurnThatOthersAwait() ? HUGE_REQUEST_HASTE : 1));
        }
        inbox.add(bytes);
        startRequests();
    }

    /** Never beyond the present, so that a quick start doesn't pay for a long stall. */
    private void credit(int bytes) {
        uncreditedBytes += bytes;
        waitingSinceSeconds = Math.min(loop.seconds(), waitingSinceSeconds + uncreditedBytes / LEAST_BYTES_PER_SECOND);
        uncreditedBytes %= LEAST_BYTES_PER_SECOND;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        state = state == State.OPEN ? State.ABANDONED : State.CLOSED;
        loop.remove(this);
        loop.shares.leave(caller.tenant());
        outbox.clientLeft();
        visitor.left();
        long idleSeconds = loop.seconds() - waitingSinceSeconds;
        if (idleSeconds >= CLIENTS_IDLE_SECONDS - 3 && idleSeconds <= CLIENTS_IDLE_SECONDS + 10) {
            intake.forEachEndpoint(Endpoint::onClosedAsIdle);
        }
        intake.forEachEndpoint(Endpoint::closed);
        attendSoon();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("Closing the connection from {} after an unexpected error", client, cause);
        }
        channel.close();
    }

    /** Any thread may ask. */
    boolean isConnected() {
        return channel.isActive();
    }

    /** For the request that is about to start, and has left the inbox. */
    RequestCancellation presence(ApiRoute route) {
        RequestCancellation socket = new SocketCancellation(channel);
        if (!route.doesHarmLate() || !(lateBytes.startOfLastSilence() instanceof Long silentFrom)) {
            return socket;
        }
        var doubt = new ConnectionDoubt(loop, lateBytes, silentFrom, socket, () -> mayHideHangUp(route));
        mayBeRepeated = !doubt.settleIfDue();
        return doubt;
    }

    /** Runs the task when the kernel should know of a hang-up, even one that is stuck behind unread requests. A reply must be due. */
    void probeClient(Runnable task) {
        outbox.sendFirstByteAhead();
        long millis = TcpInfo.roundTripMicros(channel)
                .filter(_ -> client.equals(channel.remoteAddress()))
                .map(micros -> 2 + 2L * micros / 1000)
                .orElse(Long.MAX_VALUE);
        var _ = loop.after((int) Math.min(millis, LONGEST_ROUND_TRIP_MILLIS), task);
    }

    /** Whether we have stopped reading, so that a hang-up can be stuck behind the rest. */
    private boolean mayHideHangUp(ApiRoute route) {
        // Consumers do send large look-ups of offsets behind their commits and joins, but those fill no socket.
        return inbox.size() >= EARNEST_BYTES
                && inbox.hasBulk(route.key(), route.onDisconnect() == OnDisconnect.CANCEL_FOR_CONSUMER);
    }

    /** Whether it is reading, and has no whole request that waits to start. */
    boolean hasStartedAll() {
        return progress == Progress.NEEDS_BYTES && channel.config().isAutoRead();
    }

    /** Any thread may ask. */
    boolean servesAMember() {
        return intake.servesAMember();
    }

    long startedCount() {
        return outbox.expectedCount();
    }

    long answeredCount() {
        return outbox.answeredCount();
    }

    Share share() {
        return share;
    }

    void attendSoon() {
        if (!attentionDue) {
            attentionDue = true;
            loop.attendSoon(this);
        }
    }

    /** Sends what is ready, then starts what that made room for. */
    void attend() {
        attentionDue = false;
        outbox.flush();
        if (state == State.DISMISSED && outbox.isEmpty() && !channel.isOutputShutdown()) {
            // Closing with requests unread would reset the connection, and could cost the client its last replies.
            channel.shutdownOutput();
        }
        startRequests();
    }

    private void startRequests() {
        try {
            startUntilBlocked();
        } catch (RuntimeException e) {
            drop(e.toString());
        }
        if (state == State.OPEN || (state == State.ABANDONED && progress != Progress.NEEDS_BYTES)) {
            inbox.shrink(Math.max(0, intake.expectedBytes()));
        } else {
            intake.discardAll();
            releaseLeftovers();
        }
        // Reading on while a little is blocked saves two system calls, and notices a client that leaves.
        boolean reading = !gate.isHolding() && (progress == Progress.NEEDS_BYTES || inbox.size() < readAheadBytes());
        if (reading != channel.config().isAutoRead()) {
            channel.config().setAutoRead(reading);
        }
    }

    private int readAheadBytes() {
        boolean looksForBulk =
                progress == Progress.BLOCKED_IN_DOUBT && !share.messages().isScarce();
        return EARNEST_BYTES + (looksForBulk ? RequestBuffer.BULK_BYTES : 0);
    }

    private void startUntilBlocked() {
        long began = inbox.size() == 0 ? 0 : System.nanoTime();
        long last = began;
        while ((state == State.OPEN || state == State.ABANDONED) && (progress = startNext()) == Progress.STARTED) {
            LoopTime time = share.time();
            long now = time != null || inbox.size() > 0 ? System.nanoTime() : began;
            if (time != null) {
                time.worked(last, now);
                last = now;
            }
            if (inbox.size() > 0 && now - began > TURN_NANOS) {
                attendSoon();
                return;
            }
        }
    }

    private Progress startNext() {
        ApiRoute route = intake.frontRoute();
        if (route == null) {
            return Progress.NEEDS_BYTES;
        }
        boolean whole = inbox.missingBytes() == 0;
        if (!whole && (inbox.size() < EARNEST_BYTES || state == State.ABANDONED)) {
            return Progress.NEEDS_BYTES;
        }
        ApiChannel lane = intake.laneFor(route);
        if (state == State.ABANDONED && route.onDisconnect() != OnDisconnect.CARRY_OUT) {
            intake.skip();
            return Progress.STARTED;
        }
        if (!intake.hasReservation() && !mayBegin(lane)) {
            intake.stopWaiting();
            boolean inDoubt =
                    mayBeRepeated || (whole && route.doesHarmLate() && lateBytes.startOfLastSilence() != null);
            return inDoubt ? Progress.BLOCKED_IN_DOUBT : Progress.BLOCKED;
        }
        if (share.time() instanceof LoopTime time && whole && time.mustWait(attend)) {
            return Progress.BLOCKED;
        }
        if (!intake.tryReserve(route, whole)) {
            keepLeftoversOrDrop();
            return Progress.BLOCKED;
        }
        if (!whole) {
            if (route.key() == ApiKeys.PRODUCE) {
                allowance.chargeArrivingWrite(inbox.frameBytes());
            }
            return Progress.NEEDS_BYTES;
        }
        if (visitor.isRevoked()) {
            drop("its login has been revoked");
            return Progress.BLOCKED;
        }
        intake.start(lane, outbox);
        return Progress.STARTED;
    }

    private boolean mayBegin(ApiChannel lane) {
        if (visitor.caller() != caller && isConnected()) {
            loop.shares.leave(caller.tenant());
            caller = visitor.caller();
            share = loop.shares.join(caller.tenant());
            outbox.moveTo(share.replies());
        }
        waitingSinceSeconds = loop.seconds();
        mayBeRepeated = mayBeRepeated && outbox.busyLane() != null;
        return !held
                && !awaitsAnotherApi(lane)
                && !mayBeRepeated
                && !lane.isFull()
                && !outbox.isBacklogged()
                && !throttle(lane);
    }

    /** A long poll is cut short, so that a client which uses one connection for everything doesn't wait it out. */
    private boolean awaitsAnotherApi(ApiChannel lane) {
        ApiChannel busy = outbox.busyLane();
        if (busy == null || busy == lane) {
            return false;
        }
        busy.endpoint.hurry();
        return true;
    }

    /**
     * Returns true if the lane is paused, or the tenant is over a quota or has too many replies unread. Some clients ignore
     * the throttle time in replies, so a quota is enforced by leaving requests unread.
     */
    private boolean throttle(ApiChannel lane) {
        // Strangers have one share between them, and must not be able to stop each other's logins.
        boolean repliesPileUp = allowance.isTenants() && share.replies().isFull();
        int pauseMillis = lane.pauseMillisLeft(intake.servesAMember() ? MEMBERS_PAUSE_MILLIS : Integer.MAX_VALUE);
        int waitMillis =
                repliesPileUp ? RECHECK_REPLIES_MILLIS : Math.max(pauseMillis, lane.route.waitMillis(allowance));
        if (waitMillis > 0) {
            loop.alarms().set(throttleAlarm, Math.min(waitMillis, RECHECK_QUOTA_MILLIS));
            lane.wasLeftUnread |= waitMillis >= NOTICEABLE_WAIT_MILLIS;
            dropIfAbandoned();
        }
        return waitMillis > 0;
    }

    private void keepLeftoversOrDrop() {
        if (state == State.ABANDONED && leftoverBytes == 0 && caller.tenant() instanceof String tenant) {
            long bytes = EARNEST_BYTES + inbox.size();
            if (loop.shares.leftovers().tryKeep(tenant, bytes)) {
                leftoverBytes = bytes;
            } else {
                state = State.CLOSED;
            }
        }
    }

    private void releaseLeftovers() {
        if (leftoverBytes > 0 && caller.tenant() instanceof String tenant) {
            loop.shares.leftovers().release(tenant, leftoverBytes);
            leftoverBytes = 0;
        }
    }

    /** A debt can take any time to pay, so a client that is over its quota must stay for it. */
    private void dropIfAbandoned() {
        if (state == State.ABANDONED) {
            state = State.CLOSED;
        }
    }

    void finished(InFlightRequest exchange) {
        if (inbox.size() == 0) {
            waitingSinceSeconds = loop.seconds();
        }
        outbox.finished(exchange);
        attendSoon();
    }

    void spareOnce() {
        if (sparedUntilSeconds < 0) {
            sparedUntilSeconds = loop.seconds() + SPARED_SECONDS;
        }
    }

    boolean isSpared() {
        return loop.seconds() < sparedUntilSeconds;
    }

    boolean mayBeSentAway() {
        return loop.dismissals.mayDismiss(openedNanos, wasServed, System.nanoTime()) && !isSpared();
    }

    void hold(boolean hold) {
        held = hold;
        if (!hold) {
            attendSoon();
        }
    }

    /** Completes when the connection has closed. */
    CompletableFuture<Void> dismiss() {
        if (state == State.OPEN) {
            state = State.DISMISSED;
            intake.forEachEndpoint(Endpoint::hurry);
            loop.alarms().set(new LongPollTimers.Alarm(channel::close), FAREWELL_MILLIS);
            attendSoon();
        }
        CompletableFuture<Void> closed = new WatchedFuture<>();
        channel.closeFuture().addListener(_ -> closed.complete(null));
        return closed;
    }

    void drop(String reason) {
        LOG.debug("Closing the connection from {}: {}", client, reason);
        loop.counters.dropped.add(1);
        state = State.CLOSED;
        outbox.flush();
        channel.close();
    }

    /** Asked once a second. */
    boolean isOverdue() {
        if (visitor.mustLeave()) {
            return true;
        }
        long stall = loop.config.limits().stallTimeout().toSeconds();
        long scarceStall = Math.min(stall, SCARCE_STALL_SECONDS);
        if (outbox.secondsSlowerThan(LEAST_BYTES_PER_SECOND) > stall
                || (share.replies().isExhausted() && outbox.stalledSeconds() > scarceStall)) {
            return true;
        }
        long waited = loop.seconds() - waitingSinceSeconds;
        if (inbox.size() == 0) {
            return outbox.isEmpty()
                    && waited > loop.config.limits().idleTimeout().toSeconds()
                    && !intake.expectsSilence();
        }
        boolean inTheWay = intake.holdsMemoryThatOthersAwait();
        return progress == Progress.NEEDS_BYTES && waited > (inTheWay ? scarceStall : stall);
    }
}
