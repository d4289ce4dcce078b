package quire.kafka.quota;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GroupRollsTest {
    private long seconds;
    private final GroupRolls rolls = new GroupRolls(() -> TimeUnit.SECONDS.toNanos(seconds));

    @Test
    void aNewGroupCountsBeforeTheCoordinatorListsIt() {
        assertThat(rolls.tryEnrol("acme", "acme.first", 1)).isTrue();

        seconds += 1;
        rolls.keepOnly(Set.of());

        assertThat(rolls.tryEnrol("acme", "acme.second", 1)).isFalse();
        assertThat(rolls.tryEnrol("acme", "acme.first", 1)).isTrue();
    }

    @Test
    void aTenantWhoseGroupsHaveAllGoneIsForgotten() {
        rolls.tryEnrol("acme", "acme.billing", 1);
        rolls.tryEnrol("trial", "trial.once", 1);

        seconds += 10;
        rolls.keepOnly(Set.of("acme"));

        assertThat(rolls.tenants()).containsExactly("acme");
    }
}
