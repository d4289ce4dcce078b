package quire.controller.election;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.controller.commit.PendingCommit;
import quire.controller.health.HealthTable;
import quire.controller.membership.FailureDetector;
import quire.controller.move.PartitionMover;
import quire.controller.policy.MovePolicy;
import quire.model.metadata.Address;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

class ManyVacanciesTest {
    private static final int JOURNALS = 30_000;

    /** Processor time, which a busy machine doesn't stretch. The limit is some twenty times what it takes. */
    @Test
    void aFailoverDoesNotVisitEveryJournalForEachVacancy() {
        var nodes = new TreeMap<Integer, NodeInfo>();
        for (int id = 0; id < 3; id++) {
            nodes.put(
                    id,
                    new NodeInfo(
                            new Member(id, 1, 1),
                            new Address("node" + id, 9092),
                            "",
                            NodeInfo.Liveness.LIVE,
                            NodeInfo.Duty.NORMAL));
        }
        List<NodeInfo> all = List.copyOf(nodes.values());
        List<JournalRow> rows = IntStream.range(0, JOURNALS)
                .mapToObj(id -> JournalRow.create(id, JournalKind.QUIET, all))
                .toList();
        var pending = new PendingCommit(new Topology(nodes, rows));
        pending.put(all.getFirst().with(NodeInfo.Liveness.FENCED));
        var state = new ClusterState();
        var detector = new FailureDetector(1500, 60_000);
        var elector = new LeaderElector(
                detector,
                new MovePolicy(
                        state, detector, new HealthTable(_ -> true, () -> 0), new PartitionMover(state, (_, _) -> {})));

        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        elector.fillVacancies(pending);
        long spent = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;

        assertThat(Duration.ofNanos(spent)).isLessThan(Duration.ofSeconds(5));
        assertThat(pending.journals().stream().collect(groupingBy(JournalRow::leader, counting())))
                .isEqualTo(Map.of(1, JOURNALS / 2L, 2, JOURNALS / 2L));
    }
}
