package quire.broker.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import quire.model.FairQueue;
import quire.model.Outcome;
import quire.model.WatchedFuture;
import quire.model.entry.Payload;
import quire.model.metadata.Catalog;
import quire.model.metadata.Route;
import quire.spi.ReplicaView;

/**
 * The control entries that tenants' requests cause in one leader's log. They have a window apart from that of the batches, so that
 * a tenant's acknowledgements never wait behind its own backlog of writes.
 */
public final class TenantEntries {
    /** What a request costs besides its bytes. */
    private static final int REQUEST_COST = 256;

    static final int TENANT_WINDOW_BYTES = 128 << 10;
    static final int WINDOW_BYTES = 512 << 10;

    /** Appends the entries, and tells how the last of them ended. */
    interface Log {
        void append(List<Payload> entries, Consumer<Outcome> done);
    }

    private record Request(
            String tenant, Route route, Supplier<List<Payload>> entries, CompletableFuture<Outcome> result) {}

    private final Function<Route, Outcome> checkRoute;
    private final FairQueue<Request> waiting = new FairQueue<>();
    private final Map<String, Integer> costByTenant = new HashMap<>();
    private long totalCost;

    TenantEntries(Function<Route, Outcome> checkRoute) {
        this.checkRoute = checkRoute;
    }

    public TenantEntries(Catalog catalog, ReplicaView replica) {
        this(route -> {
            if (catalog.topicOfPartition(route.partitionId()) == null) {
                return Outcome.DELETED;
            }
            return catalog.routes().latest(route).equals(route)
                            && replica.state().isOpen(route)
                    ? Outcome.OK
                    : Outcome.NOT_LEADER;
        });
    }

    CompletableFuture<Outcome> add(String tenant, Route route, Supplier<List<Payload>> entries) {
        var request = new Request(tenant, route, entries, new WatchedFuture<>());
        waiting.add(tenant, request, REQUEST_COST);
        return request.result();
    }

    void admit(Log log) {
        while (!waiting.isEmpty() && waiting.poll(this::hasRoomFor) instanceof Request request) {
            Outcome route = checkRoute.apply(request.route());
            if (route == Outcome.OK) {
                append(request, log);
            } else {
                request.result().complete(route);
            }
        }
    }

    /** A tenant with nothing in the window always has room. */
    private boolean hasRoomFor(String tenant) {
        Integer cost = costByTenant.get(tenant);
        return cost == null || (cost < TENANT_WINDOW_BYTES && totalCost < WINDOW_BYTES);
    }

    private void append(Request request, Log log) {
        List<Payload> entries = request.entries().get();
        int cost = costOf(entries);
        costByTenant.merge(request.tenant(), cost, Integer::sum);
        totalCost += cost;
        log.append(entries, outcome -> {
            costByTenant.computeIfPresent(request.tenant(), (_, held) -> held == cost ? null : held - cost);
            totalCost -= cost;
            request.result().complete(outcome);
        });
    }

    private static int costOf(List<Payload> entries) {
        int cost = REQUEST_COST;
        for (Payload entry : entries) {
            cost += entry.sizeBytes();
        }
        return cost;
    }

    void refuseWaiting(Outcome outcome) {
        if (!waiting.isEmpty()) {
            waiting.removeIf(_ -> true).forEach(request -> request.result().complete(outcome));
        }
    }
}
