package quire.kafka.api.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.model.metadata.JournalRow.NOBODY;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.kafka.InMemoryBroker;
import quire.model.metadata.Address;
import quire.model.metadata.Change;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;

/** Node 1 leads a hot and a quiet journal, which nodes 2 and 3 follow. Each node has a rack of its own. */
class ReplicaChoiceTest {
    private static final Route HOT = Route.first(1, InMemoryBroker.JOURNALS);
    private static final Route QUIET = Route.first(2, InMemoryBroker.JOURNALS + 1);

    private final InMemoryBroker broker = new InMemoryBroker(9092);
    private final List<NodeInfo> nodes = IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new NodeInfo(
                    new Member(id, 1, 1),
                    new Address("host", id),
                    "rack" + id,
                    NodeInfo.Liveness.LIVE,
                    NodeInfo.Duty.NORMAL))
            .toList();
    private long nanos;
    private final ReplicaChoice choice = new ReplicaChoice("rack3", true, broker, () -> nanos);

    ReplicaChoiceTest() {
        nodes.forEach(node -> broker.change(new Change.PutNode(node)));
        broker.change(new Change.PutJournal(JournalRow.create(HOT.journal(), JournalKind.HOT, nodes)));
        broker.change(new Change.PutJournal(JournalRow.create(QUIET.journal(), JournalKind.QUIET, nodes)));
    }

    @AfterEach
    void close() {
        broker.close();
    }

    @Test
    void onlyAHotPartitionsConsumerInAFollowersRackIsReferred() {
        assertThat(choice.refer(HOT)).isEqualTo(3);
        assertThat(choice.refer(QUIET)).isEqualTo(NOBODY);
        assertThat(new ReplicaChoice("rack1", true, broker, () -> nanos).refer(HOT))
                .isEqualTo(NOBODY);
        assertThat(new ReplicaChoice("rack9", true, broker, () -> nanos).refer(HOT))
                .isEqualTo(NOBODY);
    }

    @Test
    void aClientThatMayWaitForADeadFollowerIsNotReferred() {
        assertThat(new ReplicaChoice("rack3", false, broker, () -> nanos).refer(HOT))
                .isEqualTo(NOBODY);
    }

    @Test
    void nobodyIsReferredToANodeInMaintenance() {
        broker.change(new Change.PutNode(nodes.getLast().with(NodeInfo.Duty.MAINTENANCE)));

        assertThat(choice.refer(HOT)).isEqualTo(NOBODY);
    }

    @Test
    void aConsumerThatComesBackEarlyIsServedByTheLeaderForAWhile() {
        choice.refer(HOT);
        nanos += 2 * ReplicaChoice.STAY_NANOS;
        assertThat(choice.refer(HOT)).isEqualTo(NOBODY);
        nanos += ReplicaChoice.STAY_NANOS - 1;
        assertThat(choice.refer(HOT)).isEqualTo(NOBODY);
        nanos++;
        assertThat(choice.refer(HOT)).isEqualTo(3);
    }

    @Test
    void aConsumerThatComesBackInItsOwnTimeOrAfterAMoveIsReferredAgainAtOnce() {
        choice.refer(HOT);
        nanos += ReplicaChoice.SUCCESS_NANOS;
        assertThat(choice.refer(HOT)).isEqualTo(3);

        JournalRow row = broker.cluster().topology().journal(HOT.journal());
        assertThat(choice.refer(HOT.movedTo(row, row))).isEqualTo(3);
    }
}
