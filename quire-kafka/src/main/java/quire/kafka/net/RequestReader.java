package quire.kafka.net;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import quire.kafka.compat.ClientRole;
import quire.kafka.net.share.HugeRequests;
import quire.kafka.net.share.RequestMemory;
import quire.kafka.net.share.Share;
import quire.kafka.screen.ExcessiveRequestException;

/**
 * Takes a connection's requests out of its {@link RequestBuffer}, one at a time. The one at the front is checked against its
 * route, and has memory reserved, before the rest of it is read. Once it is whole, its {@link RequestCost} is reserved too.
 */
final class RequestReader {
    private static final RequestHeader BARE_SASL = new RequestHeader(ApiKeys.SASL_AUTHENTICATE, (short) 0, "", 0);

    /** What keeps a member in its group. */
    static final Set<ApiKeys> FROM_MEMBERS = EnumSet.of(
            ApiKeys.JOIN_GROUP,
            ApiKeys.HEARTBEAT,
            ApiKeys.CONSUMER_GROUP_HEARTBEAT,
            ApiKeys.SHARE_GROUP_HEARTBEAT,
            ApiKeys.STREAMS_GROUP_HEARTBEAT);

    private final Connection connection;
    private final RequestBuffer buffer;
    private final List<ApiChannel> lanes = new ArrayList<>(2);
    private final Runnable retry;
    private volatile boolean servesAMember;

    /** Both are for the frame at the front of the inbox. */
    private RequestMemory.@Nullable Reservation memory;

    private @Nullable RequestCost cost;

    RequestReader(Connection connection, RequestBuffer buffer) {
        this.connection = connection;
        this.buffer = buffer;
        retry = connection::attend;
    }

    /** Null until enough of the frame at the front has come. Throws if it is one that must close the connection. */
    @Nullable
    ApiRoute frontRoute() {
        int leastBytes = connection.session.sendsBareSasl() ? 0 : RequestBuffer.PREFIX_BYTES;
        if (buffer.hasLength() && buffer.frameBytes() < leastBytes) {
            throw new InvalidRequestException("a request can't be " + buffer.frameBytes() + " bytes long");
        }
        if (buffer.size() < RequestBuffer.PREFIX_BYTES) {
            return null;
        }
        ApiRoute route = findRoute();
        if (buffer.frameBytes() > route.maxFrameBytesFor(connection.session.caller())) {
            throw new InvalidRequestException(
                    "a request of " + buffer.frameBytes() + " bytes is too large for its API");
        }
        return route;
    }

    ApiChannel laneFor(ApiRoute route) {
        for (int i = 0; i < lanes.size(); i++) {
            if (lanes.get(i).route == route) {
                return lanes.get(i);
            }
        }
        if (FROM_MEMBERS.contains(route.key())) {
            servesAMember = true;
        }
        lanes.add(new ApiChannel(connection, route));
        return lanes.getLast();
    }

    /** Whether a group's member keeps its session alive over this connection. */
    boolean servesAMember() {
        return servesAMember;
    }

    boolean expectsSilence() {
        return lanes.stream().anyMatch(channel -> channel.endpoint.expectsSilence());
    }

    void forEachEndpoint(Consumer<Endpoint> action) {
        lanes.forEach(channel -> action.accept(channel.endpoint));
    }

    boolean hasReservation() {
        return memory != null && !memory.isEmpty();
    }

    /** If it fails, the connection is attended when it is worth trying again. */
    boolean tryReserve(ApiRoute route, boolean whole) {
        if (memory == null) {
            Share share = connection.share();
            memory = (RequestCost.isOnLoop(route.key()) ? share.messages() : share.questions()).reservation(retry);
        }
        if (buffer.frameBytes() > HugeRequests.ABOVE_BYTES && route.key() == ApiKeys.PRODUCE && !memory.tryTakeTurn()) {
            return false;
        }
        if (whole && cost == null) {
            cost = measure();
        }
        boolean isTenants = connection.allowance.isTenants();
        return cost == null
                ? memory.tryGrowTo(RequestCost.memoryToRead(buffer.frameBytes()))
                : memory.tryGrowTo(cost.memoryToServe(route.cost(), isTenants), cost.margin(route.cost(), isTenants));
    }

    private RequestCost measure() {
        if (connection.session.sendsBareSasl()) {
            return new RequestCost(BARE_SASL.apiKey(), buffer.frameBytes(), 0, 0);
        }
        ApiKeys key = ApiKeys.forId(buffer.apiKey());
        try {
            return RequestCost.of(key, buffer.apiVersion(), buffer.frame(), connection.allowance);
        } catch (InvalidRequestException e) {
            connection.allowance.chargeRequest(key, buffer.frameBytes(), 0);
            throw e;
        }
    }

    /** Gives up the connection's place in the line for memory, which it couldn't use. */
    void stopWaiting() {
        if (memory != null) {
            memory.stopWaiting();
        }
    }

    /** How much of the frame at the front is still to come, if memory is reserved for it; else -1. */
    int expectedBytes() {
        return hasReservation() ? buffer.missingBytes() : -1;
    }

    /** For the frame at the front. */
    RequestMemory.@Nullable Reservation memory() {
        return memory;
    }

    /** Hands the frame at the front, which must be whole, to its endpoint. Its reservation passes to the exchange. */
    void start(ApiChannel channel, ResponseQueue responses) {
        connection.session.beforeRequest();
        ByteBuffer frame = buffer.frame();
        RequestHeader header = connection.session.sendsBareSasl() ? BARE_SASL : RequestHeader.parse(frame);
        if (connection.role == ClientRole.UNKNOWN) {
            connection.role = connection.software.roleShownBy(header, frame);
        }
        if (connection.idleLimitSeconds != Integer.MAX_VALUE) {
            connection.idleLimitSeconds = Integer.MAX_VALUE;
        }
        RequestCost measured = Objects.requireNonNull(cost);
        buffer.skipFrame();
        InFlightRequest request =
                new InFlightRequest(connection, channel, header, measured, Objects.requireNonNull(memory));
        memory = null;
        cost = null;
        channel.started();
        responses.expect(request);
        connection.loop.counters.requests.add(1);
        if (header.apiKey() == ApiKeys.OFFSET_FOR_LEADER_EPOCH) {
            forEachEndpoint(Endpoint::onEpochQuestion);
        }
        try {
            serve(request, measured, frame);
        } catch (RuntimeException e) {
            if (!request.isFinished()) {
                request.finishWithoutReply();
            }
            throw e;
        }
    }

    private static void serve(InFlightRequest request, RequestCost cost, ByteBuffer body) {
        try {
            if (cost.isExcessive()) {
                throw ExcessiveRequestException.listingMoreThan(cost.maxItems());
            }
            request.channel.endpoint.serve(request, body.duplicate());
        } catch (ExcessiveRequestException e) {
            request.refuse(body, e);
        }
    }

    /** Drops the frame at the front, which must be whole. */
    void skip() {
        cancelReservation();
        buffer.skipFrame();
    }

    void discardAll() {
        cancelReservation();
        buffer.clear();
    }

    private void cancelReservation() {
        if (memory != null) {
            memory.release();
        }
        memory = null;
        cost = null;
    }

    private ApiRoute findRoute() {
        ApiRoutes routes = connection.session.routes();
        return connection.session.sendsBareSasl()
                ? routes.find(BARE_SASL.apiKey().id, BARE_SASL.apiVersion())
                : routes.find(buffer.apiKey(), buffer.apiVersion());
    }
}
