package quire.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.entry.Abort;
import quire.model.entry.Placeholder;
import quire.simulator.SimulatedCluster;

class DamagedMarkersTest extends DamagedMarkersStory {
    DamagedMarkersTest() {
        super(SimulatedCluster.withNodes(6));
    }

    @Test
    void holesWithinAnAbortedTransactionTakeNoIntactMessages() {
        succeed(till.write(orders, "cancelled"));
        List<String> written = orders.fill(100);
        succeed(till.end(false));
        struck.addAll(List.of(written.get(30), written.get(50)));
        List<String> lostFiles =
                struck.stream().flatMap(text -> a.filesHolding(text).stream()).toList();
        List<String> intact = written.stream()
                .filter(text -> Collections.disjoint(a.filesHolding(text), lostFiles))
                .toList();

        acceptTheLossOfWhatIsStruck();

        assertThat(orders.consumeCommitted())
                .hasSizeGreaterThan(60)
                .containsAll(intact)
                .doesNotContain("cancelled");
    }

    @Test
    void anAbortGetsItsMarkerBack() {
        transact("ordered", true);
        transactAndStrikeTheMarker("cancelled", false);
        transact("paid", true);
        List<Abort> before = abortMarkers();

        acceptTheLossOfWhatIsStruck();

        assertThat(abortMarkers()).hasSize(1).isEqualTo(before);
        assertThat(committed()).containsExactly("ordered", "paid");
    }

    @Test
    @ExpectedToFail(value = "Only the lost marker told it from an abort", withExceptions = AssertionError.class)
    void aCommitAmongUnlistedAbortsIsReadThoughItsMarkerIsLost() {
        transact("cancelled", false);
        transactAndStrikeTheMarker("paid", true);
        unlistEarlierAborts();

        acceptTheLossOfWhatIsStruck();

        assertThat(committed()).containsExactly("paid");
    }

    @Test
    void anUnlistedAbortWithoutItsMarkerStaysHidden() {
        strikeTheMarkerOfAnUnlistedAbort();

        acceptTheLossOfWhatIsStruck();

        assertThat(markers()).anyMatch(Placeholder.MAY_HIDE_AN_ABORT::matches);
        assertThat(committed()).containsExactly("ordered", "paid");
    }
}
