package quire.feature.quotas;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import quire.feature.quotas.QuotaMessage.RateShare;
import quire.feature.quotas.QuotaMessage.RateUse;
import quire.model.TokenBucket;
import quire.model.metadata.Quota;

/**
 * Holds a tenant to this node's share of one rate, which is all of it until a keeper says otherwise. Only spending makes a
 * report due, so a meter has no timer. Any thread may call it.
 */
public final class RateMeter {
    /** Clients give up on a request after 30 s, and one batch or search can be worth hours of a small quota. */
    static final int MAX_DEBT_SECONDS = 20;

    /** An advance is paid before its producer sends again, and Java's gives its messages up after 120 s. */
    private static final int MAX_ADVANCE_SECONDS = 90;

    /** Only the last request of an advance can lead beyond this. */
    private static final int MAX_WHOLE_DEBT_SECONDS = MAX_ADVANCE_SECONDS + MAX_DEBT_SECONDS;

    /** An advance comes all at once, which other tenants must not feel. These are a few seconds of the default quotas. */
    private static final int MAX_ADVANCE_BYTES = 128 << 20;

    private static final int MAX_ADVANCE_REQUESTS = 10_000;

    /**
     * A report is due at half a second's worth of an equal share. What stays below that for so long is never reported, which
     * over all nodes is a tenth of the rate at most.
     */
    private static final long WINDOW_NANOS = SECONDS.toNanos(5);

    final String tenant;
    private final Quota quota;
    private final RateMeters meters;
    private final TokenBucket bucket;
    private long limit = Quota.UNLIMITED;
    private long share = Quota.UNLIMITED;
    private long shareEndsNanos;
    private long unreported;
    private long windowStartNanos;
    private boolean isDue;

    RateMeter(String tenant, Quota quota, RateMeters meters, long nowNanos) {
        this.tenant = tenant;
        this.quota = quota;
        this.meters = meters;
        this.bucket = new TokenBucket(nowNanos);
        this.windowStartNanos = nowNanos;
    }

    /** For the whole cluster, each second. */
    public synchronized void setLimit(long perSecond) {
        if (perSecond != limit) {
            limit = perSecond;
            share = perSecond;
            unreported = 0;
        }
    }

    /** This node's share just now. */
    public synchronized long perSecond(long nowNanos) {
        return nowNanos - shareEndsNanos < 0 ? share : limit;
    }

    /** @param amount negative for a refund */
    public synchronized void spend(long amount, long nowNanos) {
        long perSecond = perSecond(nowNanos);
        bucket.spend(amount, perSecond, nowNanos);
        bucket.forgiveBeyond(MAX_DEBT_SECONDS, perSecond);
        noteForReport(amount, nowNanos);
    }

    /** Whether a request that can't wait for the debt may {@linkplain #spendInAdvance go ahead}. */
    public synchronized boolean hasRoomForAdvance(long nowNanos) {
        long perSecond = perSecond(nowNanos);
        int most = quota == Quota.REQUESTS ? MAX_ADVANCE_REQUESTS : MAX_ADVANCE_BYTES;
        return bucket.advance(perSecond, nowNanos) < Math.min(most, (double) MAX_ADVANCE_SECONDS * perSecond);
    }

    /** See {@link TokenBucket}. */
    public synchronized void spendInAdvance(long amount, long nowNanos) {
        long perSecond = perSecond(nowNanos);
        double room = (double) MAX_WHOLE_DEBT_SECONDS * Math.max(perSecond, 1) + bucket.credit(perSecond, nowNanos);
        bucket.spendInAdvance((long) Math.clamp(room, 0, amount), perSecond, nowNanos);
        noteForReport(amount, nowNanos);
    }

    private void noteForReport(long amount, long nowNanos) {
        int nodes = meters.nodes;
        if (limit == Quota.UNLIMITED || nodes == 0) {
            return;
        }
        if (!isDue && nowNanos - windowStartNanos > WINDOW_NANOS) {
            unreported = 0;
            windowStartNanos = nowNanos;
        }
        unreported = Math.max(0, unreported + amount);
        if (!isDue && unreported > limit / (2L * nodes)) {
            isDue = true;
            meters.due.add(this);
        }
    }

    /** What can be spent without a debt. Negative if there is one. */
    public synchronized double credit(long nowNanos) {
        return bucket.credit(perSecond(nowNanos), nowNanos);
    }

    /** How long until the debt is paid, but for advances; 0 if there is none. */
    public synchronized int waitMillis(long nowNanos) {
        return bucket.waitMillis(perSecond(nowNanos), nowNanos);
    }

    /** The same with advances. */
    public synchronized int wholeDebtMillis(long nowNanos) {
        return bucket.wholeDebtMillis(perSecond(nowNanos), nowNanos);
    }

    synchronized RateUse takeReport(long nowNanos) {
        var use = new RateUse(
                tenant,
                quota.code(),
                limit,
                unreported,
                NANOSECONDS.toMillis(nowNanos - windowStartNanos),
                credit(nowNanos) < perSecond(nowNanos) / 2.0,
                wholeDebtMillis(nowNanos));
        unreported = 0;
        windowStartNanos = nowNanos;
        isDue = false;
        // If no keeper answers, a share that is in use stays as it is.
        long inUseUntilNanos = nowNanos + WINDOW_NANOS + MILLISECONDS.toNanos(use.debtMillis());
        if (nowNanos - shareEndsNanos < 0 && shareEndsNanos - inUseUntilNanos < 0) {
            shareEndsNanos = inUseUntilNanos;
        }
        return use;
    }

    synchronized void accept(RateUse reported, RateShare given, long nowNanos) {
        if (reported.limit() == limit) {
            // This first pays off, at the old share, what the time so far has earned.
            shareEndsNanos =
                    nowNanos + WINDOW_NANOS + MILLISECONDS.toNanos(wholeDebtMillis(nowNanos) + given.repayMillis());
            share = given.perSecond();
        }
    }
}
