package quire.controller.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.controller.commit.PendingCommit;
import quire.model.metadata.Address;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.protocol.NodeReport;

/** Node 1 has restarted, and is the preferred leader of two journals that node 2 leads meanwhile. */
class HandoverThrottleTest {
    private static final int RETURNED = 1;

    private boolean keepsUp;
    private final HandoverThrottle throttle = new HandoverThrottle(_ -> keepsUp);
    private final PendingCommit pending = new PendingCommit(new Topology(new TreeMap<>(), List.of()));

    HandoverThrottleTest() {
        members(1, 2, 3)
                .forEach(member -> pending.put(new NodeInfo(
                        member, new Address("host", member.node()), "", NodeInfo.Liveness.LIVE, NodeInfo.Duty.NORMAL)));
        for (int id = 0; id < 2; id++) {
            pending.put(new JournalRow(
                    id, 1, 1, 2, List.of(1, 2, 3), members(1, 2, 3), JournalRow.NOBODY, 0, JournalKind.QUIET));
        }
    }

    @Test
    void aNodeLeadsNothingUntilItHasCaughtUpOnEverythingAndThenBeginsWithOneJournal() {
        pending.put(journal(1).withInSync(members(2, 3)));
        assertEquals(List.of(0, 0, 0), admittedEachSecond(3, true));

        pending.put(journal(1).withInSync(members(1, 2, 3)));
        assertEquals(List.of(1), admittedEachSecond(1, true));

        pending.put(journal(0).withLeader(RETURNED));
        assertEquals(List.of(2), admittedEachSecond(1, true));
    }

    @Test
    void oneReplicaThatNeverCatchesUpDoesNotKeepItsNodeIdle() {
        pending.put(journal(1).withInSync(members(2, 3)));

        assertEquals(List.of(0, 0, 0, 0, 1, 0, 0, 0, 0, 1), admittedEachSecond(10, true));
    }

    @Test
    void aNodeThatStillCopiesLeadsNothingHoweverLongAndFitfullyThatGoes() {
        pending.put(journal(1).withInSync(members(2, 3)));

        for (long mib = 1; mib < 2000; mib++) {
            throttle.report(RETURNED, mib << 20, List.of());
            assertEquals(List.of(0, 0, 0), admittedEachSecond(3, true));
        }
    }

    @Test
    void aQuietJournalWhoseTenantsAreAtWorkHasASecondToItself() {
        throttle.report(2, 0, List.of(load(0, 300_000), load(1, 3000)));

        assertEquals(2, throttle.placesOf(journal(0)));
        assertEquals(1, throttle.placesOf(journal(1)));
    }

    private static NodeReport.Load load(int journal, long costPerSecond) {
        return new NodeReport.Load(journal, costPerSecond, 0, List.of(), List.of());
    }

    @Test
    void aNodeThatCommitsLateGetsItsJournalsSlowlyUntilItKeepsUp() {
        pending.put(journal(0).withLeader(RETURNED));

        assertEquals(List.of(0, 0, 0, 0, 1, 0), admittedEachSecond(6, false));
        assertEquals(List.of(2, 2), admittedEachSecond(2, true));
    }

    private List<Integer> admittedEachSecond(int seconds, boolean isOnTime) {
        keepsUp = isOnTime;
        return IntStream.range(0, seconds)
                .mapToObj(_ ->
                        throttle.admit(Set.of(RETURNED), pending.topology()).get(RETURNED))
                .toList();
    }

    private JournalRow journal(int id) {
        return pending.topology().journal(id);
    }

    private static List<Member> members(int... nodes) {
        return IntStream.of(nodes).mapToObj(node -> new Member(node, 1, 1)).toList();
    }
}
