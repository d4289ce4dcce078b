package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueMessage;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.QueueSettings;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNetwork;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

class DeadLettersOnceTest extends QueueStory {

    enum Then {
        NOTHING,
        A_MOVE,
        A_FAILOVER
    }

    /** Another message dies meanwhile, so the next batch would have other letters than the first. */
    @ParameterizedTest
    @EnumSource
    void aLetterWhoseConfirmationIsLostIsStoredOnce(Then then) {
        SimulatedPartition letters = rejectAndLoseTheConfirmation(1, 2);
        say(0, 1, Acknowledgement.Type.REJECT);

        switch (then) {
            case NOTHING -> {}
            case A_MOVE -> jobs.moveTo(quietJournal(false));
            case A_FAILOVER -> {
                SimulatedNode leader = jobs.leader();
                leader.kill();
                jobs.awaitLeaderOtherThan(leader);
            }
        }
        cluster.runFor(ofSeconds(15));

        assertThat(letters.consumeAll()).containsExactly("[1-2]", "[0-1]");
        assertThat(describe().totals().deadLettered()).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(value = "The same batch can't be made again", withExceptions = AssertionError.class)
    void aLetterIsStoredOnceThoughAnotherOfItsBatchIsTrimmedMeanwhile() {
        SimulatedPartition letters = rejectAndLoseTheConfirmation(0, 2);

        cluster.await(jobs.trimVia(jobs.leader(), 1));
        cluster.runFor(ofSeconds(15));

        assertThat(letters.consumeAll()).containsExactly("[0-2]");
    }

    @Test
    @ExpectedToFail(value = "That waits for cluster version 4", withExceptions = AssertionError.class)
    void beforeTheUpgradeIsFinalisedALetterIsStoredOnceToo() {
        startOn(SimulatedCluster.withNodes(4).unfinalisedAt(3));

        aLetterWhoseConfirmationIsLostIsStoredOnce(Then.A_FAILOVER);
    }

    private SimulatedPartition rejectAndLoseTheConfirmation(long from, long to) {
        SimulatedPartition letters = cluster.createPartition("letters");
        cluster.nodes().forEach(node -> node.broker().service(QueueDesk.class).attach(new Host()));
        configure(QueueSettings.DEAD_LETTER_TOPIC, "letters");
        take(worker, 3);
        SimulatedNetwork.Hold lost =
                cluster.network().hold(sent -> sent.message() instanceof QueueMessage.LettersAppended);
        say(from, to, Acknowledgement.Type.REJECT);
        cluster.runUntil(() -> lost.size() == 1, ofSeconds(1));
        lost.close();
        return letters;
    }
}
