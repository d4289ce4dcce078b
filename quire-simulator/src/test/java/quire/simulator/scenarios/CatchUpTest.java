package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.broker.BrokerStatus;
import quire.feature.heap.HeapMessage.HeapUsage;
import quire.protocol.CopyMessage;
import quire.protocol.ReplicationMessage;
import quire.simulator.Attempt;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;

/** The simulated stores keep only 16 KiB in journal order, so a replica that misses more must copy partitions. */
class CatchUpTest extends OneJournalStory {
    private static final int BYTES_PER_SECOND = 500_000;

    CatchUpTest() {
        super(SimulatedCluster.withNodes(6).catchUpBytesPerSecond(BYTES_PER_SECOND));
    }

    private long bytesCopiedBy(SimulatedNode node) {
        return node.broker().status().counters().copiedBytes();
    }

    @Test
    void aReplicaThatMissedLittleIsFedFromTheTail() {
        c.kill();
        var written = orders.fill(5);

        cluster.healAndSettle();

        assertThat(bytesCopiedBy(c)).isZero();
        assertThat(orders.consumeAllFrom(c)).isEqualTo(written);
    }

    @Test
    void aReplicaThatMissedMuchCopiesOnlyWhatItLacks() {
        orders.fill(200);
        cluster.runFor(ofSeconds(6));
        c.kill();
        orders.fill(100);

        cluster.healAndSettle();

        assertThat(bytesCopiedBy(c)).isBetween(100L * 500, 101L * 600);
        assertThat(orders.consumeAllFrom(c)).hasSize(300);
    }

    @Test
    @ExpectedToFail(
            value = "A write needs a second copy of all that came before it",
            withExceptions = AssertionError.class)
    void writesResumeWithinTenSecondsThoughTheOnlyOtherReplicaIsFarBehind() {
        c.kill();
        orders.fill(2000);
        cluster.network().limitLinksOf(a, 50_000);

        b.kill();
        c.start();
        cluster.runFor(ofSeconds(9));
        var write = orders.produceVia(a, "paid");
        cluster.runFor(ofSeconds(1));

        assertThat(write.wasAcknowledged()).isTrue();
    }

    @Test
    void aReplicaThatDrewLevelJustAsTheTailMovedOnJoinsAnIdleJournal() {
        var busy = cluster.createPartitionOn("busy", Map.of(), List.of(a, b, c));
        c.kill();
        orders.fill(3);
        var answers = cluster.network()
                .hold(sent -> sent.from() == c.id()
                        && sent.message() instanceof ReplicationMessage message
                        && message.journal() == orders.journal());
        c.start();
        cluster.runUntil(() -> answers.size() >= 2, ofSeconds(2));
        answers.deliverOldest();
        busy.fill(100);

        // First a description of its log that is now too old to stream from, then word that it has everything.
        answers.deliver();

        orders.awaitInSync(a, b, c);
    }

    /** Only 0.2.0 lets a heap get so full. A replica that catches up holds the leader's state beside its own. */
    @Test
    void nodesWithOverfullHeapsCatchUpOneJournalAtATime() {
        var others = IntStream.range(0, 4)
                .mapToObj(index -> cluster.createPartitionOn("other" + index, Map.of(), List.of(a, b, c)))
                .toList();
        c.kill();
        others.forEach(partition -> partition.fill(100));
        var verdicts = cluster.network().hold(sent -> sent.message() instanceof ReplicationMessage.TooFarBehind);
        c.start();
        cluster.runFor(ofSeconds(3));
        c.broker().receive(a.broker().self(), new HeapUsage(270, 0, 0, 0));
        Set<Integer> asked = new HashSet<>();
        var questions = cluster.network()
                .hold(sent -> sent.message() instanceof CopyMessage.WantState want && asked.add(want.journal()));

        verdicts.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(asked).hasSize(1);
        questions.deliver();
        others.forEach(partition -> partition.awaitInSync(a, b, c));
    }

    @Test
    void whatWasTrimmedMeanwhileIsNotCopied() {
        c.wipeDisk();
        orders.fill(100);
        cluster.await(orders.trimVia(a, 90));

        cluster.healAndSettle();

        assertThat(bytesCopiedBy(c)).isBetween(10L * 500, 10L * 600);
    }

    @Test
    void aCopiedReplicaKnowsTheProducersThatItNeverSaw() {
        c.wipeDisk();
        var payment = Attempt.Content.idempotent("paid", 7, 0);
        orders.produce(payment).awaitAcknowledged();
        orders.fill(100);
        cluster.healAndSettle();
        orders.consumeAllFrom(c);

        assertThat(orders.produce(payment).awaitAcknowledged()).isZero();
    }

    @Test
    void copyingKeepsToItsBudgetAndStartsAgainAfterAPowerCut() {
        c.wipeDisk();
        var written = orders.fill(5000);
        c.start();
        cluster.runFor(ofSeconds(1));
        assertThat(c.statusOf(orders).role()).isEqualTo(BrokerStatus.Role.COPYING);
        assertThat(bytesCopiedBy(c)).isBetween(1L, BYTES_PER_SECOND + (1L << 20));

        c.losePower();
        cluster.healAndSettle();

        assertThat(orders.consumeAllFrom(c)).isEqualTo(written);
    }

    @Test
    void aJournalThatCannotCommitWithoutTheReplicaIsNotHeldToTheBudget() {
        c.wipeDisk();
        orders.fill(5000);
        b.kill();

        c.start();

        cluster.runUntil(() -> orders.inSync().contains(c), ofSeconds(2));
    }
}
