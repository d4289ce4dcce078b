package quire.kafka.quota;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.feature.quotas.RateMeters;
import quire.feature.usage.Charge;
import quire.feature.usage.Traffic;
import quire.kafka.FrontEndClock;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenants;

/** The accounts of the tenants that have used this run of the node. Any thread may call it. */
public final class Accounts {
    private static final int FIRST_PRUNING_SIZE = 64;

    public final RecentRefusals refusals;

    /** As of the last {@link #takeCounts}. */
    public final TenantActivity activity = new TenantActivity();

    final FrontEndClock clock;
    private final Broker broker;
    private final boolean hasLogins;
    private final Tenants tenants;
    private final Executor background;
    private final Map<String, Account> byTenant = new ConcurrentHashMap<>();
    private final RateMeters rates = new RateMeters();
    private final AtomicInteger pruningSize = new AtomicInteger(FIRST_PRUNING_SIZE);
    private volatile boolean areDebtsWaived;

    /** Has each account once at most. */
    private final Queue<Account> changed = new ConcurrentLinkedQueue<>();

    /**
     * @param hasLogins whether clients log in, so that one that is no tenant is an operator
     * @param background for work that would hold up an event loop
     */
    public Accounts(Broker broker, boolean hasLogins, Executor background, FrontEndClock clock) {
        this.clock = clock;
        this.broker = broker;
        this.refusals = new RecentRefusals(broker.cluster().catalog(), clock);
        this.hasLogins = hasLogins;
        this.tenants = broker.cluster().catalog().tenants();
        this.background = background;
    }

    /** What has been counted since the last call, also in accounts that have been closed. One thread at a time may call it. */
    public List<Charge> takeCounts() {
        List<Charge> taken = new ArrayList<>();
        // A busy account comes straight back.
        for (int left = changed.size(); left > 0; left--) {
            Charge charge = changed.remove().takeCounts(activity);
            // One that has only waited owes nothing.
            if (!charge.traffic().equals(Traffic.NONE)) {
                taken.add(charge);
            }
        }
        activity.advanceTo(clock.nanos());
        return taken;
    }

    /** For the engine to share with other nodes. Until it does, this node allows each tenant its whole rates. */
    public RateMeters rates() {
        return rates;
    }

    /** For a node that is stopping, and must answer every write that it has been sent. */
    public void waiveDebts() {
        areDebtsWaived = true;
    }

    boolean areDebtsWaived() {
        return areDebtsWaived;
    }

    boolean hasLogins() {
        return hasLogins;
    }

    boolean areKept() {
        return tenants.version() != 0;
    }

    long limit(String tenant, Quota quota) {
        return tenants.limit(tenant, quota);
    }

    Account of(String tenant) {
        Account account = find(tenant);
        return account != null ? account : open(tenant);
    }

    @Nullable
    Account find(String tenant) {
        Account account = byTenant.get(tenant);
        if (account != null && account.isFormer()) {
            byTenant.remove(tenant, account);
            return null;
        }
        return account;
    }

    /** Prunes each time that the accounts have doubled, so that it costs little for each and needs no timer. */
    private Account open(String tenant) {
        int due = pruningSize.get();
        if (byTenant.size() >= due && pruningSize.compareAndSet(due, Integer.MAX_VALUE)) {
            background.execute(() -> {
                byTenant.entrySet()
                        .removeIf(entry -> entry.getValue().isFormer()
                                || (isGone(entry.getKey()) && entry.getValue().connections() == 0));
                pruningSize.set(Math.max(FIRST_PRUNING_SIZE, 2 * byTenant.size()));
            });
        }
        return byTenant.computeIfAbsent(tenant, _ -> new Account(tenant, tenants, rates, clock, changed::add));
    }

    /** Whether the name has neither a tenant nor topics. Its bill is kept elsewhere. */
    private boolean isGone(String tenant) {
        // A starting node knows of no tenant yet.
        return broker.cluster().version() > 0
                && tenants.named(tenant) == null
                && broker.cluster().catalog().topicsOf(tenant).isEmpty();
    }

    /** Of every tenant that has used this node. */
    public Map<String, Integer> connections() {
        return byTenant.entrySet().stream()
                .filter(each -> !each.getValue().isFormer())
                .collect(Collectors.toMap(
                        Map.Entry::getKey, each -> each.getValue().connections()));
    }

    public int connections(String tenant) {
        // A starting node may be polled, and its stale metadata must cost no account.
        return byTenant.get(tenant) instanceof Account account && !account.isFormer() ? account.connections() : 0;
    }

    /** For reads and writes that the node makes for a tenant. Any thread may call it. */
    public void charge(String tenant, long readBytes, long writtenBytes) {
        if (areKept()) {
            of(tenant).owe(Quota.BYTES_OUT, readBytes);
            of(tenant).owe(Quota.BYTES_IN, writtenBytes);
        }
    }

    /** How long reads alone must wait. Any thread may call it. */
    public int readDebtMillis(String tenant) {
        return areKept() ? of(tenant).searchWaitMillis() : 0;
    }

    /** How long such work must wait. Any thread may call it. */
    public int debtMillis(String tenant) {
        return areKept()
                ? Math.max(of(tenant).waitMillis(Quota.BYTES_OUT), of(tenant).waitMillis(Quota.BYTES_IN))
                : 0;
    }
}
