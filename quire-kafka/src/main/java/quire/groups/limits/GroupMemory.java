package quire.groups.limits;

import org.apache.kafka.common.protocol.Errors;
import quire.feature.quotas.GroupHoldings;
import quire.feature.quotas.Held;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;

/**
 * Whether a tenant's groups may hold more, by its quotas for the cluster and by this node's budget. For the scheduler's thread.
 *
 * <p>A small tenant may use the node's budget to the last byte. A larger one must leave a reserve, and besides that a
 * part of what it holds itself, so the largest are refused first. The bar is lower for loading than for growing, and
 * lower still for the members that a group already has: what was let in should fit after a failover, and go on working.
 */
public final class GroupMemory {
    private static final int SMALL_TENANTS_IN_BUDGET = 1024;
    private static final int UNLOADED_DIVISOR = 3;

    /** Rebalances of existing members may take a tenant this far past its quota. */
    private static final int UPKEEP_FACTOR = 2;

    private enum Purpose {
        GROWTH(4, 2),
        LOADING(8, 8),
        UPKEEP(16, 64);

        final int reserveDivisor;
        final int shareDivisor;

        Purpose(int reserveDivisor, int shareDivisor) {
            this.reserveDivisor = reserveDivisor;
            this.shareDivisor = shareDivisor;
        }
    }

    private final Tenants tenants;
    private final long budgetBytes;
    private final GroupHoldings holdings;
    private volatile long usedBytes;
    private volatile long unloadedGroups;
    /** For the indexes of groups that aren't loaded. These have a budget of their own, and borrow only what is free. */
    private long unloadedBytes;

    public GroupMemory(Tenants tenants, long budgetBytes) {
        this.holdings = new GroupHoldings(tenants);
        this.tenants = tenants;
        this.budgetBytes = budgetBytes;
    }

    /** Any thread may call this. */
    public GroupHoldings holdings() {
        return holdings;
    }

    /** Any thread may call this. */
    public GroupStats stats() {
        return new GroupStats(usedBytes, budgetBytes, unloadedGroups);
    }

    /** For memory that can outlive the group. Negative to give it back. */
    public void charge(String groupId, int journal, long bytes) {
        add(Topic.tenantOf(groupId), journal, 0, 0, bytes);
    }

    /** What more the index of a shard that is loading may take. A large tenant's must leave a reserve. */
    public long roomToIndex(boolean forLargeTenant) {
        return budgetBytes / UNLOADED_DIVISOR
                - unloadedBytes
                + Math.max(
                        0,
                        budgetBytes - usedBytes - (forLargeTenant ? budgetBytes / Purpose.LOADING.reserveDivisor : 0));
    }

    public boolean isSmall(long tenantBytes) {
        return tenantBytes <= budgetBytes / SMALL_TENANTS_IN_BUDGET;
    }

    boolean hasRoomToLoad(String tenant, long bytes) {
        return fits(tenant, bytes, Purpose.LOADING);
    }

    boolean hasRoomForUpkeep(String tenant, long bytes) {
        return (heldInCluster(tenant, Quota.GROUP_BYTES) + bytes) / UPKEEP_FACTOR <= limit(tenant, Quota.GROUP_BYTES)
                && fits(tenant, bytes, Purpose.UPKEEP);
    }

    void requireRoomForUpkeep(String tenant, long bytes) {
        if (bytes > 0 && !hasRoomForUpkeep(tenant, bytes)) {
            throw full();
        }
    }

    /** A quota refuses for good. A full node asks the client to try again, since that is no fault of the tenant's. */
    void requireRoom(String tenant, int groups, int members, long bytes) {
        require(tenant, Quota.GROUPS, groups, Errors.POLICY_VIOLATION);
        require(tenant, Quota.GROUP_MEMBERS, members, Errors.GROUP_MAX_SIZE_REACHED);
        require(tenant, Quota.GROUP_BYTES, bytes, Errors.POLICY_VIOLATION);
        if (bytes > 0 && !fits(tenant, bytes, Purpose.GROWTH)) {
            throw full();
        }
    }

    boolean hasRoomToGrow(String tenant, long bytes) {
        return heldInCluster(tenant, Quota.GROUP_BYTES) + bytes <= limit(tenant, Quota.GROUP_BYTES)
                && fits(tenant, bytes, Purpose.GROWTH);
    }

    long limit(String tenant, Quota quota) {
        return tenants.limit(tenant, quota);
    }

    private long heldInCluster(String tenant, Quota quota) {
        return holdings.here(tenant).of(quota) + holdings.elsewhere(tenant).of(quota);
    }

    private void require(String tenant, Quota quota, long more, Errors error) {
        long limit = limit(tenant, quota);
        if (more > 0 && heldInCluster(tenant, quota) + more > limit - holdings.reservedOf(limit)) {
            var refusal =
                    error.exception("Tenant %s has reached its quota: %s=%d.".formatted(tenant, quota.key(), limit));
            long left = limit - holdings.here(tenant).of(quota) - more;
            if (left >= 0) {
                refusal.initCause(new HeldElsewhereException(quota, left));
            }
            throw refusal;
        }
    }

    private static RuntimeException full() {
        return Errors.COORDINATOR_LOAD_IN_PROGRESS.exception("This node has no memory left for the tenant's groups.");
    }

    private boolean fits(String tenant, long bytes, Purpose purpose) {
        long held = holdings.here(tenant).bytes() + bytes;
        long borrowed = Math.max(0, unloadedBytes - budgetBytes / UNLOADED_DIVISOR);
        long free = budgetBytes - usedBytes - borrowed - bytes;
        return isSmall(held) ? free >= 0 : free >= budgetBytes / purpose.reserveDivisor + held / purpose.shareDivisor;
    }

    void add(String tenant, int journal, int groups, int members, long bytes) {
        holdings.add(tenant, journal, new Held(groups, members, bytes));
        usedBytes = usedBytes + bytes;
    }

    void addUnloaded(int groups, long bytes) {
        unloadedGroups = unloadedGroups + groups;
        unloadedBytes += bytes;
    }
}
