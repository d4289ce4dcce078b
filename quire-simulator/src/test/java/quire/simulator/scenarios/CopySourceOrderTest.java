package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quire.model.OffsetRange;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.JournalRow;
import quire.protocol.ControlMessage.AboutJournal;
import quire.protocol.CopyMessage;
import quire.protocol.CopyMessage.WantBatches;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

class CopySourceOrderTest {
    @Test
    void aSourceThatDidNotAnswerIsPassedOverThoughItHasBecomeTheLeader() {
        var cluster = SimulatedCluster.withNodes(3).start();
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        SimulatedNode leader = orders.leader();
        SimulatedNode behind = orders.followers().getFirst();
        SimulatedNode useless = orders.followers().getLast();
        behind.kill();
        orders.fill(2000);
        List<Integer> asked = new ArrayList<>();
        cluster.network().hold(sent -> sent.message() instanceof WantBatches && asked.add(sent.to()));
        behind.start();
        cluster.runUntil(() -> !asked.isEmpty(), ofSeconds(10));

        var resignation =
                new JournalRequest.Resign(orders.journal(), orders.row().epoch(), JournalRow.NOBODY, true);
        cluster.activeController()
                .hearAsVoter(requireNonNull(orders.row().memberOn(leader.id())), new AboutJournal(resignation));
        cluster.runUntil(() -> asked.size() == 2, ofSeconds(10));

        assertThat(orders.leader()).isEqualTo(useless);
        assertThat(asked).containsExactly(useless.id(), leader.id());
    }

    /** Or a replica that wants a dropped copy's batches would ask for ever, once a shorter copy has taken that id. */
    @Test
    void offsetsThatASourceHasPassedWithoutHavingThemAreNotLeftOwing() {
        var cluster = SimulatedCluster.withNodes(3).start();
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        orders.fill(3);
        List<CopyMessage.SomeBatches> answers = new ArrayList<>();
        cluster.network().hold(sent -> sent.message() instanceof CopyMessage.SomeBatches answer && answers.add(answer));
        var wanted = List.of(new OffsetRange(orders.id(), 7, 9));

        for (long position : List.of(1L, Long.MAX_VALUE)) {
            orders.leader()
                    .broker()
                    .receive(
                            requireNonNull(orders.row()
                                    .memberOn(orders.followers().getFirst().id())),
                            new WantBatches(orders.journal(), 0, position, 1, position, wanted));
            cluster.runFor(ofSeconds(1));
        }

        assertThat(answers).extracting(CopyMessage.SomeBatches::remaining).containsExactly(List.of(), wanted);
    }
}
