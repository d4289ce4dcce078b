package quire.http.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantId;
import quire.model.metadata.Tenants;

class TenantInventoriesTest {
    private static final Inventory OWN = new Inventory(List.of(), List.of(), List.of(), true, true);
    private static final Inventory SHARED = new Inventory(List.of(), List.of(), List.of(), true, false);

    private Tenants tenants = withAcme(1);
    private long nanos;
    private final TenantInventories inventories =
            new TenantInventories(() -> tenants, _ -> OWN, () -> SHARED, () -> nanos);

    @Test
    void aCrowdOfScrapesHasTheNodesAskedOnlyAFewTimesASecond() {
        assertThat(scrape(100))
                .startsWith(OWN)
                .filteredOn(OWN::equals)
                .hasSizeLessThanOrEqualTo(TenantInventories.FRESH_PER_SECOND + 1);

        nanos += TimeUnit.SECONDS.toNanos(1);

        assertThat(scrape(1)).containsExactly(OWN);
    }

    @Test
    void aTenantIsNeverGivenWhatWasFoundBeforeItHadItsName() {
        assertThat(scrape(100)).endsWith(SHARED);

        tenants = withAcme(2);

        assertThat(scrape(1)).containsExactly(OWN);
    }

    private List<Inventory> scrape(int times) {
        return Stream.generate(() -> inventories.covering("acme").inventory())
                .limit(times)
                .toList();
    }

    private static Tenants withAcme(long id) {
        return Tenants.of(List.of(new Tenant("acme", List.of(), Map.of()).withId(new TenantId(id, id))));
    }
}
