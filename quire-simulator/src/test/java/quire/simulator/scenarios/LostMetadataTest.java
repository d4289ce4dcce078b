package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.NodeInfo;
import quire.simulator.Attempt;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.storage.disk.SimulatedDisk;

/** The controllers, nodes 0 to 2, go back to an earlier state of the metadata. */
class LostMetadataTest {
    private SimulatedCluster cluster = SimulatedCluster.withNodes(5).start();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theControllerWaitsForTheOperatorWhenANodeKnowsMore(boolean onlyTheStoresKnow) {
        SimulatedPartition kept = cluster.createTopic("kept", 5, Map.of()).getFirst();
        Runnable rollBack = cluster.backUpControllers();
        SimulatedPartition lost = cluster.createPartition("alice.secret");
        lost.produce("secret").awaitAcknowledged();
        kept.produce("written after the backup").awaitAcknowledged();
        cluster.runFor(ofSeconds(1));
        if (onlyTheStoresKnow) {
            cluster.nodes().forEach(SimulatedNode::kill);
            cluster.nodes().forEach(SimulatedNode::loseBookmark);
        }
        rollBack.run();
        long version = cluster.metadataVersion();
        cluster.heal();
        cluster.runFor(ofSeconds(20));

        assertThat(cluster.metadataVersion()).isEqualTo(version);
        assertThat(cluster.node(4).broker().status().notReady().getFirst()).contains("metadata has gone back");

        cluster.acceptLossAtController();
        settle();
        assertThat(kept.consumeAll()).containsExactly("written after the backup");
        SimulatedPartition fresh = cluster.createPartition("bob.inbox");
        assertThat(fresh.id()).isGreaterThan(lost.id());
        assertThat(fresh.consumeAll()).isEmpty();
        if (!onlyTheStoresKnow) {
            assertThat(cluster.node(4).lastWords()).contains("start it again");
        }
        assertEveryJournalTakesWrites();
    }

    @Test
    void aChangeThatLeftNoTraceInAnyStoreIsMissedToo() {
        SimulatedPartition deleted = cluster.createPartition("deleted");
        Runnable rollBack = cluster.backUpControllers();
        cluster.administer(new AdminCommand.DeleteTopic(deleted.topic().number()));
        cluster.runFor(ofSeconds(1));
        cluster.nodes().forEach(SimulatedNode::kill);
        rollBack.run();
        cluster.heal();
        cluster.runFor(ofSeconds(10));

        assertThat(cluster.node(0).broker().status().notReady().getFirst()).contains("metadata has gone back");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-01T00:00:00Z", "1970-01-01T00:00:00Z", "2200-01-01T00:00:00Z"})
    void noIdOrEpochIsUsedAgainThoughLossIsAcceptedTwiceWhileAllWhoKnewAreDown(String clock) {
        cluster.setWallClock(Instant.parse(clock));
        cluster.createTopic("kept", 5, Map.of());
        Runnable rollBack = backUpControllersWithTheirStores();
        List<Long> topics = new ArrayList<>();
        List<Long> producers = new ArrayList<>();
        List<Integer> epochs = new ArrayList<>();
        for (int history = 0; history < 3; history++) {
            topics.add(cluster.createPartition("added").topic().number());
            producers.add(
                    cluster.administer(new AdminCommand.ReserveProducerIds(1)).value());
            epochs.add(cluster.topology().journal(0).epoch());

            cluster.nodes().forEach(SimulatedNode::kill);
            rollBack.run();
            cluster.acceptLossInQuorum();
            cluster.nodes().subList(0, 3).forEach(SimulatedNode::start);
            cluster.runFor(ofSeconds(15));
        }

        assertThat(List.of(topics, producers, epochs))
                .allSatisfy(used -> assertThat(used).doesNotHaveDuplicates());
        if (clock.startsWith("2027")) {
            assertThat(epochs).isSorted();
        }
    }

    @Test
    void partitionsThatAreAddedAgainAreNewOnes() {
        cluster.createTopic("filler", 5, Map.of());
        SimulatedPartition first = cluster.createPartition("orders");
        Runnable rollBack = cluster.backUpControllers();
        SimulatedPartition lost = growByOne(first);
        lost.produce("lost").awaitAcknowledged();
        rollBack.run();
        cluster.acceptLossInQuorum();
        settle();

        SimulatedPartition added = growByOne(first);
        assertThat(added.id()).isNotEqualTo(lost.id());
        assertThat(added.consumeAll()).isEmpty();
        cluster.runUntil(() -> lost.leader().statusOf(lost).partitions() == 0, ofSeconds(5));
    }

    @Test
    void aJournalThatMovedInTheLostHistoryKeepsItsMessages() {
        SimulatedPartition orders =
                cluster.createPartitionOn("orders", Map.of(), cluster.nodes().subList(0, 3));
        Runnable rollBack = cluster.backUpControllers();
        cluster.addNode();
        cluster.healAndSettle();
        cluster.nodes().subList(0, 3).forEach(node -> node.setDuty(NodeInfo.Duty.DECOMMISSION));
        cluster.runUntil(() -> orders.row().replicas().stream().allMatch(id -> id >= 3), ofSeconds(60));
        orders.produce("moved").awaitAcknowledged();
        cluster.runFor(ofSeconds(2));
        rollBack.run();
        cluster.acceptLossInQuorum();
        settle();

        assertThat(orders.consumeAll()).containsExactly("moved");
    }

    /** The controllers' machines go back as a whole, so they hold stale logs of a journal that has since left them. */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void staleLogsDoNotWinWhileAJournalsRealHoldersAreBeingStartedAgain(boolean holdersAreNew, boolean quorumKnows) {
        cluster = SimulatedCluster.withNodes(holdersAreNew ? 3 : 6).start();
        List<SimulatedNode> controllers = List.copyOf(cluster.nodes().subList(0, 3));
        SimulatedPartition orders = cluster.createPartitionOn("orders", Map.of(), controllers);
        Runnable rollBack = backUpControllersWithTheirStores();
        while (cluster.nodes().size() < 6) {
            cluster.addNode();
        }
        cluster.healAndSettle();
        controllers.forEach(node -> node.setDuty(NodeInfo.Duty.DECOMMISSION));
        cluster.runUntil(() -> orders.row().replicas().stream().allMatch(id -> id >= 3), ofSeconds(60));
        orders.produce("moved").awaitAcknowledged();
        rollBack.run();
        cluster.runFor(ofSeconds(5));
        if (quorumKnows) {
            cluster.acceptLossInQuorum();
        }
        controllers.forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(5));
        if (!quorumKnows) {
            cluster.acceptLossAtController();
        }
        cluster.runFor(ofSeconds(30));
        assertThat(cluster.node(5).lastWords()).contains("start it again");
        settle();

        assertThat(orders.consumeAll()).containsExactly("moved");
    }

    @Test
    void aJournalThatIsMadeAgainTakesNothingFromTheLostOneWithItsId() {
        Runnable rollBack = cluster.backUpControllers();
        cluster.createTopic("lost", 5, Map.of())
                .forEach(partition -> partition.produce("lost").awaitAcknowledged());
        int lostEpoch = cluster.topology().journal(0).epoch();
        cluster.node(4).kill();
        SimulatedDisk oldCopy = cluster.node(4).copyDisk();
        rollBack.run();
        cluster.acceptLossInQuorum();
        settle();
        List<SimulatedPartition> fresh = cluster.createTopic("fresh", 5, Map.of());
        cluster.node(4).replaceDisk(oldCopy);
        cluster.healAndSettle();

        assertThat(cluster.topology().journal(0).epoch()).isGreaterThan(lostEpoch);
        assertThat(fresh)
                .allSatisfy(partition -> assertThat(partition.consumeAll()).isEmpty());
        assertEveryJournalTakesWrites();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatReturnsAfterTheOthersHaveGoneOnUnawaresIsNoticed(boolean wasOnlyPaused) {
        List<SimulatedPartition> kept = cluster.createTopic("kept", 5, Map.of());
        Runnable rollBack = backUpControllersWithTheirStores();
        List<SimulatedPartition> lost = cluster.createTopic("alice.secret", 5, Map.of());
        lost.forEach(partition -> partition.produce("secret").awaitAcknowledged());
        cluster.nodes().subList(3, 5).forEach(wasOnlyPaused ? SimulatedNode::pause : SimulatedNode::kill);
        rollBack.run();
        cluster.nodes().subList(0, 3).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(15));
        List<SimulatedPartition> fresh = cluster.createTopic("bob.inbox", 5, Map.of());

        cluster.heal();
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.node(3).broker().status().notReady().getFirst()).contains("another version");

        cluster.acceptLossAtController();
        settle();
        assertThat(fresh)
                .allSatisfy(partition -> assertThat(partition.consumeAll()).isEmpty());
        kept.forEach(partition -> partition.produce("again").awaitAcknowledged());
    }

    /** A power cut may take the bookmark, or leave it and take the record that the replica was dropped. */
    @Test
    void aReplicaThatTheOthersWentOnWithoutIsCopiedAfreshThoughItsBookmarkIsGone() {
        SimulatedNode absent = cluster.node(3);
        SimulatedPartition orders =
                cluster.createPartitionOn("orders", Map.of(), List.of(cluster.node(0), cluster.node(1), absent));
        Runnable rollBack = backUpControllersWithTheirStores();
        for (int failover = 0; failover < 4; failover++) {
            orders.leader().restart();
            cluster.healAndSettle();
        }
        orders.produce("lost").awaitAcknowledged();
        cluster.nodes().subList(3, 5).forEach(SimulatedNode::kill);
        absent.loseBookmark();
        rollBack.run();
        cluster.nodes().subList(0, 3).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(15));
        assertThat(orders.row().hasLeader()).isFalse();
        absent.declareLost();
        orders.produce("written since").awaitAcknowledged();

        cluster.heal();
        cluster.runFor(ofSeconds(5));
        Map<Integer, List<Integer>> announced = cluster.forksAtController();
        cluster.acceptLossAtController();
        settle();

        assertThat(announced.get(orders.journal()))
                .contains(cluster.node(0).id(), cluster.node(1).id())
                .doesNotContain(absent.id());
        assertThat(announced.keySet())
                .containsExactlyInAnyOrderElementsOf(
                        absent.broker().cluster().lineage().era().forkedJournals());
        assertThat(orders.consumeAll()).containsExactly("written since");
    }

    @Test
    void aDeposedControllerDoesNotTakeItsOwnLagForALoss() {
        SimulatedNode deposed = cluster.activeController();
        cluster.nodes().subList(0, 3).stream()
                .filter(node -> node != deposed)
                .forEach(node -> cluster.network().cut(deposed, node));
        cluster.deposeController();
        cluster.createPartition("orders");

        for (int step = 0; step < 100; step++) {
            cluster.runFor(ofSeconds(1).dividedBy(20));
            assertThat(cluster.node(4).broker().status().notReady()).noneMatch(reason -> reason.contains("gone back"));
        }
    }

    /** Every node sweeps its disk after a deletion. */
    @Test
    void numbersThatAreSkippedOrSpentOnGrowthAreNotTakenForDeletedTopics() {
        SimulatedPartition orders = cluster.createPartition("orders");
        cluster.deposeController();
        growByOne(orders);
        cluster.node(4).restart();
        settle();

        assertThat(cluster.nodes())
                .allMatch(node -> node.broker().cluster().catalog().deletions() == 0);
    }

    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("lost.metadata.seeds", 20));
    }

    /** The stores are all sound, so only the topics that the controllers forget may lose anything. */
    @ParameterizedTest
    @MethodSource("seeds")
    void keptTopicsLoseNoMessageWhoeverIsDownOrWriting(long seed) {
        cluster = SimulatedCluster.withNodes(5).seed(seed).start();
        Random random = new Random(seed);
        List<SimulatedPartition> kept = cluster.createTopic("kept", 5, Map.of());
        List<Attempt> attempts = new ArrayList<>();
        Runnable rollBack = cluster.backUpControllers();
        for (int loss = 0; loss < 2; loss++) {
            for (int step = 0; step < 6; step++) {
                SimulatedPartition added = cluster.createPartition("added" + step);
                assertThat(added.consumeAll()).isEmpty();
                added.produce("forgotten").awaitAcknowledged();
                cluster.node(random.nextInt(5)).restart();
                kept.forEach(partition -> attempts.add(partition.produce(partition + " " + attempts.size())));
                cluster.healAndSettle();
            }
            kept.forEach(partition -> attempts.add(partition.produce(partition + " " + attempts.size())));
            cluster.runFor(ofSeconds(1).dividedBy(random.nextInt(100, 2000)));
            for (SimulatedNode node : cluster.nodes().subList(3, 5)) {
                List.<Runnable>of(node::kill, node::pause, node::losePower, () -> {})
                        .get(random.nextInt(4))
                        .run();
            }
            rollBack.run();
            boolean quorumKnows = random.nextBoolean();
            if (quorumKnows) {
                cluster.acceptLossInQuorum();
            }
            cluster.nodes().subList(0, 3).forEach(SimulatedNode::start);
            cluster.runFor(ofSeconds(random.nextInt(3, 12)));
            if (!quorumKnows) {
                cluster.acceptLossAtController();
            }
            cluster.runFor(ofSeconds(random.nextInt(1, 12)));
            settle();
        }

        List<String> read = kept.stream()
                .flatMap(partition -> partition.consumeAll().stream())
                .toList();
        assertThat(attempts.stream().filter(Attempt::wasAcknowledged).map(Attempt::text))
                .isNotEmpty()
                .isSubsetOf(read);
        assertThat(read).doesNotHaveDuplicates().doesNotContain("forgotten");
        assertEveryJournalTakesWrites();
    }

    private Runnable backUpControllersWithTheirStores() {
        cluster.runFor(ofSeconds(1));
        Runnable metadata = cluster.backUpControllers();
        List<SimulatedDisk> disks = cluster.nodes().subList(0, 3).stream()
                .map(SimulatedNode::copyDisk)
                .toList();
        return () -> {
            metadata.run();
            for (int id = 0; id < 3; id++) {
                cluster.node(id).replaceDisk(disks.get(id));
            }
        };
    }

    private SimulatedPartition growByOne(SimulatedPartition first) {
        cluster.administer(new AdminCommand.GrowTopic(first.topic().number(), 2));
        long id = first.topic().partitionId(1);
        return cluster.partitions().stream()
                .filter(partition -> partition.id() == id)
                .findFirst()
                .orElseThrow();
    }

    private void settle() {
        cluster.heal();
        cluster.runFor(ofSeconds(3));
        cluster.healAndSettle();
    }

    private void assertEveryJournalTakesWrites() {
        cluster.awaitPreferredLeaders();
        cluster.createTopic("probe", cluster.topology().journals().size(), Map.of())
                .forEach(partition -> partition.produce("probe").awaitAcknowledged());
    }
}
