package quire.kafka.api.produce.unsequenced;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quire.kafka.InMemoryBroker;
import quire.model.metadata.Change;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;

class RecentTakeoversTest {
    private static final int OLD_LEADER = 2;

    private final InMemoryBroker broker = new InMemoryBroker(1234);
    private volatile long nanos;
    private volatile CompletableFuture<Void> answered = CompletableFuture.completedFuture(null);
    private final RecentTakeovers takeovers =
            new RecentTakeovers(InMemoryBroker.NODE, () -> broker.cluster().topology(), _ -> answered, () -> nanos);

    @AfterEach
    void stop() {
        broker.close();
    }

    @Test
    void aTakeoverFromAHealthyNodeIsFinishedOnceTheJournalIsServed() {
        takeOverFrom(NodeCondition.HEALTHY);

        assertThat(takeovers.isUnfinished(0)).isFalse();
        assertThat(takeovers.isRecent(0)).isTrue();
        nanos = RecentTakeovers.RECENT_NANOS;
        assertThat(takeovers.isRecent(0)).isFalse();
    }

    @Test
    void aTakeoverIsRecentUntilASecondAfterTheOldLeaderHasAnsweredItsProducers() {
        answered = new CompletableFuture<>();
        takeOverFrom(NodeCondition.HEALTHY);

        nanos = 4 * RecentTakeovers.RECENT_NANOS;
        assertThat(takeovers.oldLeaderOf(0)).isEqualTo(OLD_LEADER);
        answered.complete(null);
        assertThat(takeovers.isRecent(0)).isTrue();
        nanos = 5 * RecentTakeovers.RECENT_NANOS;
        assertThat(takeovers.isRecent(0)).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"SLOW_ANSWERS", "SLOW_WRITES"})
    void aSlowNodeIsGivenTimeToRefuseWhatItHolds(NodeCondition condition) {
        takeOverFrom(condition);

        nanos = RecentTakeovers.SLOW_NODES_NANOS - 1;
        assertThat(takeovers.isUnfinished(0)).isTrue();
        nanos = RecentTakeovers.SLOW_NODES_NANOS;
        assertThat(takeovers.isUnfinished(0)).isFalse();
        assertThat(takeovers.isRecent(0)).isTrue();
    }

    private void takeOverFrom(NodeCondition condition) {
        broker.listen(takeovers);
        broker.addNode(OLD_LEADER, 1235);
        var topology = broker.cluster().topology();
        broker.change(new Change.PutNode(topology.nodes().lastEntry().getValue().with(condition)));
        broker.change(new Change.PutJournal(topology.journal(0)
                .withInSync(
                        topology.nodes().values().stream().map(NodeInfo::member).toList())));
        broker.setLeader(0, OLD_LEADER);
        broker.setLeader(0, InMemoryBroker.NODE);
    }
}
