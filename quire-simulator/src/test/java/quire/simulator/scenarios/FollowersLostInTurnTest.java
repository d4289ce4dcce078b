package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quire.model.metadata.NodeCondition;
import quire.protocol.ReplicationMessage;
import quire.simulator.SimulatedNetwork.Hold;
import quire.simulator.SimulatedNode;

/** A leader's links fail one after the other, as when it loses large packets, so it is never cut off from both followers for long. */
class FollowersLostInTurnTest extends OneJournalStory {
    @Test
    void theLeaderGoesInsteadOfSwappingThem() {
        Hold first = silence(b);
        orders.produce("one").awaitAcknowledged();
        assertThat(orders.inSync()).containsExactlyInAnyOrder(a, c);

        silence(c);
        first.close();
        orders.produce("two");
        cluster.runFor(ofMillis(2500));

        // Which of them leads depends on whether the first is back in sync just before the verdict, or just after.
        assertThat(orders.leader()).isIn(b, c);
        assertThat(orders.inSync()).containsExactlyInAnyOrder(b, c);
        assertThat(cluster.topology().conditionOf(a.id())).isEqualTo(NodeCondition.BROKEN_LINKS);
        orders.produce("three").awaitAcknowledged();
    }

    @Test
    void aLeaderWhoseFollowersAnswerItsQuestionsButNeverGetItsEntriesGoes() {
        orders.produce("one").awaitAcknowledged();
        cluster.network()
                .hold(sent -> sent.from() == a.id()
                        && sent.message() instanceof ReplicationMessage.Append append
                        && !append.entries().isEmpty());
        orders.produce("two");

        cluster.runUntil(() -> orders.isServed() && orders.leader() != a, ofMillis(6000));

        orders.produce("three").awaitAcknowledged();
    }

    private Hold silence(SimulatedNode follower) {
        return cluster.network()
                .hold(sent -> sent.from() == a.id()
                        && sent.to() == follower.id()
                        && sent.message() instanceof ReplicationMessage);
    }
}
