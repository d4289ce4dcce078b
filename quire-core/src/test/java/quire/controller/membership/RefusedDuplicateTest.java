package quire.controller.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quire.controller.commit.PendingCommit;
import quire.controller.recovery.HistoryGuard;
import quire.controller.recovery.IdFloors;
import quire.controller.recovery.NodeHello;
import quire.model.Network;
import quire.model.Ticks;
import quire.model.metadata.Address;
import quire.model.metadata.Build;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Member;
import quire.model.metadata.MetadataPosition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage;
import quire.protocol.NodeHistory;

/** A process was refused as node 4's duplicate, and keeps calling. Then node 4 stops. */
class RefusedDuplicateTest {
    private static final int GRACE_SECONDS = 900;
    private static final Address REAL = new Address("real", 9092);
    private static final Address TWIN = new Address("twin", 9092);
    private static final NodeInfo NODE =
            new NodeInfo(new Member(4, 1, 1), REAL, "", NodeInfo.Liveness.LIVE, NodeInfo.Duty.NORMAL);

    private final Network network = (_, _) -> {};
    private final FailureDetector detector = new FailureDetector(1500, GRACE_SECONDS * 1000L);
    private final DuplicateIdDetector duplicates = new DuplicateIdDetector(network);
    private final NodeRegistrar registrar = new NodeRegistrar(
            7,
            new HistoryGuard(new ClusterState(), new IdFloors(() -> 0, new SplittableRandom(1)), 1),
            new VersionRules(finalised()),
            detector,
            duplicates,
            network);

    @BeforeEach
    void refuseTheTwin() {
        detector.answered(NODE, false);
        duplicates.onIdInUse(NODE.member(), new ControlMessage.IdInUse(new Member(4, 2, 2), TWIN), topologyOf(NODE));
    }

    @Test
    void itStaysOutForAsLongAsTheNodeIsExpectedBack() {
        for (int second = 1; second <= GRACE_SECONDS; second++) {
            passSecond();
            assertThat(isRegisteredAt(TWIN)).as("after %d s", second).isFalse();
        }
        assertThat(isRegisteredAt(REAL)).isTrue();
    }

    @Test
    void itReplacesANodeThatTheClusterHasGivenUp() {
        for (int second = 0; second <= GRACE_SECONDS; second++) {
            isRegisteredAt(TWIN);
            passSecond();
        }
        assertThat(isRegisteredAt(TWIN)).isTrue();
    }

    @Test
    void aReplacementAtAnotherAddressDoesNotWait() {
        assertThat(isRegisteredAt(new Address("new", 9092))).isTrue();
    }

    private static ClusterState finalised() {
        var state = new ClusterState();
        state.apply(
                new ChangeSet(1, List.of(new Change.FinaliseVersion(Build.THIS.newest()))), ClusterState.Observer.NONE);
        return state;
    }

    private void passSecond() {
        for (int tick = 0; tick < Ticks.PER_SECOND; tick++) {
            detector.tick();
            duplicates.tick();
        }
    }

    private boolean isRegisteredAt(Address address) {
        var process = new Member(4, 3, 2);
        var history = new NodeHistory(MetadataPosition.NONE, MetadataPosition.NONE, List.of(), 0);
        Topology stopped = topologyOf(NODE.with(NodeInfo.Liveness.FENCED));
        var pending = new PendingCommit(stopped);
        duplicates.onHello(process, address, stopped);
        registrar.add(new NodeHello(process, new ControlMessage.Hello(0, address, "", history)));
        registrar.decide(pending, _ -> true);
        return pending.topology().isRegistered(process);
    }

    private static Topology topologyOf(NodeInfo node) {
        return new Topology(new TreeMap<>(Map.of(node.id(), node)), List.of());
    }
}
