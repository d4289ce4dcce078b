package quire.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import quire.broker.LedJournal;
import quire.feature.quotas.GroupHoldings;
import quire.feature.quotas.Held;
import quire.feature.quotas.HoldingsExchange;
import quire.feature.quotas.RateExchange;
import quire.feature.quotas.RateMeter;
import quire.feature.quotas.RateMeters;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Topic;

/**
 * In one schedule in five, has a tenant spend a rate and hold groups on every node. No node's share may exceed the rate or fall
 * to nothing, a journal's groups must count once through every failover, and once the faults have ended each node must know what the others hold.
 */
final class QuotaWorkload implements Workload {
    private static final String TENANT = "metered";
    private static final long RATE = 1000;

    /** So few that every change is announced. */
    private static final long GROUPS = 5;

    /** Each journal's groups have a power of this in members, so a sum shows how often each journal is counted. */
    private static final long MEMBERS_BASE = 16;

    private static final class FrontEnd {
        final RateMeter meter;
        final GroupHoldings holdings;
        final Map<Integer, LedJournal> loaded = new HashMap<>();
        final Map<Integer, Held> held = new HashMap<>();

        /** The journals that it has counted by other nodes' word. */
        final Set<Integer> counted = new HashSet<>();

        /** What was told by node, before the finalisation, may count twice until its journals have been loaded, however late that is. */
        boolean hasHeardByNode;

        FrontEnd(RateMeter meter, GroupHoldings holdings) {
            this.meter = meter;
            this.holdings = holdings;
        }

        void hold(int journal, Held now) {
            Held before = Objects.requireNonNullElse(held.put(journal, now), Held.NOTHING);
            holdings.add(
                    TENANT, journal, new Held(now.groups() - before.groups(), now.members() - before.members(), 0));
        }
    }

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final boolean isOn;
    private final Map<NodeProcess, FrontEnd> frontEnds = new IdentityHashMap<>();
    private List<Integer> journals = List.of();
    private int run;

    QuotaWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("quotas");
        this.isOn = random.nextInt(5) == 0;
    }

    @Override
    public void prepare() {
        if (isOn) {
            cluster.coordinators.create();
            Topic shards = Objects.requireNonNull(
                    cluster.consensus.committed().catalog().topic(Topic.GROUPS));
            journals = IntStream.range(0, shards.partitionCount())
                    .map(shards::birthJournal)
                    .distinct()
                    .boxed()
                    .toList();
            keepLoading();
        }
    }

    /** A front end follows its node's leaderships for as long as it runs, and takes its time to load. */
    private void keepLoading() {
        world.after(20 * World.MILLI, this::keepLoading);
        for (SimulatedNode node : cluster.nodes()) {
            if (node.process() instanceof NodeProcess process) {
                boolean mayLoad = random.chance(0.1);
                process.engine().execute(() -> followLeaderships(process, mayLoad));
            }
        }
    }

    private void followLeaderships(NodeProcess process, boolean mayLoad) {
        FrontEnd frontEnd = frontEnds.computeIfAbsent(process, QuotaWorkload::connect);
        for (int journal : journals) {
            LedJournal led = process.broker.led(journal);
            if (frontEnd.loaded.containsKey(journal) && frontEnd.loaded.get(journal) != led) {
                frontEnd.loaded.remove(journal);
                frontEnd.hold(journal, Held.NOTHING);
            } else if (led != null && mayLoad && !frontEnd.loaded.containsKey(journal)) {
                frontEnd.hold(journal, new Held(1, membersIn(journal), 0));
                frontEnd.loaded.put(journal, led);
            }
        }
        checkCounts(process, frontEnd);
    }

    private long membersIn(int journal) {
        return Math.powExact(MEMBERS_BASE, journals.indexOf(journal));
    }

    private void checkCounts(NodeProcess process, FrontEnd frontEnd) {
        boolean isByNode = !cluster.consensus.committed().versions().allows(3);
        frontEnd.hasHeardByNode |= isByNode;
        if (!isLimited(process) || isByNode) {
            frontEnd.counted.clear();
            return;
        }
        for (int journal : journals) {
            long times = frontEnd.holdings.elsewhere(TENANT).members() / membersIn(journal) % MEMBERS_BASE;
            if (times == 1 || (times > 1 && frontEnd.hasHeardByNode)) {
                frontEnd.counted.add(journal);
            } else if (frontEnd.counted.contains(journal) && !frontEnd.held.containsKey(journal)) {
                throw world.violation("%s counts the groups of journal %d %d times", process.node, journal, times);
            }
        }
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
        frontEnd.loaded.keySet().forEach(journal -> frontEnd.hold(journal, new Held(groups, membersIn(journal), 0)));
    }

    private static FrontEnd connect(NodeProcess process) {
        var meters = new RateMeters();
        var holdings = new GroupHoldings(process.broker.cluster().catalog().tenants());
        process.broker.service(RateExchange.class).connect(meters);
        process.broker.service(HoldingsExchange.class).connect(holdings, _ -> true);
        if (!isLimited(process)) {
            var _ = process.broker.administer(
                    List.of(new TenantCommand.SetQuotas(
                            Tenant.DEFAULTS, Map.of(Quota.GROUPS, GROUPS, Quota.GROUP_MEMBERS, 1L))),
                    5000);
        }
        RateMeter meter = meters.open(TENANT, Quota.REQUESTS, process.elapsedNanos());
        meter.setLimit(RATE);
        var frontEnd = new FrontEnd(meter, holdings);
        process.broker.service(HoldingsExchange.class).followLoading(frontEnd.loaded::containsKey);
        return frontEnd;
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
