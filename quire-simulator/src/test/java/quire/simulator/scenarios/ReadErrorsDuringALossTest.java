package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import quire.model.AdminCommand;
import quire.model.AdminResult;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** Reads fail for a while, just when an accepted loss is being carried out. Then they work again. */
class ReadErrorsDuringALossTest extends OneJournalStory {
    @Test
    void theChosenCopyIsNotTrimmedForThem() {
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
        cluster.runFor(ofSeconds(60));
        a.failReadsAt(-1);
        cluster.healAndSettle();

        assertThat(orders.consumeAll()).hasSameSizeAs(written).isEqualTo(written);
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
