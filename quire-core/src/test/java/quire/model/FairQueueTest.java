package quire.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private final FairQueue<String> queue = new FairQueue<>();

    @Test
    void aQuietTenantGoesAheadOfAHotTenantsBacklog() {
        IntStream.range(0, 100).forEach(i -> queue.add("hot", "hot " + i, 1000));
        assertThat(take(2)).containsExactly("hot 0", "hot 1");

        queue.add("quiet", "quiet", 10);

        assertThat(take(2)).containsExactly("quiet", "hot 2");
    }

    @Test
    void tenantsShareByCostAndNotByCount() {
        IntStream.range(0, 100).forEach(_ -> {
            queue.add("large", "large", 1000);
            queue.add("small", "small", 100);
        });

        assertThat(Collections.frequency(take(55), "large")).isEqualTo(5);
    }

    @Test
    void inRoundsTenantsThatComeBackAtOnceDoNotStarveOneWithABacklog() {
        FairQueue<String> rounds = FairQueue.inRounds();
        IntStream.range(0, 100).forEach(_ -> rounds.add("backlog", "backlog", 10));
        List.of("a", "b", "c").forEach(tenant -> rounds.add(tenant, tenant, 10));

        List<String> served = Stream.generate(() -> Objects.requireNonNull(rounds.poll(_ -> true)))
                .peek(tenant -> rounds.add(tenant, tenant, 10))
                .limit(100)
                .toList();

        assertThat(Collections.frequency(served, "backlog")).isBetween(24, 26);
    }

    @Test
    void aTenantThatMayNotGoHoldsNobodyUp() {
        queue.add("full", "full", 1);
        queue.add("other", "other", 1);

        assertThat(queue.poll(tenant -> !tenant.equals("full"))).isEqualTo("other");
        assertThat(queue.poll(tenant -> !tenant.equals("full"))).isNull();
    }

    private List<String> take(int count) {
        return Stream.generate(() -> Objects.requireNonNull(queue.poll(_ -> true)))
                .limit(count)
                .toList();
    }
}
