package quire.simulator.scenarios;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quire.model.AdminCommand;
import quire.protocol.ReplicationMessage;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNetwork.Hold;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** A follower gets a deleted topic's batches after its sweep, and then jumps over the entry that deletes them. */
class ErasureAtALaggardTest {
    private static final String SECRET = "a secret";

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(3).start();
    private final SimulatedPartition doomed = cluster.createPartition("leaver.letters");
    private final SimulatedPartition orders = cluster.createPartition("acme.orders");
    private final SimulatedNode laggard = doomed.followers().getFirst();

    @Test
    void theyAreErasedToo() {
        int journal = doomed.journal();
        Hold stream = cluster.network()
                .hold(sent -> sent.to() == laggard.id()
                        && sent.message() instanceof ReplicationMessage.Append append
                        && append.journal() == journal);
        doomed.produce(SECRET).awaitAcknowledged();
        cluster.administer(new AdminCommand.DeleteTopic(doomed.topic().number()));
        cluster.runFor(ofSeconds(10));
        orders.fill(200);

        while (laggard.filesHolding(SECRET).isEmpty()) {
            stream.deliverOldest();
            cluster.runFor(ofSeconds(1).dividedBy(10));
        }
        stream.close();
        cluster.runFor(ofMinutes(2));

        assertThat(cluster.topology().journal(journal).inSync()).hasSize(3);
        assertThat(laggard.filesHolding(SECRET)).isEmpty();
    }
}
