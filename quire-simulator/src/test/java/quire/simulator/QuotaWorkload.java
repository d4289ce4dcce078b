package quire.simulator;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import quire.feature.quotas.GroupHoldings;
import quire.feature.quotas.Held;
import quire.feature.quotas.HoldingsExchange;
import quire.feature.quotas.RateExchange;
import quire.feature.quotas.RateMeter;
import quire.feature.quotas.RateMeters;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;

/**
 * In one schedule in five, has a tenant spend a rate and hold groups on every node. No node's share may exceed the rate or fall
 * to nothing, and once the faults have ended each node must know what the others hold.
 */
final class QuotaWorkload implements Workload {
    private static final String TENANT = "metered";
    private static final long RATE = 1000;

    /** So few that every change is announced. */
    private static final long GROUPS = 5;

    private record FrontEnd(RateMeter meter, GroupHoldings holdings) {}

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final boolean isOn;
    private final Map<NodeProcess, FrontEnd> frontEnds = new IdentityHashMap<>();
    private int run;

    QuotaWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("quotas");
        this.isOn = random.nextInt(5) == 0;
    }

    @Override
    public void start() {
        if (isOn) {
            keepUsing(++run);
        }
    }

    @Override
    public void stop() {
        run++;
    }

    private void keepUsing(int thisRun) {
        if (thisRun != run) {
            return;
        }
        world.after(random.between(World.MILLI, 400 * World.MILLI), () -> keepUsing(thisRun));
        if (random.oneOf(cluster.nodes()).process() instanceof NodeProcess process) {
            long amount = random.nextLong(1, RATE);
            int groups = random.nextInt(3);
            process.engine().execute(() -> use(process, amount, groups));
        }
    }

    private void use(NodeProcess process, long amount, int groups) {
        FrontEnd frontEnd = frontEnds.computeIfAbsent(process, QuotaWorkload::connect);
        frontEnd.meter.spend(amount, process.elapsedNanos());
        long share = frontEnd.meter.perSecond(process.elapsedNanos());
        if (share > RATE || share < RATE / 2 / (cluster.nodes().size() + 1)) {
            throw world.violation("%s has a share of %d in a rate of %d", process.node, share, RATE);
        }
        frontEnd.holdings.add(
                TENANT, new Held(groups - frontEnd.holdings.here(TENANT).groups(), 0, 0));
    }

    private static FrontEnd connect(NodeProcess process) {
        var meters = new RateMeters();
        var holdings = new GroupHoldings(process.broker.cluster().catalog().tenants());
        process.broker.service(RateExchange.class).connect(meters);
        process.broker.service(HoldingsExchange.class).connect(holdings, _ -> true);
        if (!isLimited(process)) {
            var _ = process.broker.administer(
                    List.of(new TenantCommand.SetQuotas(Tenant.DEFAULTS, Map.of(Quota.GROUPS, GROUPS))), 5000);
        }
        RateMeter meter = meters.open(TENANT, Quota.REQUESTS, process.elapsedNanos());
        meter.setLimit(RATE);
        return new FrontEnd(meter, holdings);
    }

    private static boolean isLimited(NodeProcess process) {
        return process.broker.cluster().catalog().tenants().limit(TENANT, Quota.GROUPS) == GROUPS;
    }

    @Override
    public Optional<String> backlog() {
        List<NodeProcess> running = cluster.nodes().stream()
                .map(SimulatedNode::process)
                .filter(frontEnds::containsKey)
                .toList();
        long total = running.stream()
                .mapToLong(each -> holdingsOf(each).here(TENANT).groups())
                .sum();
        for (NodeProcess process : running) {
            long known = holdingsOf(process).here(TENANT).groups()
                    + holdingsOf(process).elsewhere(TENANT).groups();
            if (isLimited(process) && known != total) {
                return Optional.of("%s knows of %d groups, not %d".formatted(process.node, known, total));
            }
        }
        return Optional.empty();
    }

    private GroupHoldings holdingsOf(NodeProcess process) {
        return Objects.requireNonNull(frontEnds.get(process)).holdings;
    }
}
