package quire.simulator.scenarios;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.broker.BrokerStatus.Damage;
import quire.model.Outcome;
import quire.simulator.Attempt.Content;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.storage.disk.SimulatedDisk;

/** A producer has been forgotten after three batches, and the batch of the archive that holds its row is damaged on every replica. */
class DamagedArchiveTest {
    /** Easy to find on a disk. */
    private static final long PRODUCER = 0x5A5A_5A5A_5A00L;

    private static final long LATER_PRODUCER = PRODUCER + 1000;
    private static final int ID_TO_TEXT_BYTES = 22;

    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(3).journalsPerNode(1).maxProducers(30).start();
    private final SimulatedPartition orders =
            cluster.createTopic("shop.orders", 6, Map.of()).getFirst();
    private final int home = orders.journal();
    private final long laterOffset;

    DamagedArchiveTest() {
        for (int sequence = 0; sequence < 3; sequence++) {
            orders.produce(batch(sequence)).awaitAcknowledged();
        }
        pushOut(PRODUCER - 49);
        laterOffset =
                orders.produce(Content.idempotent("sent", LATER_PRODUCER, 0)).awaitAcknowledged();
        pushOut(LATER_PRODUCER + 1);
        orders.fill(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itWaitsUntilAnOperatorGivesUpTheRowAndThenGoesOn(boolean hasMoved) {
        if (hasMoved) {
            orders.moveTo((home + 1) % 3);
        }
        List<String> messages = orders.consumeAll();
        damageTheRowOn(cluster.nodes());
        assertThat(orders.produce(batch(3)).awaitOutcome()).isEqualTo(Outcome.TIMED_OUT);
        assertThat(giveUp()).as("a replica may yet mend it").isFalse();
        cluster.runFor(ofSeconds(30));
        assertThat(orders.produce(batch(3)).awaitOutcome()).isEqualTo(Outcome.TIMED_OUT);
        assertThat(damage()).containsOnly(Damage.UNMENDED);

        assertThat(giveUp()).isTrue();
        cluster.runFor(ofSeconds(6));

        assertThat(damage()).containsOnly(Damage.NONE);
        assertThat(orders.consumeAll()).isEqualTo(messages);
        // Were it let in, librdkafka would report the one before it as delivered.
        assertThat(orders.produce(batch(4)).awaitOutcome()).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(orders.produce(batch(3)).awaitAcknowledged()).isEqualTo(messages.size());
        assertThat(orders.produce(batch(4)).awaitAcknowledged()).isEqualTo(messages.size() + 1);
        assertThat(orders.produce(batch(1)).awaitAcknowledged()).isOne();
        assertThat(orders.produce(Content.idempotent("sent", LATER_PRODUCER, 0)).awaitAcknowledged())
                .isEqualTo(laterOffset);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aRetryOfABatchWhoseRowWasGivenUpIsNotStoredAgain(int sequence) {
        List<String> messages = orders.consumeAll();
        damageTheRowOn(cluster.nodes());
        orders.produce(batch(sequence)).awaitOutcome();
        cluster.runFor(ofSeconds(30));
        assertThat(giveUp()).isTrue();
        cluster.runFor(ofSeconds(6));

        // It may be called early at first.
        orders.produce(batch(sequence)).awaitOutcome();
        assertThat(orders.produce(batch(sequence)).awaitOutcome()).isEqualTo(Outcome.MAY_BE_STORED);
        assertThat(orders.produceUnableToGoBack(batch(sequence)).awaitOutcome()).isEqualTo(Outcome.MAY_BE_STORED);

        assertThat(orders.consumeAll()).isEqualTo(messages);
    }

    @Test
    void nothingIsGivenUpIfAReplicaCanMendIt() {
        damageTheRowOn(cluster.nodes().subList(0, 2));
        assertThat(orders.produce(batch(2)).awaitAcknowledged()).isEqualTo(2);
        cluster.runFor(ofSeconds(30));

        assertThat(giveUp()).isFalse();
    }

    @Test
    void damagedMessagesAreNotGivenUpWithArchives() {
        damage(cluster.nodes(), "hello");
        orders.readVia(orders.leader(), 3, 1 << 20);
        cluster.runFor(ofSeconds(30));
        assertThat(damage()).containsOnly(Damage.UNMENDED);

        assertThat(giveUp()).isFalse();
        cluster.runFor(ofSeconds(2));
        assertThat(orders.startOffset()).isZero();
    }

    private boolean giveUp() {
        return cluster.node(cluster.topology().journal(home).leader()).broker().giveUpDamagedArchives(home);
    }

    private List<Damage> damage() {
        return cluster.nodes().stream()
                .flatMap(node -> node.broker().status().replicas().stream())
                .filter(replica -> replica.journal() == home)
                .map(replica -> replica.damage())
                .toList();
    }

    private void damageTheRowOn(List<SimulatedNode> nodes) {
        damage(nodes, new String(ByteBuffer.allocate(8).putLong(PRODUCER).array(), ISO_8859_1));
    }

    /** By then the batches have been rewritten to sorted files, and a restart empties the cache. */
    private void damage(List<SimulatedNode> nodes, String text) {
        cluster.runFor(ofSeconds(60));
        nodes.forEach(SimulatedNode::kill);
        nodes.forEach(node -> node.damageDisk(disk -> flip(disk, text)));
        nodes.forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(3));
    }

    /** Not where it is a producer's id in the header of a batch. */
    private static String flip(SimulatedDisk disk, String text) {
        for (String name : disk.filesHolding(text)) {
            String contents = name.endsWith(".sorted") ? contentsOf(disk, name) : "";
            for (int at = contents.indexOf(text); at >= 0; at = contents.indexOf(text, at + 1)) {
                if (!contents.startsWith("paid", at + ID_TO_TEXT_BYTES)) {
                    disk.flipBit(name, at);
                    return "flipped a bit in " + name;
                }
            }
        }
        throw new AssertionError("it is in no sorted file");
    }

    private static String contentsOf(SimulatedDisk disk, String name) {
        ByteBuffer contents =
                ByteBuffer.allocate(disk.list().getOrDefault(name, 0L).intValue());
        try {
            disk.read(name, 0, contents);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new String(contents.array(), ISO_8859_1);
    }

    private void pushOut(long firstId) {
        for (int i = 0; i < 50; i++) {
            orders.produce(Content.idempotent("hello", firstId + 2 * i, 0)).awaitAcknowledged();
        }
        cluster.runFor(ofSeconds(1));
    }

    private static Content batch(int sequence) {
        return Content.idempotent("paid", PRODUCER, sequence);
    }
}
