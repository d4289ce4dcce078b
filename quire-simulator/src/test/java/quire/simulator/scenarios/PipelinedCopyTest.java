package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quire.simulator.SimulatedCluster;

class PipelinedCopyTest extends OneJournalStory {
    PipelinedCopyTest() {
        super(SimulatedCluster.withNodes(6).copyReplyBytes(4 << 10));
    }

    @Test
    void oneRequestBringsSeveralRepliesAndALostOneLeavesNoHole() {
        c.wipeDisk();
        var written = orders.fill(200);
        var replies = cluster.network()
                .hold(sent -> sent.to() == c.id()
                        && sent.message().getClass().getSimpleName().equals("SomeBatches"));
        c.start();
        cluster.runUntil(() -> replies.size() == 8, ofSeconds(1));

        replies.deliverOldest();
        replies.loseOldest();
        replies.deliver();
        cluster.healAndSettle();

        assertThat(c.broker().status().counters().copiedBytes()).isBetween(200L * 500, 200L * 600);
        assertThat(orders.consumeAllFrom(c)).isEqualTo(written);
    }

    @Test
    void requestsThatAreRepeatedDoNotPileUpBehindASlowDisk() {
        c.wipeDisk();
        orders.fill(100);
        cluster.runFor(ofSeconds(10));
        List.of(a, b).forEach(source -> source.slowDisk(ofSeconds(60)));
        c.start();
        cluster.runFor(ofSeconds(600));

        assertThat(a.waitingMaintenanceTasks() + b.waitingMaintenanceTasks()).isBetween(1, 20);
    }
}
