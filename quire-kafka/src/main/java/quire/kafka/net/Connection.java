package quire.kafka.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.kafka.Caller;
import quire.kafka.compat.ClientRole;
import quire.kafka.compat.ClientSoftware;
import quire.kafka.net.share.LoopTime;
import quire.kafka.net.share.Share;
import quire.kafka.quota.ConnectionAllowance;
import quire.kafka.spec.OnDisconnect;
import quire.model.WatchedFuture;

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
        /** The same, and what is behind a request will decide whether it is carried out. See {@link HangUpWatch#cancellation}. */
        BLOCKED_IN_DOUBT
    }

    final Loop loop;
    final InetSocketAddress client;
    /** The client wanted another node, which the front door can't reach. */
    final boolean standsIn;

    final ClientSession session;
    final ConnectionAllowance allowance;
    final HangUpWatch hangUps;
    final Throttle throttle;
    volatile ClientSoftware software = ClientSoftware.UNGREETED;

    volatile ClientRole role = ClientRole.UNKNOWN;

    /** For as long as no other request comes. */
    volatile int idleLimitSeconds = Integer.MAX_VALUE;

    /** Whether it has written to or read from a journal. */
    boolean wasServed;

    private boolean resetsOnClose;

    private final DuplexChannel channel;
    final long openedNanos;

    final RequestBuffer buffer;
    private final RequestReader reader;
    private final ResponseQueue responses;
    private final StallWatch stalls;
    private final TinyRecordGate gate = new TinyRecordGate(this);
    private final Runnable attend = this::attend;
    /** Whose {@link #share} it is. A login changes it. */
    private Caller caller;

    private Share share;
    private State state = State.OPEN;
    private Progress progress = Progress.NEEDS_BYTES;
    private boolean attentionDue;
    /** An unfinished request has asked that no later one start. */
    private boolean held;

    /** What is charged to its tenant for the writes that it left behind. */
    private long leftoverBytes;

    /** Negative until it has carried an idempotent producer's batch to a journal. */
    private long sparedUntilSeconds = -1;

    Connection(ClientSocket socket, Loop loop, ClientSession session) {
        channel = socket.channel();
        openedNanos = loop.clock().nanos();
        this.loop = loop;
        this.session = session;
        allowance = session.allowance();
        client = socket.client();
        standsIn = socket.standsIn();
        caller = session.caller();
        share = loop.shares.join(caller.tenant());
        buffer = new RequestBuffer(loop.allocator());
        reader = new RequestReader(this, buffer);
        responses = new ResponseQueue(channel, loop, share.replies(), this::attendSoon);
        stalls = new StallWatch(loop, buffer, reader, responses);
        hangUps = new HangUpWatch(socket, loop, buffer, responses);
        throttle = new Throttle(this, buffer);
        ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
        if (tls != null) {
            channel.pipeline().addBefore(tls.name(), null, gate);
        }
        channel.config()
                .setRecvByteBufAllocator(new ReadSizes(
                        reader::expectedBytes, () -> share.messages().isScarce(), tls != null));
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
        hangUps.bytesArrived();
        stalls.arrived(bytes.readableBytes());
        throttle.bytesArrived(bytes.readableBytes());
        buffer.add(bytes);
        startRequests();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        state = state == State.OPEN ? State.ABANDONED : State.CLOSED;
        loop.remove(this);
        loop.shares.leave(caller.tenant());
        responses.clientLeft();
        session.left();
        if (stalls.hasIdledAsLongAsClientsDo()) {
            reader.forEachEndpoint(Endpoint::onClosedAsIdle);
        }
        reader.forEachEndpoint(Endpoint::closed);
        attendSoon();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("Closing the connection from {} after an unexpected error", client, cause);
        }
        channel.close();
    }

    /** The kernel does so too if the process is killed. */
    void resetOnClose() {
        if (!resetsOnClose && channel.isActive()) {
            resetsOnClose = true;
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
        }
    }

    /** Leaves the channel to another protocol, before any of its bytes have been read. */
    void retire() {
        state = State.CLOSED;
        loop.remove(this);
        loop.shares.leave(caller.tenant());
        channel.pipeline().remove(this);
        if (channel.pipeline().context(gate) != null) {
            channel.pipeline().remove(gate);
        }
    }

    /** Any thread may ask. */
    boolean isConnected() {
        return channel.isActive();
    }

    /** Whether it is reading, and has no whole request that waits to start. */
    boolean hasStartedAll() {
        return progress == Progress.NEEDS_BYTES && channel.config().isAutoRead();
    }

    /** Whether any bytes of a request that hasn't started have been read. */
    boolean hasUnstartedBytes() {
        return buffer.size() > 0;
    }

    boolean hasAnsweredAll() {
        return responses.isEmpty();
    }

    /** Any thread may ask. */
    boolean servesAMember() {
        return reader.servesAMember();
    }

    long startedCount() {
        return responses.expectedCount();
    }

    long answeredCount() {
        return responses.answeredCount();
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
        responses.flush();
        if (state == State.DISMISSED && responses.isEmpty() && !channel.isOutputShutdown()) {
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
            buffer.shrink(Math.max(0, reader.expectedBytes()));
        } else {
            reader.discardAll();
            releaseLeftovers();
        }
        // Reading on while a little is blocked saves two system calls, and notices a client that leaves.
        boolean reading = !gate.isHolding() && (progress == Progress.NEEDS_BYTES || buffer.size() < readAheadBytes());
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
        long began = buffer.size() == 0 ? 0 : loop.clock().nanos();
        long last = began;
        while ((state == State.OPEN || state == State.ABANDONED) && (progress = startNext()) == Progress.STARTED) {
            LoopTime time = share.time();
            long now = time != null || buffer.size() > 0 ? loop.clock().nanos() : began;
            if (time != null) {
                time.worked(last, now);
                last = now;
            }
            if (buffer.size() > 0 && now - began > TURN_NANOS) {
                attendSoon();
                return;
            }
        }
    }

    private Progress startNext() {
        ApiRoute route = reader.frontRoute();
        if (route == null) {
            return Progress.NEEDS_BYTES;
        }
        boolean whole = buffer.missingBytes() == 0;
        if (!whole && (buffer.size() < EARNEST_BYTES || state == State.ABANDONED)) {
            return Progress.NEEDS_BYTES;
        }
        ApiChannel channel = reader.laneFor(route);
        if (state == State.ABANDONED && !outlivesItsClient(channel)) {
            reader.skip();
            return Progress.STARTED;
        }
        if (!reader.hasReservation() && !mayBegin(channel)) {
            reader.stopWaiting();
            if (state == State.ABANDONED && channel.hasMetDebt(allowance)) {
                keepLeftoversOrDrop();
            }
            return hangUps.isInDoubt(route, whole) ? Progress.BLOCKED_IN_DOUBT : Progress.BLOCKED;
        }
        if (share.time() instanceof LoopTime time && whole && time.mustWait(attend)) {
            return Progress.BLOCKED;
        }
        if (!reader.tryReserve(route, whole)) {
            keepLeftoversOrDrop();
            return Progress.BLOCKED;
        }
        if (!whole) {
            if (route.key() == ApiKeys.PRODUCE) {
                allowance.chargeArrivingWrite(buffer.frameBytes());
            }
            return Progress.NEEDS_BYTES;
        }
        if (session.isRevoked()) {
            drop("its login has been revoked");
            return Progress.BLOCKED;
        }
        reader.start(channel, responses);
        return Progress.STARTED;
    }

    /** A client that wanted a reply sends its write again, so that one isn't kept for as long as a debt may last. */
    private boolean outlivesItsClient(ApiChannel channel) {
        return channel.route.onDisconnect() == OnDisconnect.CARRY_OUT
                && (!channel.hasMetDebt(allowance)
                        || (ProduceHead.of(buffer.frame()) instanceof ProduceHead write && !write.wantsReply()));
    }

    private boolean mayBegin(ApiChannel channel) {
        if (session.caller() != caller && isConnected()) {
            loop.shares.leave(caller.tenant());
            caller = session.caller();
            share = loop.shares.join(caller.tenant());
            responses.moveTo(share.replies());
        }
        stalls.restart();
        boolean mayBeRepeated = hangUps.mayRepeatLastRequest();
        return !held
                && !awaitsAnotherApi(channel)
                && !mayBeRepeated
                && !channel.isFull()
                && !responses.isBacklogged()
                && !throttle.holds(channel);
    }

    /** A long poll is cut short, so that a client which uses one connection for everything doesn't wait it out. */
    private boolean awaitsAnotherApi(ApiChannel channel) {
        ApiChannel busy = responses.busyLane();
        if (busy == null || busy == channel) {
            return false;
        }
        busy.endpoint.hurry();
        return true;
    }

    private void keepLeftoversOrDrop() {
        if (state == State.ABANDONED && leftoverBytes == 0 && caller.tenant() instanceof String tenant) {
            long bytes = EARNEST_BYTES + buffer.size();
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

    void finished(InFlightRequest request) {
        if (buffer.size() == 0) {
            stalls.restart();
        }
        responses.finished(request);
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
        return loop.disconnects.mayDismiss(openedNanos, wasServed, loop.clock().nanos()) && !isSpared();
    }

    void hold(boolean hold) {
        held = hold;
        if (!hold) {
            attendSoon();
        }
    }

    /** If its client has already left, the requests that are being held back would otherwise wait for ever. */
    void dismissForGood() {
        if (state == State.ABANDONED && held) {
            state = State.CLOSED;
            attendSoon();
        }
        var _ = dismiss();
    }

    /** Completes when the connection has closed. */
    CompletableFuture<Void> dismiss() {
        if (state == State.OPEN) {
            state = State.DISMISSED;
            reader.forEachEndpoint(Endpoint::hurry);
            loop.timers().set(new LongPollTimers.Alarm(channel::close), FAREWELL_MILLIS);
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
        responses.flush();
        channel.close();
    }

    /** Asked once a second. */
    boolean isOverdue() {
        return session.mustLeave(hasAnsweredAll())
                || stalls.isOverdue(progress == Progress.NEEDS_BYTES, share, idleLimitSeconds);
    }
}
