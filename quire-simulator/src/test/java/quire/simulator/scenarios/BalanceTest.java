package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.NodeHealth;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Strain;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.Skew;

class BalanceTest {
    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(6).racks(3).journalsPerNode(4).start();
    private final List<SimulatedPartition> partitions = cluster.createTopic("events", 48, Map.of());
    private final SimulatedNode last = cluster.node(5);

    @Test
    void journalsAreSpreadOverNodesAndRacks() {
        assertThat(cluster.nodes()).allMatch(node -> node.journalsLed() == 4 && node.replicasHeld() == 12);
        assertThat(partitions)
                .allMatch(partition -> partition.replicas().stream()
                                .map(SimulatedNode::rack)
                                .distinct()
                                .count()
                        == 3);
    }

    @Test
    void aLostNodesJournalsAllMoveInOneCommitAndToSeveralNodes() {
        cluster.healAndSettle();
        var led = partitions.stream()
                .filter(partition -> partition.leader() == last)
                .toList();
        long version = cluster.metadataVersion();

        last.kill();
        cluster.runUntil(() -> cluster.metadataVersion() > version, ofSeconds(1));

        assertThat(last.journalsLed()).isZero();
        assertThat(led.stream().map(SimulatedPartition::leader).distinct()).hasSizeGreaterThan(2);
    }

    @Test
    void aNodeThatHasJustRestartedIsSparedTheJournalsOfTheNextToStop() {
        cluster.healAndSettle();
        last.restart();
        cluster.runFor(ofSeconds(1));
        cluster.runUntil(() -> last.broker().status().notReady().isEmpty(), ofSeconds(1));
        SimulatedNode next = partitions.stream()
                .filter(partition -> partition.replicas().contains(last))
                .map(SimulatedPartition::leader)
                .findFirst()
                .orElseThrow();

        next.stopCleanly();
        cluster.runUntil(() -> next.journalsLed() == 0, ofSeconds(1));

        assertThat(last.journalsLed()).isZero();
    }

    @Test
    void aRestartedNodeGetsItsShareBackAndThenNothingMoves() {
        last.restart();
        cluster.runFor(ofSeconds(15));
        long version = cluster.metadataVersion();
        cluster.runFor(ofSeconds(30));

        assertThat(cluster.nodes()).allMatch(node -> node.journalsLed() >= 3 && node.journalsLed() <= 5);
        assertThat(cluster.metadataVersion()).isEqualTo(version);
    }

    @Test
    void aNodesAbsenceMovesOnlyTheJournalsThatItLedAndTheyAllComeBack() {
        for (SimulatedNode node : cluster.nodes()) {
            cluster.healAndSettle();
            var leaders = partitions.stream().map(SimulatedPartition::leader).toList();
            var bystanders = partitions.stream()
                    .filter(partition -> partition.leader() != node)
                    .toList();
            var theirLeaders =
                    bystanders.stream().map(SimulatedPartition::leader).toList();

            node.kill();
            cluster.runFor(ofSeconds(15));
            assertThat(bystanders).map(SimulatedPartition::leader).isEqualTo(theirLeaders);

            node.restart();
            cluster.runFor(ofSeconds(15));
            assertThat(partitions).map(SimulatedPartition::leader).isEqualTo(leaders);
        }
    }

    @Test
    void aStragglerIsRelievedOfLeadershipAndTheNextControllerRemembers() {
        Skew skew = Skew.quiet(cluster, onePerJournal());
        last.slowDisk(ofMillis(60));

        cluster.runUntil(() -> last.journalsLed() == 0, ofSeconds(70));
        skew.stop();
        cluster.deposeController();
        cluster.runFor(ofSeconds(40));

        assertThat(last.journalsLed()).isZero();
    }

    @Test
    void aNodeThatWasSlowGetsItsCapacityBackByItself() {
        slowDownAndHeal();

        cluster.runUntil(() -> rowOfLast().health() == NodeHealth.HEALTHY, ofSeconds(20));

        assertThat(rowOfLast().strain().capacityPercent()).isEqualTo(100);
    }

    @Test
    void anOperatorCanGiveANodeItsCapacityBackAtOnce() {
        slowDownAndHeal();

        assertThat(cluster.administer(new AdminCommand.ResetCapacity(last.id())).isOk())
                .isTrue();
        cluster.runFor(ofSeconds(1));

        assertThat(rowOfLast().strain()).isEqualTo(Strain.NONE);
        assertThat(cluster.administer(new AdminCommand.ResetCapacity(99)).message())
                .isEqualTo("there is no node 99");
    }

    private void slowDownAndHeal() {
        Skew.quiet(cluster, onePerJournal());
        last.slowDisk(ofMillis(60));
        cluster.runUntil(() -> rowOfLast().health() == NodeHealth.FAULTY, ofSeconds(70));
        assertThat(cluster.administer(new AdminCommand.ResetCapacity(last.id())).message())
                .contains("is demoted");
        cluster.heal();
        cluster.runUntil(() -> rowOfLast().health() == NodeHealth.LIMITED, ofSeconds(20));
        assertThat(rowOfLast().strain().capacityPercent()).isLessThanOrEqualTo(50);
    }

    private NodeInfo rowOfLast() {
        return Objects.requireNonNull(cluster.topology().node(last.id()));
    }

    @Test
    void nodesThatAreAllSlowAreLeftAlone() {
        // A topic's first write changes its row.
        onePerJournal().forEach(partition -> partition.fill(1));
        cluster.runUntil(() -> partitions.getFirst().topic().keepsLeaders(), ofSeconds(1));
        cluster.healAndSettle();
        long version = cluster.decisions();

        Skew.quiet(cluster, onePerJournal());
        cluster.nodes().forEach(node -> node.slowDisk(ofMillis(60)));
        cluster.runFor(ofSeconds(50));

        assertThat(cluster.decisions()).isEqualTo(version);
    }

    private List<SimulatedPartition> onePerJournal() {
        return partitions.subList(0, cluster.topology().journals().size());
    }

    @Test
    void aFlappingNodeIsHeldBackForLonger() {
        for (int flaps = 0; flaps < 4; flaps++) {
            last.restart();
            cluster.runFor(ofSeconds(1));
            cluster.runUntil(() -> last.journalsLed() > 0, ofSeconds(30));
        }

        last.restart();
        cluster.runFor(ofSeconds(20));

        assertThat(last.journalsLed()).isZero();
    }

    @Test
    void aNodeInMaintenanceKeepsItsReplicasButHoldsNothingUp() {
        last.setDuty(NodeInfo.Duty.MAINTENANCE);
        cluster.runFor(ofSeconds(2));

        assertThat(last.replicasHeld()).isEqualTo(12);
        assertThat(partitions).noneMatch(partition -> partition.inSync().contains(last));
    }

    @Test
    void aNewNodeIsGivenReplicasAndLeaderships() {
        var newcomer = cluster.addNode();

        cluster.runUntil(() -> newcomer.replicasHeld() >= 7 && newcomer.journalsLed() >= 2, ofSeconds(30));
    }
}
