package quire.feature.quotas;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import quire.feature.quotas.QuotaMessage.RateShare;
import quire.feature.quotas.QuotaMessage.RateUse;
import quire.model.TokenBucket;

/**
 * One tenant's rate at its keeper. A node that uses little keeps that, and those that want more share the rest equally. Shares
 * follow demand a moment late, so the pool also counts all that is spent, and gives out less until an excess is repaid.
 */
final class RatePool {
    /** A credit or a debt is spread over so long. */
    private static final double SETTLING_SECONDS = 2;

    /** The part of the rate that is given out whatever the debt, so that a burst never ends in a stall. */
    private static final double LEAST_PART = 0.5;

    /** A node that uses all of the smallest share reports once a second. */
    private static final long SILENCE_MILLIS = 1500;

    /** @param debtEndsNanos until when the node lets nothing in, for its own debt */
    private record Demand(double perSecond, long endsNanos, long debtEndsNanos) {}

    private final long limit;
    private final TokenBucket spent;
    private final Map<Integer, Demand> demands = new HashMap<>();

    RatePool(long limit, long nowNanos) {
        this.limit = Math.max(limit, 1);
        this.spent = new TokenBucket(nowNanos);
    }

    /** @param nodes in the cluster, each of which may have let a second's worth through at once */
    RateShare report(int node, RateUse use, int nodes, long nowNanos) {
        spent.spend(use.amount(), limit, nowNanos);
        spent.forgiveBeyond(RateMeter.MAX_DEBT_SECONDS + nodes, limit);
        demands.remove(node);
        forgetSilent(nowNanos);
        double credit = spent.credit(limit, nowNanos);
        credit = Math.max(credit, Math.min(0, credit + waitedOff(use, nowNanos)));
        double share = mostBesideOthers(Math.max(limit + credit / SETTLING_SECONDS, LEAST_PART * limit));
        demands.put(node, demandOf(use, nowNanos));
        return new RateShare(Math.min((long) Math.ceil(share), use.limit()), (long)
                (1000 * Math.max(0, -credit) / ((1 - LEAST_PART) * limit)));
    }

    /** The part of the debt that the nodes are waiting off by themselves, which must not be paid again by smaller shares. */
    private double waitedOff(RateUse reported, long nowNanos) {
        double nanos = MILLISECONDS.toNanos(reported.debtMillis());
        for (Demand other : demands.values()) {
            nanos += Math.max(0, other.debtEndsNanos() - nowNanos);
        }
        return nanos / 1e9 * limit / (demands.size() + 1);
    }

    private static Demand demandOf(RateUse use, long nowNanos) {
        long millis = Math.max(use.millis(), RateExchange.REPORT_MILLIS);
        long debtEndsNanos = nowNanos + MILLISECONDS.toNanos(use.debtMillis());
        return use.wantsMore()
                ? new Demand(
                        Double.POSITIVE_INFINITY, debtEndsNanos + MILLISECONDS.toNanos(SILENCE_MILLIS), debtEndsNanos)
                : new Demand(
                        1000.0 * use.amount() / millis,
                        nowNanos + MILLISECONDS.toNanos(millis + SILENCE_MILLIS),
                        debtEndsNanos);
    }

    /** The max-min fair share of one more node, if it wanted all that it could get. */
    private double mostBesideOthers(double total) {
        double left = total;
        int sharers = demands.size() + 1;
        for (double wanted : demands.values().stream()
                .mapToDouble(Demand::perSecond)
                .sorted()
                .toArray()) {
            left -= Math.min(wanted, left / sharers--);
        }
        return left;
    }

    private void forgetSilent(long nowNanos) {
        demands.values().removeIf(demand -> nowNanos - demand.endsNanos() > 0);
    }

    /** Whether a new pool would do the same. */
    boolean isIdle(long nowNanos) {
        forgetSilent(nowNanos);
        return demands.isEmpty() && spent.credit(limit, nowNanos) >= limit;
    }
}
