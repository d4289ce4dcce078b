package quire.http.report;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quire.broker.RecalledCatalog;
import quire.http.ApiException;
import quire.http.NodeView;
import quire.model.metadata.Address;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Lineage;
import quire.model.metadata.MetadataPosition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;
import quire.model.metadata.Tenant;

/**
 * The topics and tenants that one node or controller knows, unconfirmed: {@code /api/node/catalog} and {@code
 * /api/controller/catalog}.
 *
 * @param nodes their addresses, and from a controller also those of all who have called it
 * @param journals how many there are; 0 from a node that has only the catalog on its disk
 * @param unused the topic numbers that have never been given out, as far as a controller knows
 * @param forks from a halted controller: the journals in which an accepted loss would keep only some nodes' logs, and those nodes
 * @param tenantIds tell a tenant from others that have had its name; an older node leaves them out
 */
public record CatalogReport(
        MetadataPosition bookmark,
        Map<Integer, String> nodes,
        int journals,
        List<Topic> topics,
        List<String> tenants,
        List<Lineage.Skip> unused,
        Map<Integer, List<Integer>> forks,
        Map<String, Long> tenantIds) {
    public CatalogReport {
        tenantIds = Objects.requireNonNullElse(tenantIds, Map.of());
        topics = List.copyOf(topics);
    }

    public CatalogReport(
            MetadataPosition bookmark,
            Map<Integer, String> nodes,
            int journals,
            List<Topic> topics,
            List<String> tenants,
            List<Lineage.Skip> unused) {
        this(bookmark, nodes, journals, topics, tenants, unused, Map.of(), Map.of());
    }

    public CatalogReport withForks(Map<Integer, List<Integer>> found) {
        return new CatalogReport(bookmark, nodes, journals, topics, tenants, unused, found, tenantIds);
    }

    private CatalogReport withCallers(Map<Integer, Address> callers) {
        Map<Integer, String> all = new HashMap<>(nodes);
        callers.forEach((id, address) -> all.put(id, address.toString()));
        return new CatalogReport(bookmark, all, journals, topics, tenants, unused, forks, tenantIds);
    }

    /** @param journal where it is written */
    public record Partition(long id, int journal) {}

    public record Topic(String name, List<Partition> partitions) {}

    public static CatalogReport ofNode(NodeView node) {
        RecalledCatalog recalled = node.recalledCatalog();
        return of(recalled.position(), recalled.rows(), node.broker().cluster(), List.of());
    }

    public static CatalogReport ofController(NodeView node) {
        ClusterState state;
        try {
            state = node.controllerState()
                    .orElseThrow(() -> new ApiException(ApiException.NOT_FOUND, "this node is no controller"));
        } catch (IOException e) {
            throw new ApiException(ApiException.UNAVAILABLE, "the controller's log can't be read: " + e.getMessage());
        }
        var rows = new CatalogImage.Rows(
                List.copyOf(state.catalog().topics()),
                List.copyOf(state.catalog().tenants().rows()),
                List.of(),
                List.of());
        var future = new Lineage.Skip(state.catalog().nextTopicNumber(), Long.MAX_VALUE);
        return of(
                        state.position(),
                        rows,
                        state,
                        Stream.concat(state.lineage().skipped().stream(), Stream.of(future))
                                .toList())
                .withForks(node.forkedJournals())
                .withCallers(node.callersOfAHaltedController());
    }

    private static CatalogReport of(
            MetadataPosition bookmark, CatalogImage.Rows rows, ClusterState state, List<Lineage.Skip> unused) {
        List<Topic> topics = rows.topics().stream()
                .map(topic -> new Topic(
                        topic.name(),
                        IntStream.range(0, topic.partitionCount())
                                .mapToObj(index -> partition(state.catalog().routeOf(topic, index)))
                                .toList()))
                .toList();
        List<Tenant> tenants = rows.tenants().stream()
                .filter(row -> !row.deleted() && !row.name().equals(Tenant.DEFAULTS))
                .toList();
        Map<Integer, String> nodes = state.topology().nodes().values().stream()
                .collect(Collectors.toMap(NodeInfo::id, node -> node.address().toString()));
        return new CatalogReport(
                bookmark,
                nodes,
                state.topology().journals().size(),
                topics,
                tenants.stream().map(Tenant::name).toList(),
                unused,
                Map.of(),
                tenants.stream()
                        .collect(Collectors.toMap(Tenant::name, row -> row.id().value())));
    }

    private static Partition partition(Route route) {
        return new Partition(route.partitionId(), route.journal());
    }
}
