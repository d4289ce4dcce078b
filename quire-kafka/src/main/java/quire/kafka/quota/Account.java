package quire.kafka.quota;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.feature.quotas.RateMeter;
import quire.feature.quotas.RateMeters;
import quire.feature.usage.Charge;
import quire.feature.usage.Payer;
import quire.feature.usage.Traffic;
import quire.kafka.FrontEndClock;
import quire.model.metadata.Quota;
import quire.model.metadata.TenantId;
import quire.model.metadata.Tenants;
import quire.security.AuditShare;

/** One tenant's debts on this node, and what is yet to go on its bill. All its connections share it. */
final class Account {
    private static final Quota[] QUOTAS = Quota.values();

    /** The quotas that are rates come first. */
    private static final int RATES = Quota.REQUESTS.ordinal() + 1;

    private static final int AUDIT_CHARS_PER_SECOND = 32 << 10;

    /** The longest that one consumer's turn can take to pay. */
    private static final int TURNS_MILLIS = 20_000;

    /** How far into debt settling jobs may take a tenant. It stays below the debt that would be forgiven. */
    private static final int SETTLING_DEBT_MILLIS = 15_000;

    /** The same for a large quota, since other tenants must not feel a burst. */
    private static final long SETTLING_DEBT_REQUESTS = 10_000;

    /** Of the usual size, which is as much as one of the largest. */
    private static final int SEARCHED_BATCHES = 8;

    final AuditShare audit = new AuditShare(AUDIT_CHARS_PER_SECOND);
    final Permits searchedBatches = new Permits(SEARCHED_BATCHES);
    private final String tenant;
    private final Tenants tenants;
    private final Consumer<Account> onChange;

    private final FrontEndClock clock;
    private final long[] limits = new long[QUOTAS.length];
    private final RateMeter[] meters = new RateMeter[RATES];
    private final ThrottledTime throttled;
    private volatile long tenantId;
    private long untakenBytesOut;
    private long untakenRequests;
    private long limitsVersion = -1;
    private int connections;
    private boolean isChanged;

    /** Writes wait only for the debt as it was at their own last read, so that consumers can't keep them waiting. */
    private long writesHeldUntilNanos;

    private long turnsEndNanos;

    /** A bit for each. Only spending starts a debt, so the many questions in between need neither the lock nor the meters. */
    private volatile int ratesThatMayWait;

    /** The connections that may still be paying for writes that they had in advance. */
    private @Nullable Set<Repayment> repayments;

    /** @param onChange hears of the first count after each {@link #takeCounts} */
    Account(String tenant, Tenants tenants, RateMeters rates, FrontEndClock clock, Consumer<Account> onChange) {
        this.tenant = tenant;
        this.tenantId = tenants.idOf(tenant).value();
        this.tenants = tenants;
        this.onChange = onChange;
        this.clock = clock;

        long now = clock.nanos();
        writesHeldUntilNanos = now;
        turnsEndNanos = now;
        throttled = new ThrottledTime(now);
        Arrays.setAll(meters, index -> rates.open(tenant, QUOTAS[index], now));
    }

    /** Whether its tenant has been deleted. Whatever is done under the name from then on may be another's. */
    boolean isFormer() {
        return !tenants.idOf(tenant).owns(tenantId);
    }

    synchronized void spendRequests(long count, boolean inAdvance) {
        untakenRequests += count;
        noteChange();
        owe(Quota.REQUESTS, count, inAdvance);
    }

    /** For the bill alone. */
    synchronized void countRead(long bytes) {
        untakenBytesOut += bytes;
        noteChange();
    }

    /** One of its requests has been found to have to wait so long. */
    synchronized void countWait(int millis) {
        throttled.onWait(millis, clock.nanos());
        noteChange();
    }

    private void noteChange() {
        if (!isChanged) {
            isChanged = true;
            onChange.accept(this);
        }
    }

    synchronized Charge takeCounts(TenantActivity activity) {
        TenantId present = tenants.idOf(tenant);
        // The name may have been created as a tenant since, which takes over its bill.
        tenantId = present.owns(tenantId) ? present.value() : tenantId;
        var taken = new Charge(new Payer(tenant, tenantId), new Traffic(0, untakenBytesOut, untakenRequests));
        untakenBytesOut = 0;
        untakenRequests = 0;
        isChanged = false;

        long now = clock.nanos();
        activity.add(taken, throttled.takeMillis(now));
        if (throttled.goesOnAfter(now)) {
            noteChange();
        }
        return taken;
    }

    /** Against the quota alone. */
    synchronized void owe(Quota rate, long amount) {
        long now = clock.nanos();
        meter(rate).spend(amount, now);
        noteDebt(rate, now);
    }

    synchronized void owe(Quota rate, long amount, boolean inAdvance) {
        if (inAdvance) {
            long now = clock.nanos();
            meter(rate).spendInAdvance(amount, now);
            noteDebt(rate, now);
        } else {
            owe(rate, amount);
        }
    }

    /**
     * Has a connection pay for what it has just had in advance. All those that are paying share half of the rate equally, which
     * leaves the other half to writers that wait. None pays for longer than the tenant's whole debt lasts.
     */
    synchronized void charge(Repayment repayment, Quota rate, long amount) {
        long now = clock.nanos();
        if (repayments == null) {
            repayments = new HashSet<>();
        }
        if (repayment.millisLeft(now) == 0) {
            repayments.removeIf(other -> other.millisLeft(now) == 0);
        }
        repayments.add(repayment);
        double millis = 1000.0 * amount / Math.max(1, meter(rate).perSecond(now));
        repayment.extend(2 * repayments.size() * millis, wholeDebtMillis(rate), now);
    }

    synchronized boolean hasRoomForAdvance(Quota rate) {
        return meter(rate).hasRoomForAdvance(clock.nanos());
    }

    synchronized int wholeDebtMillis(Quota rate) {
        return meter(rate).wholeDebtMillis(clock.nanos());
    }

    /** See {@link ConnectionAllowance#readRoom}. */
    synchronized int readRoom(FetchHold hold) {
        if (limit(Quota.BYTES_OUT) == Quota.UNLIMITED) {
            return Integer.MAX_VALUE;
        }
        long now = clock.nanos();
        long perSecond = meter(Quota.BYTES_OUT).perSecond(now);
        double credit = meter(Quota.BYTES_OUT).credit(now);
        if (-credit > hold.overdraftMillis() / 1000.0 * perSecond) {
            return ConnectionAllowance.OVERDRAWN;
        }
        if (hold.wasPassedOver()) {
            turnsEndNanos = now + TimeUnit.MILLISECONDS.toNanos(TURNS_MILLIS);
        }
        return (int) Math.max(hold.leastRoomMillis() / 1000.0 * perSecond, credit + perSecond);
    }

    /** While consumers take turns, the debt never falls to zero. So a search waits only for what they would. */
    synchronized int searchWaitMillis() {
        boolean areTakingTurns = turnsEndNanos - clock.nanos() > 0;
        return Math.max(0, waitMillis(Quota.BYTES_OUT) - (areTakingTurns ? FetchHold.MAX_OVERDRAFT_MILLIS : 0));
    }

    int settlingWaitMillis() {
        int millis = waitMillis(Quota.REQUESTS);
        return millis == 0 ? 0 : Math.max(0, millis - settlingDebtMillis());
    }

    private synchronized int settlingDebtMillis() {
        long perSecond = Math.max(1, meter(Quota.REQUESTS).perSecond(clock.nanos()));
        return (int) Math.min(SETTLING_DEBT_MILLIS, 1000 * SETTLING_DEBT_REQUESTS / perSecond);
    }

    synchronized double millisToPayForRead(long bytes) {
        return 1000.0 * bytes / Math.max(1, meter(Quota.BYTES_OUT).perSecond(clock.nanos()));
    }

    synchronized void oweForWritersRead(long bytes) {
        owe(Quota.BYTES_OUT, bytes);
        writesHeldUntilNanos = clock.nanos() + TimeUnit.MILLISECONDS.toNanos(waitMillis(Quota.BYTES_OUT));
        noteDebt(Quota.BYTES_IN, clock.nanos());
    }

    synchronized long maxPartitions() {
        return limit(Quota.PARTITIONS);
    }

    int waitMillis(Quota rate) {
        return (ratesThatMayWait & bitOf(rate)) == 0 ? 0 : noteDebt(rate, clock.nanos());
    }

    /** Returns how long a request must wait for it. */
    private synchronized int noteDebt(Quota rate, long now) {
        int wait = meter(rate).waitMillis(now);
        boolean isHeldForReads = rate == Quota.BYTES_IN && writesHeldUntilNanos - now > 0;
        int others = ratesThatMayWait & ~bitOf(rate);
        ratesThatMayWait = wait > 0 || isHeldForReads ? others | bitOf(rate) : others;
        // The quota for reads may have been raised since.
        return isHeldForReads ? Math.max(wait, waitMillis(Quota.BYTES_OUT)) : wait;
    }

    private static int bitOf(Quota rate) {
        return 1 << rate.ordinal();
    }

    synchronized boolean tryConnect(long room) {
        boolean fits = connections < Math.min(room, limit(Quota.CONNECTIONS));
        connections += fits ? 1 : 0;
        return fits;
    }

    synchronized void disconnect() {
        connections--;
    }

    synchronized int connections() {
        return connections;
    }

    private RateMeter meter(Quota rate) {
        refreshLimits();
        return meters[rate.ordinal()];
    }

    private long limit(Quota quota) {
        refreshLimits();
        return limits[quota.ordinal()];
    }

    private void refreshLimits() {
        long version = tenants.version();
        if (version != limitsVersion) {
            limitsVersion = version;
            Arrays.setAll(limits, index -> tenants.limit(tenant, QUOTAS[index]));
            for (int index = 0; index < RATES; index++) {
                meters[index].setLimit(limits[index]);
            }
        }
    }
}
