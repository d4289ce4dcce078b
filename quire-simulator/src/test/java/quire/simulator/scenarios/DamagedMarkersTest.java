package quire.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.OffsetRange;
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

    /** Only the lost marker told it from an abort. */
    @Test
    void aCommitAmongUnlistedAbortsIsNamedAndSetAsideBeforeItIsHidden() {
        transact("cancelled", false);
        transactAndStrikeTheMarker("paid", true);
        unlistEarlierAborts();
        loseWhatIsStruck();
        List<OffsetRange> named = rangesThatMayHideCommits();

        acceptTheLoss();

        assertThat(named).isNotEmpty();
        assertThat(committed()).isEmpty();
        assertThat(isSetAside("paid")).isTrue();
        assertThat(isSetAside("cancelled")).isFalse();
    }

    /** Once those aborts are unlisted, a scan takes it to end with its producer's next abort. */
    @Test
    void aCommitWithinAnotherProducersAbortIsSetAsideThoughNoAbortIsUnlistedYet() {
        var other = start("acme.other");
        succeed(other.write(orders, "cancelled"));
        transactAndStrikeTheMarker("paid", true);
        succeed(other.end(false));
        transact("cancelled too", false);
        loseWhatIsStruck();
        List<OffsetRange> named = rangesThatMayHideCommits();

        acceptTheLoss();

        assertThat(named).isNotEmpty();
        assertThat(isSetAside("paid")).isTrue();
        assertThat(committed()).containsExactly("paid");
    }

    @Test
    void aCommitAmongCommitsStaysAndIsNotSetAside() {
        transactAndStrikeTheMarker("paid", true);
        loseWhatIsStruck();
        List<OffsetRange> named = rangesThatMayHideCommits();

        acceptTheLoss();

        assertThat(named).isEmpty();
        assertThat(committed()).containsExactly("paid");
        assertThat(isSetAside("paid")).isFalse();
    }

    private List<OffsetRange> rangesThatMayHideCommits() {
        return a.broker().holdings().pieces().stream()
                .flatMap(piece -> piece.mayHideCommits().stream())
                .toList();
    }

    private boolean isSetAside(String text) {
        return a.filesHolding(text).stream().anyMatch(file -> file.startsWith("given-up-"));
    }

    @Test
    void anUnlistedAbortWithoutItsMarkerStaysHidden() {
        strikeTheMarkerOfAnUnlistedAbort();

        acceptTheLossOfWhatIsStruck();

        assertThat(markers()).anyMatch(Placeholder.MAY_HIDE_AN_ABORT::matches);
        assertThat(committed()).containsExactly("ordered", "paid");
    }

    @Test
    @ExpectedToFail(
            value = "Its marker is gone, and showing it could show an abort",
            withExceptions = AssertionError.class)
    void aCommitAmongUnlistedAbortsIsStillShown() {
        transact("cancelled", false);
        transactAndStrikeTheMarker("paid", true);
        unlistEarlierAborts();
        loseWhatIsStruck();

        acceptTheLoss();

        assertThat(committed()).isNotEmpty();
    }
}
