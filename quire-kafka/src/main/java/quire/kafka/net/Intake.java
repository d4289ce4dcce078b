package quire.kafka.net;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/**
 * Takes a connection's requests out of its {@link Inbox}, one at a time. The one at the front is checked against its
 * route, and has memory reserved in its {@link Lane}, before the rest of it is read.
 */
final class Intake {
    private static final RequestHeader BARE_SASL = new RequestHeader(ApiKeys.SASL_AUTHENTICATE, (short) 0, "", 0);

    private final Connection connection;
    private final Inbox inbox;
    private final List<Lane> lanes = new ArrayList<>(2);
    /** Charged for the frame at the front of the inbox, or 0. */
    private int reservedBytes;

    Intake(Connection connection, Inbox inbox) {
        this.connection = connection;
        this.inbox = inbox;
    }

    /** Null until enough of the frame at the front has come. Throws if it is one that must close the connection. */
    @Nullable
    Route frontRoute() {
        int leastBytes = connection.visitor.sendsBareSasl() ? 0 : Inbox.PREFIX_BYTES;
        if (inbox.hasLength() && inbox.frameBytes() < leastBytes) {
            throw new InvalidRequestException("a request can't be " + inbox.frameBytes() + " bytes long");
        }
        if (inbox.size() < Inbox.PREFIX_BYTES) {
            return null;
        }
        Route route = findRoute();
        if (inbox.frameBytes() > route.maxFrameBytes()) {
            throw new InvalidRequestException("a request of " + inbox.frameBytes() + " bytes is too large for its API");
        }
        return route;
    }

    Lane laneFor(Route route) {
        for (int i = 0; i < lanes.size(); i++) {
            if (lanes.get(i).route == route) {
                return lanes.get(i);
            }
        }
        lanes.add(new Lane(connection, route));
        return lanes.getLast();
    }

    void forEachEndpoint(Consumer<Endpoint> action) {
        lanes.forEach(lane -> action.accept(lane.endpoint));
    }

    boolean hasReservation() {
        return reservedBytes > 0;
    }

    /** If it fails, the connection is attended when it is worth trying again. */
    boolean tryReserve(Lane lane) {
        reservedBytes = lane.reserve(inbox.frameBytes());
        return hasReservation();
    }

    /** How much of the frame at the front is still to come, if memory is reserved for it; else -1. */
    int expectedBytes() {
        return hasReservation() ? inbox.missingBytes() : -1;
    }

    boolean holdsMemoryThatOthersAwait() {
        return hasReservation() && laneFor(findRoute()).keepsOthersWaiting();
    }

    /** Hands the frame at the front, which must be whole, to its endpoint. Its reservation passes to the exchange. */
    void start(Lane lane, Outbox outbox) {
        connection.visitor.beforeRequest();
        ByteBuffer frame = inbox.frame();
        RequestHeader header = connection.visitor.sendsBareSasl() ? BARE_SASL : RequestHeader.parse(frame);
        Exchange exchange = new Exchange(connection, lane, header, reservedBytes);
        inbox.skipFrame();
        reservedBytes = 0;
        lane.started();
        outbox.expect(exchange);
        connection.loop.counters.requests.add(1);
        connection.allowance.chargeRequest();
        try {
            lane.endpoint.serve(exchange, frame);
        } catch (RuntimeException e) {
            if (!exchange.isFinished()) {
                exchange.finishWithoutReply();
            }
            throw e;
        }
    }

    /** Drops the frame at the front, which must be whole. */
    void skip(Lane lane) {
        cancelReservation();
        lane.stopWaiting();
        inbox.skipFrame();
    }

    void discardAll() {
        cancelReservation();
        inbox.clear();
        lanes.forEach(Lane::stopWaiting);
    }

    private void cancelReservation() {
        if (hasReservation()) {
            laneFor(findRoute()).release(reservedBytes);
            reservedBytes = 0;
        }
    }

    private Route findRoute() {
        Routes routes = connection.visitor.routes();
        return connection.visitor.sendsBareSasl()
                ? routes.find(BARE_SASL.apiKey().id, BARE_SASL.apiVersion())
                : routes.find(inbox.apiKey(), inbox.apiVersion());
    }
}
