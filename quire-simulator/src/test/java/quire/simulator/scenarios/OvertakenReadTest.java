package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quire.protocol.HistoryMessage;
import quire.simulator.SimulatedNode;

class OvertakenReadTest extends MovedPartitionStory {
    @Test
    void aPieceThatIsDroppedWhileItAsksAnEarlierOneDoesNotSayThatAllWasTrimmed() {
        orders.fill(10);
        orders.moveTo(second);
        SimulatedNode asked = orders.leader();
        cluster.network().hold(sent -> sent.message() instanceof HistoryMessage);
        var read = orders.readVia(asked, 0, 1000);
        var search = orders.findTimestampVia(asked, 0, 0);

        orders.moveTo(third);
        orders.moveTo(first);
        cluster.runUntil(() -> asked.piecesOf(orders, second).isEmpty(), ofSeconds(1));
        assertThat(read).isNotDone();
        cluster.runUntil(() -> read.isDone() && search.isDone(), ofSeconds(10));

        assertThat(read).isCompletedExceptionally();
        assertThat(search).isCompletedExceptionally();
    }
}
