package quire.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quire.bench.wire.Cluster;

/**
 * Deals out tenants, partitions and traffic. It is a pure function of the workload, so shards agree without talking.
 *
 * <p>Partitions are numbered across topics. Hot tenants come first, and tenants on the stock client last.
 */
public final class Layout {
    private static final int DEFAULT_PARTITIONS_PER_TENANT = 5;

    /** A few tenants among 30,000 would see almost no messages, so they get this part of the quiet ones. */
    private static final double STOCK_PART_OF_QUIET = 0.02;

    /** A producer and a consumer, each with a connection to every node that leads one of these partitions. */
    record ClientPlan(Kind kind, List<Integer> partitions) {}

    private final Workload workload;
    private final int perTenant;
    private final int tenants;
    private final int hotTenants;
    private final int hotEnd;
    private final int stockStart;
    private final double zipfSum;

    public Layout(Workload workload) {
        this.workload = workload;
        perTenant = workload.tenants == 0
                ? DEFAULT_PARTITIONS_PER_TENANT
                : Math.ceilDiv(workload.partitions, workload.tenants);
        tenants = Math.ceilDiv(workload.partitions, perTenant);
        hotTenants = Math.min(Math.ceilDiv(workload.hotPartitions, perTenant), tenants / 2);
        hotEnd = workload.evenBatch > 0 ? 0 : hotTenants * perTenant;
        int stockTenants = Math.min(workload.stockTenants, (tenants - hotTenants) / 2);
        stockStart = Math.min(workload.partitions, (tenants - stockTenants) * perTenant);
        zipfSum = IntStream.rangeClosed(1, hotEnd)
                .mapToDouble(rank -> Math.pow(rank, -workload.zipf))
                .sum();
    }

    public int tenants() {
        return tenants;
    }

    public int hotTenants() {
        return hotTenants;
    }

    public int tenantOf(int partition) {
        return partition / perTenant;
    }

    public int indexInTopic(int partition) {
        return partition % perTenant;
    }

    /** The opposite of {@link #tenantOf} and {@link #indexInTopic}. */
    public int partition(int tenant, int index) {
        return tenant * perTenant + index;
    }

    public String tenantName(int tenant) {
        return (tenant < hotTenants ? "hot" : "quiet") + tenant;
    }

    public Cluster.Topic topic(int tenant) {
        return new Cluster.Topic(
                tenantName(tenant) + "." + workload.topic,
                Math.min(perTenant, workload.partitions - tenant * perTenant),
                tenant < hotTenants ? workload.hotRetention : workload.quietRetention);
    }

    /** The topics that this shard writes to. */
    public List<Cluster.Topic> topics() {
        return clients().stream()
                .flatMap(client -> client.partitions.stream())
                .map(this::tenantOf)
                .distinct()
                .sorted()
                .map(this::topic)
                .toList();
    }

    /** The fraction of all shards' messages that go to this partition. */
    double share(int partition) {
        if (workload.evenBatch > 0) {
            return 1.0 / workload.partitions;
        }
        if (partition < hotEnd) {
            return (1 - workload.quietShare) * Math.pow(partition + 1, -workload.zipf) / zipfSum;
        }
        double quiet = hotEnd == 0 ? 1 : workload.quietShare;
        double stock = stockStart < workload.partitions ? quiet * STOCK_PART_OF_QUIET : 0;
        return partition < stockStart
                ? (quiet - stock) / (stockStart - hotEnd)
                : stock / (workload.partitions - stockStart);
    }

    double share(ClientPlan client) {
        return client.partitions.stream().mapToDouble(this::share).sum();
    }

    /** This shard's clients. Hot and quiet tenants never share one. */
    List<ClientPlan> clients() {
        List<ClientPlan> clients = new ArrayList<>();
        List<Integer> hot = balance(IntStream.range(0, hotEnd).boxed().toList(), workload.shardCount(), this::share)
                .get(workload.shardIndex());
        balance(hot, workload.hotClients, this::share)
                .forEach(partitions -> clients.add(new ClientPlan(Kind.HOT, partitions)));

        int quietClients = workload.connections / 2 - (hotEnd == 0 ? 0 : workload.hotClients);
        Map<Integer, List<Integer>> quiet = new TreeMap<>();
        Map<Integer, List<Integer>> stock = new TreeMap<>();
        for (int partition = hotEnd; partition < workload.partitions; partition++) {
            int tenant = tenantOf(partition);
            if (tenant % workload.shardCount() != workload.shardIndex()) {
                continue;
            }
            int client = partition < stockStart ? tenant / workload.shardCount() % quietClients : tenant;
            (partition < stockStart ? quiet : stock)
                    .computeIfAbsent(client, _ -> new ArrayList<>())
                    .add(partition);
        }
        quiet.values().forEach(partitions -> clients.add(new ClientPlan(Kind.QUIET, partitions)));
        stock.values().forEach(partitions -> clients.add(new ClientPlan(Kind.STOCK, partitions)));
        clients.removeIf(client -> client.partitions.isEmpty());
        return clients;
    }

    /** Puts each item, in the order given, into the lightest bin. */
    static <T> List<List<T>> balance(List<T> items, int binCount, ToDoubleFunction<T> weight) {
        List<List<T>> bins =
                Stream.<List<T>>generate(ArrayList::new).limit(binCount).toList();
        double[] loads = new double[binCount];
        for (T item : items) {
            int lightest = 0;
            for (int bin = 1; bin < binCount; bin++) {
                lightest = loads[bin] < loads[lightest] ? bin : lightest;
            }
            bins.get(lightest).add(item);
            loads[lightest] += weight.applyAsDouble(item);
        }
        return bins;
    }
}
