package quire.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quire.simulator.SimulatedCluster;

/** Release 0.2.0 would show the messages of an unlisted abort whose marker a placeholder hides. */
class DamagedMarkersBeforeFinalisingTest extends DamagedMarkersStory {
    DamagedMarkersBeforeFinalisingTest() {
        super(SimulatedCluster.withNodes(6).unfinalised());
    }

    @Test
    void holesAmongUnlistedAbortsTakeWhatLiesBeforeThemAndSetItAsideOnce() {
        transact("earliest", true);
        transactAndStrikeTheMarker("cancelled first", false);
        strikeTheMarkerOfAnUnlistedAbort();

        acceptTheLossOfWhatIsStruck();

        assertThat(committed()).containsExactly("paid");
        assertThat(a.filesHolding("earliest"))
                .filteredOn(file -> file.startsWith("given-up-"))
                .hasSize(1);
    }
}
