package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import quire.broker.Broker;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalKind;
import quire.protocol.FollowerReadMessage;
import quire.protocol.ReplicationMessage;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.TransactionalProducer;

/** A partition with one message in its quiet home, and one in the hot journal to which it has moved. */
class FollowerReadTest {
    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(6).racks(3).pool(1, 1).start();
    private final SimulatedPartition orders = cluster.createPartition("orders");
    private final int home = orders.journal();
    private final SimulatedNode follower;

    FollowerReadTest() {
        orders.produce("quiet").awaitAcknowledged();
        orders.moveTo(cluster.topology().journals().stream()
                .filter(row -> row.kind() == JournalKind.HOT
                        && !cluster.node(row.replicas().getLast()).isController())
                .findFirst()
                .orElseThrow()
                .id());
        orders.produce("hot").awaitAcknowledged();
        follower = cluster.node(orders.row().replicas().getLast());
    }

    @Test
    void aFollowerServesWhatHasJustBeenAcknowledgedAndEarlierPiecesToo() {
        assertThat(fetch(1)).contains(List.of("hot"));
        assertThat(fetch(0)).contains(List.of("quiet"));
    }

    @Test
    void aFollowerFindsTheAbortsThatAreNoLongerListed() {
        var till = new TransactionalProducer(
                cluster, "till", TransactionalProducer.Protocol.KIP_890, Duration.ofSeconds(30));
        cluster.await(till.init());
        for (int i = 0; i < 1030; i++) {
            assertThat(cluster.await(till.write(orders, "sale " + i)) && cluster.await(till.end(i == 1)))
                    .isTrue();
        }

        assertThat(orders.fetchCommittedFromFollower(follower, 2)).containsExactly("sale 1");
    }

    @Test
    void aFollowerWithReadersHearsOfACommitAtOnce() {
        var commits = new AtomicInteger();
        fetch(1);
        follower.broker().listen(new Broker.Listener() {
            @Override
            public void committed(long partitionId) {
                commits.incrementAndGet();
            }
        });
        orders.produce("more").awaitAcknowledged();
        cluster.runFor(ofMillis(20));

        assertThat(commits).hasValue(1);
    }

    @Test
    void aFollowerThatWasDroppedUnawaresServesNothingThatHasBeenDeleted() {
        fetch(1);
        cluster.isolate(follower);
        orders.produce("more").awaitAcknowledged();
        cluster.await(orders.trimVia(orders.leader(), 2));
        assertThat(follower.broker().followed(orders.journal())).isNotNull();
        assertThat(fetch(1)).isEmpty();

        cluster.heal();
        cluster.network().holdMetadataFor(follower);
        cluster.network().hold(sent -> sent.to() == follower.id() && sent.message() instanceof ReplicationMessage);
        assertThat(fetch(1)).isEmpty();
    }

    @Test
    void aFollowerThatHearsOnlyADeposedLeaderServesNothing() {
        SimulatedNode deposed = orders.leader();
        fetch(1);
        cluster.network().holdMetadataFor(follower);
        cluster.nodes().stream()
                .filter(node -> node.id() != follower.id() && node.id() != deposed.id())
                .forEach(node -> cluster.network().cut(deposed, node));
        int epoch = orders.row().epoch();
        cluster.runUntil(() -> orders.row().epoch() > epoch, ofSeconds(20));

        assertThat(fetch(1)).isEmpty();
    }

    @Test
    void aFollowerThatHasNotHeardOfADeletionThatItsLeaderHasServesNothing() {
        cluster.network().holdMetadataFor(follower);
        cluster.administer(new AdminCommand.DeleteTopic(orders.topic().number()));
        cluster.await(orders.leader().broker().sync());
        cluster.runFor(ofMillis(50));

        assertThat(fetch(1)).isEmpty();
    }

    @Test
    void noFollowerServesAPartitionThatHasGoneHome() {
        orders.moveTo(home);

        assertThat(cluster.nodes())
                .allMatch(node ->
                        cluster.await(orders.fetchFromFollower(node, 1, 1000)).isEmpty());
    }

    @Test
    void aFollowerWhoseReadersHaveGoneWakesThemOnceAndAsksNothingMore() {
        var wakings = new AtomicInteger();
        fetch(1);
        follower.broker().listen(new Broker.Listener() {
            @Override
            public void followingChanged(int journal) {
                wakings.incrementAndGet();
            }
        });
        var questions = cluster.network().hold(sent -> sent.message() instanceof FollowerReadMessage);
        cluster.runFor(ofSeconds(5));

        assertThat(wakings).hasValue(1);
        assertThat(questions.size()).isZero();
    }

    private Optional<List<String>> fetch(long offset) {
        return cluster.await(orders.fetchFromFollower(follower, offset, 1000));
    }
}
