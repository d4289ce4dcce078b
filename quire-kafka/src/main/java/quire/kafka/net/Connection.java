package quire.kafka.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.kafka.quota.ConnectionAllowance;

/** One client. Starts its requests in order, without waiting for their answers, and stops reading when it can't. */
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

    /** A quota may be raised while its debt is being paid. */
    private static final int RECHECK_QUOTA_MILLIS = 1000;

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
        BLOCKED
    }

    final Loop loop;
    final InetSocketAddress client;
    final Visitor visitor;
    final ConnectionAllowance allowance;
    private final SocketChannel channel;

    private final Inbox inbox;
    private final Outbox outbox;
    private final List<Lane> lanes = new ArrayList<>(2);
    private final Alarms.Alarm throttleAlarm = new Alarms.Alarm(this::attendSoon);
    private State state = State.OPEN;
    private Progress progress = Progress.NEEDS_BYTES;
    private boolean attentionDue;
    private boolean held;

    /** Charged for the frame at the front of the inbox, or 0. */
    private int reservedBytes;
    /** When we began to wait for the client to send its next request, or the rest of it. */
    private long waitingSinceSeconds;

    Connection(SocketChannel channel, Loop loop, Visitor visitor) {
        this.channel = channel;
        this.loop = loop;
        this.visitor = visitor;
        allowance = visitor.allowance();
        client = channel.remoteAddress();
        inbox = new Inbox(loop.allocator());
        outbox = new Outbox(channel, loop, this::attendSoon);
        waitingSinceSeconds = loop.seconds();
        channel.config()
                .setRecvByteBufAllocator(new ReadSizes(
                        this::expectedBytes, loop.messages, channel.pipeline().get(SslHandler.class) != null));
        loop.add(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        loop.counters.bytesIn.add(bytes.readableBytes());
        if (state != State.OPEN) {
            bytes.release();
            return;
        }
        if (inbox.size() == 0) {
            waitingSinceSeconds = loop.seconds();
        }
        inbox.add(bytes);
        startRequests();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        state = state == State.OPEN ? State.ABANDONED : State.CLOSED;
        loop.remove(this);
        visitor.left();
        lanes.forEach(lane -> lane.endpoint.closed());
        attendSoon();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("Closing the connection from {} after an unexpected error", client, cause);
        }
        channel.close();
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
        Exchange blocker = outbox.blocker();
        if (blocker != null) {
            blocker.lane.endpoint.hurry();
        }
        if (state == State.DISMISSED && outbox.isEmpty() && !channel.isOutputShutdown()) {
            // Closing with requests unread would reset the connection, and could cost the client its last replies.
            channel.shutdownOutput();
        }
        startRequests();
    }

    private void startRequests() {
        try {
            long began = inbox.size() == 0 ? 0 : System.nanoTime();
            while ((state == State.OPEN || state == State.ABANDONED) && (progress = startNext()) == Progress.STARTED) {
                if (inbox.size() > 0 && System.nanoTime() - began > TURN_NANOS) {
                    attendSoon();
                    break;
                }
            }
        } catch (RuntimeException e) {
            drop(e.toString());
        }
        if (state == State.OPEN || (state == State.ABANDONED && progress != Progress.NEEDS_BYTES)) {
            inbox.shrink(reservedBytes > 0 ? inbox.missingBytes() : 0);
        } else {
            discardInput();
        }
        // Reading on while a little is blocked saves two system calls, and notices a client that leaves.
        boolean reading = progress == Progress.NEEDS_BYTES || inbox.size() < EARNEST_BYTES;
        if (reading != channel.config().isAutoRead()) {
            channel.config().setAutoRead(reading);
        }
    }

    private Progress startNext() {
        if (inbox.hasLength() && inbox.frameBytes() < Inbox.PREFIX_BYTES) {
            throw new InvalidRequestException("a request can't be " + inbox.frameBytes() + " bytes long");
        }
        if (inbox.size() < Inbox.PREFIX_BYTES) {
            return Progress.NEEDS_BYTES;
        }
        Route route = visitor.routes().find(inbox.apiKey(), inbox.apiVersion());
        if (inbox.frameBytes() > route.maxFrameBytes()) {
            throw new InvalidRequestException("a request of " + inbox.frameBytes() + " bytes is too large for its API");
        }
        boolean whole = inbox.missingBytes() == 0;
        if (!whole && (inbox.size() < EARNEST_BYTES || state == State.ABANDONED)) {
            return Progress.NEEDS_BYTES;
        }
        if (state == State.ABANDONED && route.key() != ApiKeys.PRODUCE) {
            cancelReservation();
            laneFor(route).stopWaiting();
            inbox.skipFrame();
            return Progress.STARTED;
        }
        Lane lane = laneFor(route);
        if (reservedBytes == 0 && !reserve(lane)) {
            return Progress.BLOCKED;
        }
        if (!whole) {
            return Progress.NEEDS_BYTES;
        }
        start(lane);
        return Progress.STARTED;
    }

    private boolean reserve(Lane lane) {
        if (held || lane.isFull() || outbox.isBacklogged() || isThrottled(lane)) {
            lane.stopWaiting();
            return false;
        }
        reservedBytes = lane.reserve(inbox.frameBytes());
        waitingSinceSeconds = loop.seconds();
        return reservedBytes > 0;
    }

    /** Some clients ignore the throttle time in replies, so a quota is enforced by leaving requests unread. */
    private boolean isThrottled(Lane lane) {
        int waitMillis = allowance.waitMillis(lane.route.key());
        if (waitMillis > 0 && state == State.ABANDONED) {
            // Nothing else would bound what departed clients leave waiting.
            state = State.CLOSED;
        } else if (waitMillis > 0) {
            loop.alarms().set(throttleAlarm, Math.min(waitMillis, RECHECK_QUOTA_MILLIS));
        }
        return waitMillis > 0;
    }

    private void start(Lane lane) {
        ByteBuffer frame = inbox.frame();
        Exchange exchange = new Exchange(this, lane, RequestHeader.parse(frame), reservedBytes);
        inbox.skipFrame();
        reservedBytes = 0;
        lane.started();
        outbox.expect(exchange);
        loop.counters.requests.add(1);
        allowance.chargeRequest();
        try {
            lane.endpoint.serve(exchange, frame);
        } catch (RuntimeException e) {
            if (!exchange.isFinished()) {
                exchange.finishWithoutReply();
            }
            throw e;
        }
    }

    private Lane laneFor(Route route) {
        for (int i = 0; i < lanes.size(); i++) {
            if (lanes.get(i).route == route) {
                return lanes.get(i);
            }
        }
        lanes.add(new Lane(this, route));
        return lanes.getLast();
    }

    void finished(Exchange exchange) {
        if (inbox.size() == 0) {
            waitingSinceSeconds = loop.seconds();
        }
        outbox.finished(exchange);
        attendSoon();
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
            lanes.forEach(lane -> lane.endpoint.hurry());
            loop.alarms().set(new Alarms.Alarm(channel::close), FAREWELL_MILLIS);
            attendSoon();
        }
        CompletableFuture<Void> closed = new CompletableFuture<>();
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

    boolean isOverdue() {
        if (visitor.mustLeave()) {
            return true;
        }
        long stall = loop.config.limits().stallTimeout().toSeconds();
        long scarceStall = Math.min(stall, SCARCE_STALL_SECONDS);
        if (outbox.stalledSeconds() > (loop.replies().isExhausted() ? scarceStall : stall)) {
            return true;
        }
        long waited = loop.seconds() - waitingSinceSeconds;
        if (inbox.size() == 0) {
            return outbox.isEmpty()
                    && waited > loop.config.limits().idleTimeout().toSeconds();
        }
        boolean inTheWay = reservedBytes > 0 && frontLane().keepsOthersWaiting();
        return progress == Progress.NEEDS_BYTES && waited > (inTheWay ? scarceStall : stall);
    }

    private void discardInput() {
        cancelReservation();
        inbox.clear();
        lanes.forEach(Lane::stopWaiting);
    }

    private void cancelReservation() {
        if (reservedBytes > 0) {
            frontLane().release(reservedBytes);
            reservedBytes = 0;
        }
    }

    private Lane frontLane() {
        return laneFor(visitor.routes().find(inbox.apiKey(), inbox.apiVersion()));
    }

    /** How much of the frame at the front is still to come, if memory is set aside for it; else -1. */
    private int expectedBytes() {
        return reservedBytes > 0 ? inbox.missingBytes() : -1;
    }
}
