package quire.simulator.scenarios;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** Reads fail for a while, just when an accepted loss is being carried out. Then they work again. */
class ReadErrorsDuringALossTest extends OneJournalStory {
    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void theChosenCopyIsNotTrimmedForThem(int minutes) {
        List<String> written = acceptTheOnlyCopyAsItsReadsBeginToFail();
        cluster.runFor(ofMinutes(minutes));
        a.failReadsAt(-1);
        cluster.healAndSettle();

        assertThat(orders.consumeAll()).hasSameSizeAs(written).isEqualTo(written);
    }

    @Test
    void theChosenCopyIsTrimmedIfTheOperatorAcceptsThatLossToo() {
        List<String> written = acceptTheOnlyCopyAsItsReadsBeginToFail();
        cluster.runFor(ofMinutes(1));
        assertThat(a.statusOf(orders).waitingFor()).contains("accept-loss");
        assertThat(a.broker().holdings().pieces().getFirst().damaged()).isNotEmpty();

        cluster.administer(new AdminCommand.AcceptLoss(orders.journal()));
        cluster.healAndSettle();

        assertThat(orders.consumeAll()).isNotEmpty().endsWith(written.getLast());
    }

    @Test
    void severalDamagedBatchesInTheOnlyCopyTakeNothingBetweenThem() {
        List<String> written = orders.fill(100);
        cluster.runFor(ofSeconds(10));
        List.of(b, c).forEach(SimulatedNode::wipeDisk);
        for (int message : List.of(10, 30, 50)) {
            String file = a.filesHolding(written.get(message)).getFirst();
            a.damageDisk(disk -> {
                disk.flipBit(file, 4000);
                return "flipped a bit";
            });
        }
        a.restart();
        cluster.heal();
        cluster.runFor(ofSeconds(20));

        cluster.administer(new AdminCommand.AcceptLoss(orders.journal()));
        cluster.healAndSettle();

        assertThat(orders.consumeAll()).filteredOn(written::contains).hasSize(97);
        assertThat(givenUpFiles(a, written.getFirst())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatIsGivenUpRejoinsAndKeepsWhatItCannotReadUntilItsTopicIsDeleted(boolean errorsPass) {
        List<String> written = orders.fill(100);
        cluster.runFor(ofSeconds(10));
        c.kill();
        List.of(a, b).forEach(SimulatedNode::wipeDisk);
        List.of(a, b).forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(10));
        cluster.administer(new AdminCommand.AcceptLoss(orders.journal()));
        String segment = c.filesHolding(written.get(20)).getFirst();
        c.damageDisk(disk -> disk.breakSectorHolding(written.get(20)));
        c.start();
        cluster.runFor(ofMinutes(1));
        c.restart();
        cluster.runFor(ofMinutes(15));

        assertThat(c.broker().status().notReady()).isEmpty();
        assertThat(c.broker().status().warnings()).anyMatch(why -> why.contains("refuses to read"));
        assertThat(givenUpFiles(c, written.get(20))).isEmpty();
        assertThat(givenUpFiles(c, written.getLast())).isNotEmpty();
        if (errorsPass) {
            c.damageDisk(disk -> {
                disk.breakSector(segment, -1);
                return "reads work again";
            });
            cluster.runFor(ofMinutes(1));
            assertThat(written).allMatch(text -> givenUpFiles(c, text).size() == 1);
        }

        cluster.administer(new AdminCommand.DeleteTopic(orders.topic().number()));
        cluster.runFor(ofMinutes(3));
        assertThat(written).allMatch(text -> c.filesHolding(text).isEmpty());
        assertThat(c.broker().status().warnings()).isEmpty();
    }

    private static List<String> givenUpFiles(SimulatedNode node, String text) {
        return node.filesHolding(text).stream()
                .filter(file -> file.startsWith("given-up-"))
                .toList();
    }

    private List<String> acceptTheOnlyCopyAsItsReadsBeginToFail() {
        List<String> written = orders.fill(100);
        cluster.runFor(ofSeconds(10));
        var copy = a.copyDisk();
        a.kill();
        cluster.runUntil(() -> !orders.inSync().contains(a), ofSeconds(15));
        orders.produce("lost").awaitAcknowledged();
        cluster.runFor(ofSeconds(5));
        List.of(b, c).forEach(SimulatedNode::wipeDisk);
        a.replaceDisk(copy);
        cluster.heal();
        cluster.runFor(ofSeconds(10));

        a.failReadsAt(4000);
        assertThat(cluster.administer(new AdminCommand.AcceptLoss(orders.journal())))
                .matches(AdminResult::isOk);
        return written;
    }

    /** Its journal is healthy and nothing waits for the copy, so there is never a reason to leave anything out. */
    @Test
    void aForgottenTopicIsSetAsideWholeThoughReadsGaveWrongBytes() {
        cluster.createTopic("kept", 20, Map.of());
        int journals = cluster.topology().journals().size();
        Runnable rollBack = cluster.backUpControllers();
        SimulatedPartition forgotten = cluster.createPartition("forgotten");
        assertThat(forgotten.journal()).isLessThan(journals);
        List<String> written = forgotten.fill(100);
        cluster.runFor(ofSeconds(10));
        List<SimulatedNode> holders = forgotten.inSync();
        holders.forEach(SimulatedNode::restart);
        cluster.healAndSettle();

        rollBack.run();
        cluster.heal();
        cluster.runFor(ofSeconds(10));
        Runnable flipBits = bitFlipsOn(holders);
        flipBits.run();
        cluster.acceptLossAtController();
        cluster.heal();
        cluster.runFor(ofSeconds(5));
        cluster.heal();
        cluster.runFor(ofSeconds(15));
        flipBits.run();
        cluster.runFor(ofSeconds(70));

        assertThat(written)
                .allSatisfy(text -> assertThat(
                                cluster.nodes().stream().flatMap(node -> node.filesHolding(text).stream()))
                        .anyMatch(file -> file.startsWith("given-up-")));
    }

    /** A second run undoes the first. */
    private static Runnable bitFlipsOn(List<SimulatedNode> nodes) {
        Map<SimulatedNode, String> files = nodes.stream()
                .collect(Collectors.toMap(
                        node -> node,
                        node -> node.filesHolding("%500d".formatted(20)).getFirst()));
        return () -> nodes.forEach(node -> node.damageDisk(disk -> {
            disk.flipBit(requireNonNull(files.get(node)), 4000);
            return "flipped a bit";
        }));
    }
}
