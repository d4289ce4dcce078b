package quire.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quire.broker.BrokerStatus.Damage;
import quire.broker.BrokerStatus.Reach;
import quire.broker.BrokerStatus.ReplicaStatus;
import quire.broker.BrokerStatus.Role;
import quire.cli.JournalCommand.Details;
import quire.cli.JournalCommand.Replica;
import quire.http.ClusterReport;
import quire.model.Floor;
import quire.model.JournalKind;

class LossPreviewTest {
    private static final Floor COMMITTED = new Floor(1, 50);

    @Test
    void itSaysWhichLogIsKeptHowMuchThatLacksAndWhatBecomesOfTheOthers() {
        String preview =
                preview(null, log(1, 1, 20, new Floor(1, 20)), log(2, 1, 30, new Floor(1, 30)), new Replica(3, null));

        assertThat(preview)
                .contains(
                        "from node 2's log, of 30 entries",
                        "AT LEAST 20 COMMITTED",
                        "Node 1's log, of 20 entries",
                        "Node 3 shows no log");
    }

    @Test
    void aLaterEpochCountsForNothingIfNothingWasWrittenInIt() {
        assertThat(preview(null, log(1, 3, 21, new Floor(1, 20)), log(2, 1, 50, COMMITTED)))
                .contains("from node 2's log")
                .doesNotContain("LACKS");
    }

    @Test
    void aLeaderKeepsItsLog() {
        assertThat(preview(1, log(1, 3, 21, new Floor(1, 20)), log(2, 1, 50, COMMITTED)))
                .contains("from node 1's log");
    }

    private static Replica log(int node, int lastEpoch, long end, Floor lastWritten) {
        var reach = new Reach(lastWritten, new Floor(lastEpoch, end), COMMITTED);
        return new Replica(
                node, new ReplicaStatus(7, Role.LEADERLESS, 4, end, end, 0, 1, 0, 0, 100, Damage.NONE, "", reach));
    }

    private static String preview(@Nullable Integer leader, Replica... replicas) {
        var journal = new ClusterReport.Journal(
                7,
                JournalKind.QUIET,
                ClusterReport.Health.UNAVAILABLE,
                4,
                leader,
                List.of(1, 2, 3),
                List.of(),
                null,
                1,
                null,
                null,
                "");
        return LossPreview.of(new Details(journal, List.of(replicas)));
    }
}
