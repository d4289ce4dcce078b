package quire.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import quire.broker.BrokerStatus.TenantLoad;
import quire.model.metadata.Topic;

class BusiestTenantsTest {
    private final BusiestTenants tenants = new BusiestTenants();

    @Test
    void groupsStateIsNoTenant() {
        advanceTo(0);
        tenants.add(Topic.GROUPS, 1000);
        tenants.add("acme", 10);
        advanceTo(2);

        assertThat(tenants.rates()).containsExactly(new TenantLoad("acme", 5));
    }

    @Test
    void aSmallTenantHasItsTrueRateInEveryPeriodAndNoneOnceItStops() {
        advanceTo(0);
        for (int second = 1; second <= 6; second++) {
            tenants.add("small", 350);
            advanceTo(second);
            assertThat(tenants.rates()).hasSize(second < 2 ? 0 : 1).allMatch(new TenantLoad("small", 350)::equals);
        }

        advanceTo(8);

        assertThat(tenants.rates()).isEmpty();
    }

    @Test
    void onlyTheTenBusiestAreKeptAndALatePeriodIsDividedByItsTrueLength() {
        advanceTo(0);
        for (int tenant = 1; tenant <= 1000; tenant++) {
            tenants.add("t" + tenant, 5L * tenant);
        }

        advanceTo(5);

        assertThat(tenants.rates())
                .hasSize(10)
                .startsWith(new TenantLoad("t1000", 1000))
                .endsWith(new TenantLoad("t991", 991));
        assertThat(tenants.rateOf("t7")).isEqualTo(7);
        assertThat(tenants.rateOf("idle")).isZero();
    }

    private void advanceTo(int second) {
        tenants.advanceTo(TimeUnit.SECONDS.toNanos(second));
    }
}
