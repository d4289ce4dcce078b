package quire.http.health;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.model.metadata.NodeHealth.HEALTHY;
import static quire.model.metadata.NodeHealth.LIMITED;
import static quire.model.metadata.NodeHealth.OVERLOADED;
import static quire.model.metadata.NodeHealth.SATURATED;
import static quire.model.metadata.NodeHealth.SILENT;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.http.report.ClusterReport.Node;
import quire.http.report.ClusterReport.NodeState;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeHealth;
import quire.model.metadata.NodeInfo.Duty;

class OverloadsTest {
    @Test
    void aNodeThatKeepsUpWithLessIsNoProblem() {
        assertThat(problems(LIMITED, HEALTHY, HEALTHY, HEALTHY)).isEmpty();
    }

    @Test
    void lateNodesAreNamedWhileTheirZonesHaveRoom() {
        assertThat(problems(SATURATED, HEALTHY, OVERLOADED, HEALTHY))
                .satisfiesExactly(
                        first -> assertThat(first)
                                .startsWith("node 0 is saturated")
                                .contains("40%"),
                        second -> assertThat(second).startsWith("node 2 is overloaded"));
    }

    @Test
    void aZoneIsFullIfNoneOfItsNodesCanTakeWhatOneMustShed() {
        assertThat(problems(OVERLOADED, SILENT, HEALTHY, HEALTHY))
                .singleElement()
                .asString()
                .startsWith("zone z0 is full");
    }

    @Test
    void aFullClusterIsOneProblem() {
        assertThat(problems(OVERLOADED, OVERLOADED, OVERLOADED, OVERLOADED))
                .singleElement()
                .asString()
                .startsWith("all nodes are full");
    }

    /** Each zone has two nodes. */
    private static List<String> problems(NodeHealth... verdicts) {
        return Overloads.among(IntStream.range(0, verdicts.length)
                .mapToObj(id -> new Node(
                        id,
                        "",
                        "z" + id / 2,
                        NodeState.READY,
                        verdicts[id],
                        NodeCondition.HEALTHY,
                        40,
                        Duty.NORMAL,
                        false,
                        0,
                        0,
                        0,
                        null))
                .toList());
    }
}
