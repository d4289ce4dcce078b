package quire.feature.quotas;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quire.feature.quotas.QuotaMessage.RateShare;
import quire.feature.quotas.QuotaMessage.RateUse;
import quire.feature.quotas.QuotaMessage.RatesShared;
import quire.feature.quotas.QuotaMessage.ReportRates;
import quire.model.Ticks;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.spi.Inbox;
import quire.spi.NodeContext;
import quire.spi.NodeService;
import quire.spi.PeerCalls.Patience;

/**
 * Reports this node's meters to their tenants' keepers, and is the keeper of some tenants. A tenant's name picks a node, and its
 * keeper is the first from there on that runs and answers. So the nodes on one side of a cut agree on a keeper of their own.
 */
public final class RateExchange implements NodeService {
    static final int REPORT_MILLIS = 200;
    private static final int MAX_METERS_PER_ROUND = 2000;
    private static final int SWEEP_TICKS = 10 * Ticks.PER_SECOND;
    private static final Patience PATIENCE = Patience.once(1000);

    /** A changed quota begins a new pool, so that it owes nothing for earlier traffic. */
    private record PoolKey(String tenant, int quota, long limit) {}

    private final NodeContext node;
    private final Map<PoolKey, RatePool> pools = new HashMap<>();
    private final Set<Member> silent = new HashSet<>();
    private RateMeters meters = new RateMeters();
    private long ticks;

    RateExchange(NodeContext node) {
        this.node = node;
    }

    public void connect(RateMeters frontEnds) {
        meters = frontEnds;
        onMetadata();
    }

    @Override
    public void onMetadata() {
        meters.nodes = node.cluster().topology().nodes().size();
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(ReportRates.class, (from, report) -> {
            var shares = report.uses().stream().map(use -> share(from.node(), use));
            node.network().send(from.node(), new RatesShared(report.id(), shares.toList()));
        });
    }

    private RateShare share(int reporter, RateUse use) {
        long now = node.elapsedNanos();
        return pools.computeIfAbsent(
                        new PoolKey(use.tenant(), use.quota(), use.limit()), _ -> new RatePool(use.limit(), now))
                .report(reporter, use, node.cluster().topology().nodes().size(), now);
    }

    @Override
    public void tick() {
        if (++ticks % Ticks.ofMillis(REPORT_MILLIS) == 0 && !meters.due.isEmpty()) {
            reportDue();
        }
        if (ticks % SWEEP_TICKS == 0) {
            pools.values().removeIf(pool -> pool.isIdle(node.elapsedNanos()));
            silent.removeIf(member -> !node.cluster().topology().isRegistered(member));
        }
    }

    private void reportDue() {
        List<NodeInfo> ring = List.copyOf(node.cluster().topology().nodes().values());
        Map<Integer, List<RateMeter>> byPlace = new TreeMap<>();
        for (int left = MAX_METERS_PER_ROUND; left > 0 && meters.due.poll() instanceof RateMeter meter; left--) {
            assign(meter, ring, byPlace);
        }
        byPlace.forEach((place, due) -> report(ring.get(place).member(), due));
    }

    /** Each silent node that is passed over gets an empty report, to find out when it is back. */
    private void assign(RateMeter meter, List<NodeInfo> ring, Map<Integer, List<RateMeter>> byPlace) {
        long first = HashCommon.murmurHash3(meter.tenant.hashCode());
        for (int step = 0; step < ring.size(); step++) {
            int place = Math.floorMod(first + step, ring.size());
            if (ring.get(place).isRunning()) {
                List<RateMeter> due = byPlace.computeIfAbsent(place, _ -> new ArrayList<>());
                if (!silent.contains(ring.get(place).member())) {
                    due.add(meter);
                    return;
                }
            }
        }
        meter.takeReport(node.elapsedNanos());
    }

    /** It is never repeated, since a tenant must not pay twice. */
    private void report(Member keeper, List<RateMeter> due) {
        List<RateUse> uses =
                due.stream().map(meter -> meter.takeReport(node.elapsedNanos())).toList();
        node.calls()
                .ask(keeper::node, id -> new ReportRates(id, uses), RatesShared.class, PATIENCE)
                .thenAccept(reply -> {
                    if (reply.isEmpty()) {
                        silent.add(keeper);
                        return;
                    }
                    silent.remove(keeper);
                    for (int index = 0; index < due.size(); index++) {
                        due.get(index)
                                .accept(uses.get(index), reply.get().shares().get(index), node.elapsedNanos());
                    }
                });
    }
}
