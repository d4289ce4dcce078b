package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.model.metadata.JournalKind;
import quire.simulator.PlainProducer;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.storage.StoreConfig;

/** Producers offer more than a leader's links carry, and go on doing so while a follower returns. */
class RejoinOnAFullLinkTest {
    private final SimulatedCluster cluster = SimulatedCluster.withNodes(3)
            .pool(1, 3)
            .stores(node -> StoreConfig.sizedFor(node, 0))
            .start();
    private final SimulatedNode leader = cluster.activeController();
    private final List<SimulatedPartition> partitions = new ArrayList<>();
    private final List<PlainProducer> producers = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, false", "3, true"})
    void aFollowerThatHasPausedOrRestartedRejoinsAndNoWriteIsRefused(int journals, boolean restarts) {
        fillLinksThrough(journals);
        SimulatedNode follower = partitions.getFirst().followers().getFirst();
        Runnable leave = restarts ? follower::kill : follower::pause;
        Runnable comeBack = restarts ? follower::start : follower::resume;
        leave.run();
        writeFor(ofSeconds(5));
        assertThat(partitions).noneMatch(one -> one.inSync().contains(follower));

        comeBack.run();
        writeFor(ofSeconds(90));

        assertThat(partitions).allMatch(one -> one.inSync().contains(follower) && one.leader() == leader);
        assertThat(producers).allMatch(one -> one.refusals().isEmpty());
    }

    @Test
    void aFollowerWhoseOwnLinkIsNarrowDoesNotSlowProducersThatTheLeaderKeepsUpWith() {
        fillLinksThrough(1);
        SimulatedNode follower = partitions.getFirst().followers().getFirst();
        follower.kill();
        cluster.network().limitLinksOf(leader, 0);
        cluster.network().limitLink(leader, follower, 200_000);
        writeFor(ofMillis(300));
        follower.start();
        PlainProducer steady = producers.getFirst();

        for (int sent = 0; sent < 200; sent++) {
            steady.offer("x".repeat(30_000));
            cluster.runFor(ofMillis(100));
            assertThat(steady.unacknowledged()).isZero();
        }
    }

    private void fillLinksThrough(int journals) {
        cluster.createPartition("first.events");
        var hot = cluster.topology().journals().stream()
                .filter(row -> row.kind() == JournalKind.HOT && row.leader() == leader.id())
                .toList();
        for (int tenant = 0; tenant < 6; tenant++) {
            SimulatedPartition partition = cluster.createPartition("tenant" + tenant + ".events");
            partition.moveTo(hot.get(tenant % journals).id());
            partitions.add(partition);
            producers.add(new PlainProducer(partition, ofSeconds(10)));
        }
        cluster.network().limitLinksOf(leader, 500_000);
        writeFor(ofSeconds(3));
    }

    private void writeFor(Duration time) {
        for (Duration end = cluster.elapsed().plus(time); cluster.elapsed().compareTo(end) < 0; ) {
            producers.stream().filter(one -> one.unacknowledged() < 3).forEach(one -> one.offer("x".repeat(30_000)));
            cluster.runFor(ofMillis(20));
        }
    }
}
