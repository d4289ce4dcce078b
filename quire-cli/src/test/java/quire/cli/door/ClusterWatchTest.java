package quire.cli.door;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.http.report.DoorReport;

class ClusterWatchTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 6, 9, 18, 30})
    void eachZoneHasAWatcherThoughNodesWereNumberedAcrossThemInTurn(int count) {
        List<DoorReport.Node> nodes = IntStream.rangeClosed(1, count)
                .mapToObj(id -> new DoorReport.Node(id, "zone" + id % 3, 9000 + id, "zone" + id % 3, false))
                .toList();

        assertThat(IntStream.range(0, 3)
                        .mapToObj(watcher -> ClusterWatch.whomToAsk(nodes, List.of(), watcher, 0)
                                .host()))
                .containsExactlyInAnyOrder("zone0", "zone1", "zone2");
    }

    @Test
    void withoutZonesEachHostHasAWatcher() {
        List<DoorReport.Node> nodes = IntStream.rangeClosed(1, 9)
                .mapToObj(id -> new DoorReport.Node(id, "host" + id % 3, 9000 + id, "", false))
                .toList();

        assertThat(IntStream.range(0, 3)
                        .mapToObj(watcher -> ClusterWatch.whomToAsk(nodes, List.of(), watcher, 0)
                                .host()))
                .containsExactlyInAnyOrder("host0", "host1", "host2");
    }
}
