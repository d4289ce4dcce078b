package quire.http.report;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import quire.broker.BrokerStatus;
import quire.broker.BrokerStatus.PartitionLoad;
import quire.broker.BrokerStatus.TenantLoad;
import quire.broker.BusiestTenants;
import quire.kafka.quota.TenantActivity;

/**
 * Who has been busiest in the last few seconds, on one node or in the cluster. Each list is short, and has the busiest first.
 *
 * @param writers in bytes, like the {@code readers}
 * @param throttled in milliseconds for which their requests had to wait for a quota
 */
public record Busiest(
        List<Rate> writers,
        List<Rate> readers,
        List<Rate> requesters,
        List<Rate> throttled,
        List<PartitionLoad> partitions) {
    public record Rate(String tenant, long perSecond) {}

    static Busiest onNode(BrokerStatus engine, TenantActivity activity) {
        return new Busiest(
                ratesOf(engine.busiestTenants()),
                ratesOf(activity.readBytes.rates()),
                ratesOf(activity.requests.rates()),
                ratesOf(activity.throttledMillis.rates()),
                engine.traffic() instanceof BrokerStatus.Traffic traffic ? traffic.busiestPartitions() : List.of());
    }

    /** Release 0.3.0 ranks only writers. */
    static Busiest onOlderNode(BrokerStatus engine) {
        return new Busiest(ratesOf(engine.busiestTenants()), List.of(), List.of(), List.of(), List.of());
    }

    private static List<Rate> ratesOf(List<TenantLoad> loads) {
        return loads.stream()
                .map(load -> new Rate(load.tenant(), load.bytesPerSecond()))
                .toList();
    }

    /** A tenant's rate leaves out the nodes where it isn't among the busiest. Its waits are those of the node where it waits most. */
    static Busiest across(List<Busiest> nodes) {
        return new Busiest(
                merged(nodes, Busiest::writers, Long::sum),
                merged(nodes, Busiest::readers, Long::sum),
                merged(nodes, Busiest::requesters, Long::sum),
                merged(nodes, Busiest::throttled, Math::max),
                nodes.stream()
                        .flatMap(node -> node.partitions.stream())
                        // Both of its leaders may name one that has just moved.
                        .collect(Collectors.toMap(
                                load -> Map.entry(load.topic(), load.partition()),
                                load -> load,
                                BinaryOperator.maxBy(Comparator.comparingLong(PartitionLoad::costPerSecond))))
                        .values()
                        .stream()
                        .sorted(Comparator.comparingLong(PartitionLoad::costPerSecond)
                                .reversed())
                        .limit(BusiestTenants.KEPT)
                        .toList());
    }

    private static List<Rate> merged(
            List<Busiest> nodes, Function<Busiest, List<Rate>> rates, BinaryOperator<Long> combine) {
        return nodes.stream()
                .flatMap(node -> rates.apply(node).stream())
                .collect(Collectors.toMap(Rate::tenant, Rate::perSecond, combine))
                .entrySet()
                .stream()
                .map(each -> new Rate(each.getKey(), each.getValue()))
                .sorted(Comparator.comparingLong(Rate::perSecond).reversed().thenComparing(Rate::tenant))
                .limit(BusiestTenants.KEPT)
                .toList();
    }
}
