package quire.kafka.net;

import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import quire.broker.ClusterView;
import quire.broker.ServingState;

/**
 * Sends away a client that keeps asking an adrift node who leads a partition or coordinates a group.
 *
 * <p>Stock clients ask whichever node they are connected to, so only a close sends them to a better informed one. But
 * a close also makes them ask again, and when the controller is down every node is adrift. So we close only on a
 * client whose repeated questions show that our answers aren't working.
 */
public final class StaleMetadataDisconnector implements Endpoint {
    private static final int ASKS_BEFORE_NUDGE = 3;
    private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ClusterView broker;
    private final Endpoint endpoint;
    private int asksWhileAdrift;
    private long lastAskNanos;

    private StaleMetadataDisconnector(ClusterView broker, Endpoint endpoint) {
        this.broker = broker;
        this.endpoint = endpoint;
    }

    /** Gives any other API's route back as it is. */
    public static ApiRoute addTo(ApiRoute route, ClusterView broker) {
        if (route.key() != ApiKeys.METADATA && route.key() != ApiKeys.FIND_COORDINATOR) {
            return route;
        }
        return route.withEndpoints((loop, caller) ->
                new StaleMetadataDisconnector(broker, route.endpoints().apply(loop, caller)));
    }

    @Override
    public void serve(InFlightRequest request, ByteBuffer body) {
        endpoint.serve(request, body);
        if (broker.servingState() != ServingState.CONTROLLER_UNREACHABLE) {
            asksWhileAdrift = 0;
            return;
        }
        long now = request.loop().clock().nanos();
        asksWhileAdrift = now - lastAskNanos < REPEAT_NANOS ? asksWhileAdrift + 1 : 1;
        lastAskNanos = now;
        if (asksWhileAdrift >= ASKS_BEFORE_NUDGE) {
            request.sendClientAway();
        }
    }
}
