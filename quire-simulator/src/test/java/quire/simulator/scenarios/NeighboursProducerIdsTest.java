package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class NeighboursProducerIdsTest extends OneJournalStory {
    @Test
    void theGapBetweenATenantsIdsDoesNotShowHowManyOthersGot() {
        idFor("acme");
        cluster.runFor(ofSeconds(1));
        long first = idFor("acme");
        cluster.runFor(ofSeconds(2));
        long afterQuiet = idFor("acme");
        for (int i = 0; i < 777; i++) {
            a.broker().newProducerId("globex");
        }
        cluster.runFor(ofSeconds(2));

        assertThat(idFor("acme") - afterQuiet).isCloseTo(afterQuiet - first, within(100L));
    }

    private long idFor(String tenant) {
        return cluster.await(a.broker().newProducerId(tenant)).orElseThrow();
    }
}
