package quire.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.http.report.ClusterReport;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeHealth;
import quire.model.metadata.NodeInfo;

class HealthCommandTest {
    @Test
    void warnsOfAHostThatHasMostControllers() {
        assertThat(verdictWithControllers(Set.of(1, 2, 3))).contains("most controllers are on host1");
        assertThat(verdictWithControllers(Set.of(1, 3, 5))).doesNotContain("warning");
        assertThat(verdictWithControllers(Set.of(1, 2, 3, 4, 5))).doesNotContain("warning");
    }

    /** Of three hosts with two nodes each. */
    private static String verdictWithControllers(Set<Integer> controllers) {
        List<ClusterReport.Node> nodes = IntStream.rangeClosed(1, 6)
                .mapToObj(id -> new ClusterReport.Node(
                        id,
                        "host" + (id + 1) / 2 + ":" + (9000 + 4 * id),
                        "",
                        ClusterReport.NodeState.READY,
                        NodeHealth.HEALTHY,
                        NodeCondition.HEALTHY,
                        100,
                        NodeInfo.Duty.NORMAL,
                        controllers.contains(id),
                        0,
                        0,
                        0,
                        null))
                .toList();
        return HealthCommand.verdict(
                new ClusterReport(ClusterReport.Health.HEALTHY, List.of(), 1, 1, true, 1, 0, 0, nodes, List.of()));
    }
}
