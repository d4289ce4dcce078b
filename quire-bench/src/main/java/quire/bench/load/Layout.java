package quire.bench.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.bench.wire.Cluster;

/**
 * Deals out tenants, partitions and traffic. It is a pure function of the workload, so shards agree without talking.
 *
 * <p>Partitions are numbered across topics. Hot tenants come first, and tenants on the stock client last. If
 * the hot set moves, every tenant is laid out as a quiet one, and a {@link HotRotation} says when it isn't.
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
    private final @Nullable HotRotation rotation;

    /** @param duration how long a rate is measured, which decides how many turns a moving hot set takes */
    public Layout(Workload workload, Duration duration) {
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
        rotation = workload.hotPeriod == null ? null : rotation(workload.hotPeriod, duration);
    }

    private HotRotation rotation(Duration period, Duration duration) {
        Workload.require(hotTenants > 0, "--hot-period needs at least one hot tenant");
        Workload.require(
                workload.hotCrowd == 0 || workload.hotCrowd > hotTenants,
                "--hot-crowd must be more than the " + hotTenants + " tenants that are hot at once");
        int candidates = stockStart / perTenant;
        long crowd = workload.hotCrowd > 0
                ? workload.hotCrowd
                : hotTenants * Math.ceilDiv(duration.toNanos(), period.toNanos());
        Workload.require(
                crowd <= candidates,
                "the hot set needs %d tenants to take its turns, but only %d can; add --partitions, or give a smaller --hot-crowd"
                        .formatted(crowd, candidates));
        return new HotRotation(candidates, (int) crowd, hotTenants, period, workload.seed);
    }

    /** Null unless the hot set moves. */
    @Nullable
    HotRotation rotation() {
        return rotation;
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
        return (rotation != null ? "tenant" : tenant < hotTenants ? "hot" : "quiet") + tenant;
    }

    public Cluster.Topic topic(int tenant) {
        return new Cluster.Topic(
                tenantName(tenant) + "." + workload.topic,
                Math.min(perTenant, workload.partitions - tenant * perTenant),
                rotation == null && tenant < hotTenants ? workload.hotRetention : workload.quietRetention);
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

    /** The fraction of all shards' messages that go to this partition; if the hot set moves, while it is quiet. */
    double share(int partition) {
        if (workload.evenBatch > 0) {
            return 1.0 / workload.partitions;
        }
        if (rotation == null && partition < hotEnd) {
            return hotShare(partition);
        }
        double quiet = hotEnd == 0 ? 1 : workload.quietShare;
        double stock = stockStart < workload.partitions ? quiet * STOCK_PART_OF_QUIET : 0;
        return partition < stockStart
                ? (quiet - stock) / (stockStart - hotEnd)
                : stock / (workload.partitions - stockStart);
    }

    /** The same for a hot partition. The hottest has rank 0. */
    double hotShare(int rank) {
        return (1 - workload.quietShare) * Math.pow(rank + 1, -workload.zipf) / zipfSum;
    }

    double share(ClientPlan client) {
        return client.partitions.stream().mapToDouble(this::share).sum();
    }

    /** This shard's clients. Hot and quiet tenants never share one. */
    List<ClientPlan> clients() {
        List<ClientPlan> clients = new ArrayList<>(rotation == null ? hotClients() : crowdClients(rotation));

        int quietClients =
                workload.ownConnections ? tenants : workload.connections / 2 - (hotEnd == 0 ? 0 : workload.hotClients);
        Map<Integer, List<Integer>> quiet = new TreeMap<>();
        Map<Integer, List<Integer>> stock = new TreeMap<>();
        for (int partition = rotation == null ? hotEnd : 0; partition < workload.partitions; partition++) {
            int tenant = tenantOf(partition);
            if (tenant % workload.shardCount() != workload.shardIndex()
                    || (rotation != null && rotation.takesTurns(tenant))) {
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

    private List<ClientPlan> hotClients() {
        if (workload.ownConnections || workload.stockHot) {
            List<ClientPlan> all = IntStream.range(0, hotEnd / perTenant)
                    .mapToObj(tenant -> ownClient(Kind.HOT, tenant))
                    .toList();
            return balance(all, workload.shardCount(), this::share).get(workload.shardIndex());
        }
        List<Integer> hot = balance(IntStream.range(0, hotEnd).boxed().toList(), workload.shardCount(), this::share)
                .get(workload.shardIndex());
        return balance(hot, workload.hotClients, this::share).stream()
                .map(partitions -> new ClientPlan(Kind.HOT, partitions))
                .toList();
    }

    /** On a shared connection, a tenant's turn would hold up quiet ones before their messages reached the cluster. */
    private List<ClientPlan> crowdClients(HotRotation turns) {
        return IntStream.range(0, turns.crowd().size())
                .filter(place -> place % workload.shardCount() == workload.shardIndex())
                .mapToObj(place -> ownClient(Kind.QUIET, turns.crowd().get(place)))
                .toList();
    }

    private ClientPlan ownClient(Kind kind, int tenant) {
        return new ClientPlan(
                kind,
                IntStream.range(partition(tenant, 0), partition(tenant + 1, 0))
                        .boxed()
                        .toList());
    }

    boolean usesStockClient(ClientPlan client) {
        return client.kind == Kind.STOCK || (client.kind == Kind.HOT && workload.stockHot);
    }

    /**
     * The clients of each thread. A hot stock producer can block its thread, so it shares that with no other. Clients that surge
     * make and check megabytes at a time, which would count as the delay of any quiet tenants on their threads.
     */
    List<List<ClientPlan>> clientsByThread() {
        List<List<ClientPlan>> threads = new ArrayList<>();
        IntStream.range(0, workload.threads).forEach(_ -> threads.add(new ArrayList<>()));
        List<ClientPlan> clients = clients();
        int surgingThreads =
                workload.surge == 1 || workload.stockHot ? 0 : Math.min(workload.hotClients, 2 * workload.threads / 3);
        // Each kind is balanced apart, since a quiet message costs many times what a hot one does.
        for (Kind kind : Kind.values()) {
            var ofKind = new ArrayList<>(
                    clients.stream().filter(client -> client.kind == kind).toList());
            if (kind == Kind.QUIET) {
                // Nodes get topics in turn too, so one thread could otherwise have all of a node's tenants.
                Collections.shuffle(ofKind, new Random(workload.seed));
            }
            if (kind == Kind.HOT && workload.stockHot) {
                ofKind.forEach(client -> threads.add(List.of(client)));
            } else {
                var own = kind == Kind.HOT && surgingThreads > 0
                        ? threads.subList(0, surgingThreads)
                        : threads.subList(surgingThreads, workload.threads);
                var bins = balance(ofKind, own.size(), this::share);
                IntStream.range(0, bins.size()).forEach(i -> own.get(i).addAll(bins.get(i)));
            }
        }
        return threads;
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
