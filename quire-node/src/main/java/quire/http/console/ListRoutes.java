package quire.http.console;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import quire.http.ApiException;
import quire.http.NodeView;
import quire.http.Request;
import quire.http.Response;
import quire.http.inventory.Inventory;
import quire.http.inventory.SharedAnswer;
import quire.kafka.Caller;

/** Lists with sizes and lag, and the search by name. Calls block. */
public record ListRoutes(NodeView node, SharedAnswer<Inventory> everything) {
    private static final int MATCHES_SHOWN = 20;

    record Listing(Page<?> list, boolean complete) {}

    record Matches(List<String> tenants, List<String> topics, List<String> groups, List<String> queues) {}

    public Response topics(Request request) {
        return list(request, Inventory::topics);
    }

    public Response groups(Request request) {
        return list(request, Inventory::groups);
    }

    public Response queues(Request request) {
        return list(request, Inventory::queues);
    }

    public Response tenants(Request request) {
        return list(request, this::tenantsOf);
    }

    private <R extends Record & Inventory.Row> Response list(Request request, Function<Inventory, List<R>> rowsOf) {
        Inventory inventory = inventoryFor(request);
        String text = folded(request.text("q", ""));
        String topic = request.text("topic", "");
        List<R> rows = rowsOf.apply(inventory).stream()
                .filter(row -> folded(row.name()).contains(text)
                        && (topic.isEmpty() || row.topics().contains(topic)))
                .toList();
        return Response.json(
                new Listing(Page.of(request, rows, Comparator.comparing(row -> row.name())), inventory.complete()));
    }

    /** Names begin with their tenant, so for an operator "acme." finds that tenant with its topics and groups. */
    public Response search(Request request) {
        String text = folded(request.text("q"));
        Inventory inventory = inventoryFor(request);
        if (!inventory.hasAllNames()) {
            throw new ApiException(ApiException.UNAVAILABLE, "not every node listed its groups");
        }
        List<Inventory.TenantRow> tenants = request.pass().caller().isUnrestricted() ? tenantsOf(inventory) : List.of();
        return Response.json(new Matches(
                best(tenants, text, "."),
                best(inventory.topics(), text, ""),
                best(inventory.groups(), text, ""),
                best(inventory.queues(), text, "")));
    }

    private static List<String> best(List<? extends Inventory.Row> rows, String text, String suffix) {
        return rows.stream()
                .map(Inventory.Row::name)
                .filter(name -> folded(name + suffix).contains(text))
                .sorted(Comparator.comparingInt(
                                (String name) -> folded(name + suffix).indexOf(text))
                        .thenComparing(name -> name))
                .limit(MATCHES_SHOWN)
                .toList();
    }

    private static String folded(String text) {
        return text.toLowerCase(Locale.ROOT);
    }

    private List<Inventory.TenantRow> tenantsOf(Inventory inventory) {
        return inventory.tenants(node.broker().cluster().catalog().tenants());
    }

    /** One tenant's is cheap, so it is always fresh. */
    private Inventory inventoryFor(Request request) {
        Caller caller = request.pass().caller();
        String tenant = caller.isUnrestricted() && request.has("tenant") ? request.text("tenant") : caller.tenant();
        return tenant == null ? everything.get().join().value() : Inventory.take(node, tenant, caller);
    }
}
