package quire.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quire.flow.NodeCapacity.Cause;
import quire.model.metadata.NodeHealth;
import quire.model.metadata.Strain;

/** The node always carries just what its capacity allows. */
class NodeCapacityTest {
    private final NodeCapacity capacity = new NodeCapacity(1, Strain.NONE);

    @Test
    void onePauseCostsNothingHoweverLong() {
        run(2, 1000);
        run(20, 1);
        run(2, 1000);

        assertThat(capacity.strain(false)).isEqualTo(Strain.NONE);
    }

    @Test
    void aNodeThatIsLateForHalfAMinuteHasItsShareBackWithinHalfAMinute() {
        run(6, 4);
        assertThat(capacity.strain(false)).isEqualTo(new Strain(NodeHealth.SATURATED, 50));
        run(24, 4);
        assertThat(capacity.fraction()).isLessThan(0.1);

        run(30, 1);

        assertThat(capacity.strain(false)).isEqualTo(Strain.NONE);
    }

    @Test
    void aNodeThatFailsEveryTrialIsTriedEverMoreRarely() {
        assertThat(failedTrialsIn(3600)).isBetween(8, 12);
        assertThat(failedTrialsIn(4 * 3600)).isBetween(3, 5);
    }

    @Test
    void aPassingFaultDoesNotCostAWeakNodeItsLongPause() {
        failedTrialsIn(3600);
        double usual = capacity.fraction();

        run(30, 4);
        assertThat(capacity.fraction()).isLessThan(usual / 2);
        run(20, 1);

        assertThat(capacity.fraction()).isEqualTo(usual);
    }

    @Test
    void aStarvedNodeThatIsALittleLateIsCutToAQuarterInThreeSecondsAndRisesOnlyOnceItHasItsCoresBack() {
        run(2, 1.4, Cause.STARVATION);
        assertThat(capacity.fraction()).isEqualTo(1);
        run(1, 1.4, Cause.STARVATION);
        run(60, 1.05, Cause.STARVATION);
        assertThat(capacity.strain(false)).isEqualTo(new Strain(NodeHealth.LIMITED, 75));

        run(20, 1);

        assertThat(capacity.strain(false)).isEqualTo(Strain.NONE);
    }

    @Test
    void aStarvedNodeThatIsOnTimeKeepsItsShare() {
        run(60, 1.1, Cause.STARVATION);

        assertThat(capacity.strain(false)).isEqualTo(Strain.NONE);
    }

    @Test
    void aRestartEndsThePause() {
        failedTrialsIn(3600);

        capacity.noteRestart();
        assertThat(capacity.fraction()).isEqualTo(0.5);
        run(12, 1);

        assertThat(capacity.strain(false)).isEqualTo(Strain.NONE);
    }

    /** Of a node that is quick with up to 0.6 of a share, and very late with more. */
    private int failedTrialsIn(int seconds) {
        int cuts = 0;
        for (int second = 0; second < seconds; second++) {
            double before = capacity.fraction();
            run(1, before > 0.6 ? 4 : 1);
            cuts += capacity.fraction() < before ? 1 : 0;
        }
        return cuts;
    }

    private void run(int seconds, double ratio) {
        run(seconds, ratio, Cause.WEAKNESS);
    }

    private void run(int seconds, double ratio, Cause cause) {
        for (int second = 0; second < seconds; second++) {
            capacity.observe(new double[] {ratio}, 1, capacity.fraction(), cause);
        }
    }
}
