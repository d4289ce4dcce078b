package quire.http.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quire.broker.BrokerStatus.StuckMove;
import quire.http.report.ClusterReport;
import quire.http.report.ClusterReport.Health;
import quire.model.metadata.Address;
import quire.model.metadata.Catalog;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Topic;

class DiagnosisTest {
    private final Scene scene = new Scene(5).journal(1, 2, 3).journal(3, 4, 5).journal(2, 4, 5);

    @Test
    void aJournalsRateIsUnknownWithoutItsLeaderButAnyReplicaCanTellItsSize() {
        Scene scene = new Scene(4)
                .journal(1, 2, 3)
                .traffic(1, 0, 500, 7_000)
                .traffic(2, 0, 0, 8_000)
                .traffic(3, 0, 0, 6_000);

        assertThat(scene.diagnose().journals().getFirst())
                .returns(500L, ClusterReport.Journal::bytesPerSecond)
                .returns(7_000L, ClusterReport.Journal::retainedBytes);
        assertThat(scene.silence(1).diagnose().journals().getFirst())
                .returns(null, ClusterReport.Journal::bytesPerSecond)
                .returns(8_000L, ClusterReport.Journal::retainedBytes);
        assertThat(scene.silence(2).silence(3).diagnose().journals().getFirst().retainedBytes())
                .isNull();
    }

    @Test
    void aHealthyClusterHasNothingToSay() {
        ClusterReport report = scene.diagnose();

        assertThat(report.health()).isEqualTo(Health.HEALTHY);
        assertThat(report.problems()).isEmpty();
        assertThat(report.controller()).isEqualTo(1);
    }

    @Test
    void aPartitionThatIsStuckBetweenHealthyJournalsIsNamed() {
        ClusterReport report =
                scene.stuck(1, 40, new StuckMove("acme.orders-3", 1, 0)).diagnose();

        assertThat(report.health()).isEqualTo(Health.UNAVAILABLE);
        assertThat(report.problems()).hasSize(2);
        assertThat(report.problems().getFirst()).contains("acme.orders-3", "from journal 1 to 0");
        assertThat(report.problems().getLast()).contains("40 in all");
    }

    @Test
    void aControllerThatMayVoteButIsNotHeardIsAProblem() {
        ClusterReport report = scene.hearOnly(1, 2).diagnose();

        assertThat(report.health()).isEqualTo(Health.DEGRADED);
        assertThat(report.problems()).containsExactly("controllers 1 and 3 are out of touch on the quorum port");
    }

    @Test
    void nodesThatAreInSyncButDoNotReachEachOtherAreAProblem() {
        ClusterReport report = scene.cut(4, 5).diagnose();

        assertThat(report.health()).isEqualTo(Health.DEGRADED);
        assertThat(report.problems()).containsExactly("nodes 4 and 5 are out of touch on the peer port");
    }

    @Test
    void aLeaderThatTheControllerHasRunningIsNotCalledGone() {
        Scene scene = new Scene(4).journal(4, 1, 2);

        assertThat(scene.silence(4).diagnose().problems().getFirst())
                .endsWith("leader 4 doesn't answer, though the controller has it running");
        assertThat(scene.fence(4).diagnose().problems().getFirst()).contains("leader 4 is gone");
    }

    @Test
    void theGroupsHiddenPartitionsAreNotCountedAsAffected() {
        var cluster = new ClusterState();
        cluster.apply(
                new ChangeSet(
                        1,
                        List.of(
                                new Change.PutTopic(new Topic("shop.orders", 1, 7, 0, new int[] {1, 1, 0}, Map.of())),
                                new Change.PutTopic(new Topic(Topic.GROUPS, 2, 7, 0, new int[] {2, 2, 2}, Map.of())))),
                ClusterState.Observer.NONE);

        assertThat(Diagnosis.of(scene.fence(4).survey(), cluster.catalog(), 3).problems())
                .contains("only two copies of journals 1, 2 (2 partitions, and some groups) are in sync");
    }

    @Test
    void aLostFollowerCostsOnlyTheSpareCopy() {
        ClusterReport report = scene.fence(4).diagnose();

        assertThat(report.health()).isEqualTo(Health.DEGRADED);
        assertThat(report.problems())
                .containsExactly("node 4 is down", "only two copies of journals 1, 2 (0 partitions) are in sync");
    }

    @Test
    void journalsThatLackASecondCopyAreNamedWithTheNodesThatTheyWaitFor() {
        ClusterReport report = scene.fence(4).fence(5).diagnose();

        assertThat(report.health()).isEqualTo(Health.UNAVAILABLE);
        assertThat(report.problems())
                .startsWith("no writes to journals 1, 2 (0 partitions): no second copy; waiting for nodes 4, 5");
        assertThat(report.journals().getFirst().health()).isEqualTo(Health.HEALTHY);
    }

    @Test
    void withoutAControllerItsLastWordIsNotBelieved() {
        ClusterReport report = scene.silence(1).restart(2).diagnose();

        assertThat(report.controller()).isNull();
        assertThat(report.problems().getFirst()).endsWith("1 of 3 may vote and 2 must; waiting for nodes 1, 2");
        assertThat(report.journals())
                .extracting(ClusterReport.Journal::health)
                .containsExactly(Health.UNAVAILABLE, Health.HEALTHY, Health.UNAVAILABLE);
    }

    @Test
    void oneFullDiskCostsACopyButTwoStopAJournal() {
        Scene scene = new Scene(3).journal(1, 2, 3).fill(3);
        assertThat(scene.diagnose().health()).isEqualTo(ClusterReport.Health.DEGRADED);

        ClusterReport report = scene.fill(2).diagnose();

        assertThat(report.health()).isEqualTo(ClusterReport.Health.UNAVAILABLE);
        assertThat(report.problems().getFirst()).endsWith("no disk space on nodes 2, 3");
    }

    @Test
    void aNodeThatNoControllerAnswersDoesNotCallTheClusterHealthy() {
        ClusterSurvey well = new Scene(3).journal(1, 2, 3).survey();
        var stale = new ClusterSurvey(
                0, well.topology(), well.controllers(), well.addresses(), well.reports(), Set.of(), false);

        ClusterReport report = Diagnosis.of(stale, new Catalog(), 3);

        assertThat(report.current()).isFalse();
        assertThat(report.health()).isEqualTo(ClusterReport.Health.DEGRADED);
    }

    @Test
    void copiesThatShareAZoneAreAProblemIfThereIsAnother() {
        Scene four = new Scene(4).journal(1, 2, 3).journal(1, 3, 4);

        assertThat(four.racks("a", "a", "b", "c").diagnose().problems())
                .singleElement()
                .asString()
                .startsWith("copies of journal 0 (0 partitions) share a rack or zone");
        assertThat(four.racks("a", "a", "b", "b").diagnose().problems()).isEmpty();
        assertThat(four.racks("a", "", "", "").diagnose().problems()).isEmpty();
    }

    @Test
    void copiesThatShareAHostAreAProblemIfThereIsAnother() {
        ClusterSurvey survey = new Scene(4).journal(1, 2, 3).journal(2, 3, 4).survey();
        survey.addresses().put(2, new Address("host1", 9096));

        assertThat(Diagnosis.of(survey, new Catalog(), 3).problems())
                .singleElement()
                .asString()
                .startsWith("copies of journal 0 (0 partitions) share a host");
    }
}
