package quire.kafka.quota;

import quire.broker.BusiestTenants;
import quire.feature.usage.Charge;

/** Tenants' present rates on this node, from the counts that are taken for their bills. Any thread may look. */
public final class TenantActivity {
    public final BusiestTenants readBytes = new BusiestTenants();
    public final BusiestTenants requests = new BusiestTenants();

    /** So a tenant that waits all the time has a rate of 1,000. */
    public final BusiestTenants throttledMillis = new BusiestTenants();

    void add(Charge charge, long waitedMillis) {
        String tenant = charge.payer().tenant();
        readBytes.add(tenant, charge.traffic().bytesOut());
        requests.add(tenant, charge.traffic().requests());
        throttledMillis.add(tenant, waitedMillis);
    }

    void advanceTo(long nowNanos) {
        readBytes.advanceTo(nowNanos);
        requests.advanceTo(nowNanos);
        throttledMillis.advanceTo(nowNanos);
    }
}
