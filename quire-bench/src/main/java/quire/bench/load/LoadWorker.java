package quire.bench.load;

import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quire.bench.report.LeaderCount;
import quire.bench.report.Verdict;

/** One thread's clients and partitions. After construction, everything here runs on that thread. */
final class LoadWorker {
    /** Messages are noticed this often, so half of it is in every latency, on average. */
    static final long TICK_NANOS = 500_000;

    /** These two keep a sweep of all partitions from becoming one enormous queue. */
    private static final int TOUCHES_PER_TICK = 25;

    private static final int TOUCHES_AWAITED = 2000;

    final EventLoop loop;
    final Meter meter;
    final List<StockTenant> stockTenants = new ArrayList<>();
    private final Workload workload;
    private final Router router;
    private final List<WireClient> clients = new ArrayList<>();
    private final List<WireClient> hotClients = new ArrayList<>();
    private final List<LoadPartition> partitions = new ArrayList<>();
    private final List<ArrivalSchedule> arrivals = new ArrayList<>();
    private final ArrivalSchedule.Sink sink;
    private @Nullable MovingHotLoad movingHotLoad;
    private final List<LoadPartition> untouched = new ArrayList<>();
    private long nextTickNanos;

    LoadWorker(EventLoop loop, Workload workload, Map<Integer, InetSocketAddress> nodes, Meter meter) {
        this.loop = loop;
        this.meter = meter;
        this.workload = workload;
        router = new Router(loop, workload, nodes, meter);
        sink = meter::offer;
    }

    /** Makes the clients of these plans. Part of construction, so it runs on the caller's thread. */
    void adopt(List<Layout.ClientPlan> plans, Layout layout, LongSupplier producerIds, SplittableRandom random) {
        if (layout.rotation() instanceof HotRotation rotation) {
            movingHotLoad = new MovingHotLoad(rotation, layout::hotShare, random.split());
        }
        for (Layout.ClientPlan plan : plans) {
            if (layout.usesStockClient(plan)) {
                addStockTenant(plan, layout);
            } else {
                addWireClient(plan, layout, producerIds.getAsLong());
            }
        }
        // Apart, so that picking a hot partition searches a small table.
        for (var group : partitions.stream()
                .collect(Collectors.partitioningBy(partition -> partition.kind == Kind.HOT))
                .values()) {
            arrivals.add(new ArrivalSchedule(group, layout::share, Math.max(1, workload.evenBatch), random.split()));
        }
    }

    private void addStockTenant(Layout.ClientPlan plan, Layout layout) {
        String topic =
                layout.topic(layout.tenantOf(plan.partitions().getFirst())).name();
        var tenant = new StockTenant(topic, plan, workload, loop, meter);
        stockTenants.add(tenant);
        partitions.addAll(tenant.partitions);
        tenant.start();
    }

    private void addWireClient(Layout.ClientPlan plan, Layout layout, long producerId) {
        // Two are enough to show that it serves several, and so can't log in as one of them.
        List<String> tenants = plan.partitions().stream()
                .map(layout::tenantOf)
                .distinct()
                .limit(2)
                .map(layout::tenantName)
                .toList();
        int tenant = layout.tenantOf(plan.partitions().getFirst());
        HotRotation.Timetable timetable =
                layout.rotation() instanceof HotRotation rotation && rotation.takesTurns(tenant)
                        ? rotation.timetableOf(tenant)
                        : null;
        var client = new WireClient(
                plan.kind(), timetable, producerId, workload.credentials().of(tenants), workload, router, meter);
        clients.add(client);
        if (plan.kind() == Kind.HOT) {
            hotClients.add(client);
        }
        List<LoadPartition> own = new ArrayList<>();
        for (int id : plan.partitions()) {
            own.add(router.add(id, layout.topic(layout.tenantOf(id)), layout.indexInTopic(id), client));
        }
        partitions.addAll(own);
        if (timetable != null && movingHotLoad != null) {
            movingHotLoad.add(tenant, client, own);
        }
    }

    void start() {
        nextTickNanos = System.nanoTime();
        tick();
    }

    void load(double rate, long fromNanos, long measureFromNanos, long untilNanos) {
        meter.measureFrom(measureFromNanos);
        long surgeUntilNanos =
                workload.surgeTime == null ? untilNanos : measureFromNanos + workload.surgeTime.toNanos();
        arrivals.forEach(stream -> stream.surgeIfHot(workload.surge, measureFromNanos, surgeUntilNanos));
        arrivals.forEach(stream -> stream.run(rate, fromNanos, untilNanos));
        if (movingHotLoad != null) {
            movingHotLoad.run(rate, fromNanos, measureFromNanos, untilNanos);
        }
    }

    /** Sends one message to every partition. They are shuffled, or only one client at a time would be at work. */
    void touchAll() {
        untouched.addAll(partitions);
        Collections.shuffle(untouched, new SplittableRandom(workload.seed));
    }

    private void tick() {
        long now = System.nanoTime();
        // A late tick stands for all those that it displaced.
        meter.tally()
                .lateness
                .recordValueWithExpectedInterval(Math.max(0, now - nextTickNanos) / 1_000, TICK_NANOS / 1_000);
        nextTickNanos = now + TICK_NANOS;
        loop.schedule(this::tick, TICK_NANOS, TimeUnit.NANOSECONDS);
        try {
            for (int i = 0;
                    i < TOUCHES_PER_TICK && !untouched.isEmpty() && meter.unacknowledged() < TOUCHES_AWAITED;
                    i++) {
                meter.offer(untouched.removeLast(), now, 1);
            }
            if (movingHotLoad == null) {
                arrivals.forEach(stream -> stream.advance(now, sink));
            } else {
                movingHotLoad.advance(now, sink);
                arrivals.forEach(stream -> stream.advance(now, this::offerIfQuiet));
            }
            hotClients.forEach(WireClient::tick);
            router.tick(now);
        } catch (RuntimeException bug) {
            meter.abort(bug);
        }
    }

    /** During its turn, a tenant's hot traffic takes the place of its quiet traffic. */
    private void offerIfQuiet(LoadPartition partition, long dueNanos, int count) {
        if (meter.kindOf(partition, dueNanos) != Kind.HOT) {
            meter.offer(partition, dueNanos, count);
        }
    }

    int partitionCount() {
        return partitions.size();
    }

    int connections() {
        return clients.stream().mapToInt(WireClient::connections).sum();
    }

    LeaderCount quietLeaders() {
        Map<Router.Topic, Set<Integer>> leaders = new HashMap<>();
        for (LoadPartition partition : partitions) {
            if (partition instanceof WirePartition wire
                    && !wire.client.isEverHot()
                    && wire.leader != WirePartition.NO_LEADER) {
                leaders.computeIfAbsent(wire.topic, _ -> new HashSet<>()).add(wire.leader);
            }
        }
        return new LeaderCount(
                leaders.size(), leaders.values().stream().mapToInt(Set::size).sum());
    }

    Verdict verdict() {
        return partitions.stream()
                .map(partition -> partition.ledger.verdict(partition.offered))
                .reduce(Verdict.EMPTY, Verdict::plus);
    }
}
