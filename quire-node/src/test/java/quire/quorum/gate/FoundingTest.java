package quire.quorum.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quire.quorum.disk.DiskState;
import quire.quorum.disk.LogEnd;
import quire.quorum.gate.VoteGate.Stage;

class FoundingTest {
    private static final VoterReport EMPTY = report(VoterReport.NO_CLUSTER, DiskState.NEW, Stage.WAITING);
    private static final VoterSurvey BY_FIRST = VoterSurvey.begin(1, List.of(2, 3));

    @Test
    void onlyTheLowestVoterFoundsAndOnlyWhenEveryDiskIsNew() {
        VoterReport damaged = report(VoterReport.NO_CLUSTER, DiskState.LOST, Stage.WAITING);
        VoterSurvey bySecond =
                VoterSurvey.begin(2, List.of(1, 3)).with(1, EMPTY).with(3, EMPTY);

        assertThat(Founding.decide(EMPTY, BY_FIRST.with(2, EMPTY).with(3, EMPTY)))
                .isEqualTo(new Founding.Found());
        assertThat(Founding.decide(EMPTY, bySecond)).isEqualTo(new Founding.Stay());
        assertThat(Founding.decide(EMPTY, BY_FIRST.with(2, EMPTY).with(3, damaged)))
                .isEqualTo(new Founding.Stay());
    }

    @Test
    void anEmptyVoterDoesNotGiveAStrayDiskAMajority() {
        VoterSurvey oneHeard = BY_FIRST.with(2, in(8)).with(3, null);

        assertThat(Founding.decide(EMPTY, oneHeard)).isEqualTo(new Founding.Stay());
        assertThat(Founding.decide(EMPTY, oneHeard.with(3, in(9)))).isEqualTo(new Founding.Stay());
        assertThat(Founding.decide(EMPTY, oneHeard.with(3, EMPTY))).isEqualTo(new Founding.Join(8));
    }

    @Test
    void aVoterLeavesOnlyWhenAMajorityDisownItBeforeItHasServed() {
        VoterSurvey disowned = BY_FIRST.with(2, in(9)).with(3, in(9));

        assertThat(Founding.decide(in(8), disowned)).isEqualTo(new Founding.Leave(9));
        assertThat(Founding.decide(in(8), disowned.with(3, null))).isEqualTo(new Founding.Stay());
        assertThat(Founding.decide(report(8, DiskState.KEPT, Stage.OPEN), disowned))
                .isEqualTo(new Founding.Stay());
    }

    @Test
    void nobodyFoundsBeforeRunningNodesCouldHaveCalledNorAfterOneHas() {
        VoterSurvey allNew = BY_FIRST.with(2, EMPTY).with(3, EMPTY);
        VoterSurvey bySecond = VoterSurvey.begin(2, List.of(1, 3));

        assertThat(Founding.decide(EMPTY, allNew, KnownClusterMembers.AWAITED)).isEqualTo(new Founding.Stay());
        assertThat(Founding.decide(EMPTY, allNew, KnownClusterMembers.NONE)).isEqualTo(new Founding.Found());
        assertThat(Founding.decide(EMPTY, allNew, KnownClusterMembers.NONE.with(4, 8)))
                .isEqualTo(new Founding.Bereft());
        assertThat(Founding.decide(EMPTY, bySecond, KnownClusterMembers.AWAITED.with(4, 8)))
                .isEqualTo(new Founding.Bereft());
    }

    @Test
    void aStrayCallerDoesNotKeepAnEmptyVoterFromTheOthersCluster() {
        assertThat(Founding.decide(
                        EMPTY, BY_FIRST.with(2, in(9)).with(3, in(9)), KnownClusterMembers.AWAITED.with(4, 8)))
                .isEqualTo(new Founding.Join(9));
    }

    @Test
    void anAcceptedLossFoundsANewClusterWhoeverHasCalled() {
        KnownClusterMembers called = KnownClusterMembers.NONE.with(4, 8);
        VoterSurvey twoCalled = BY_FIRST.with(2, excusing(called));

        assertThat(Founding.decide(EMPTY, twoCalled.with(3, excusing(called)), called))
                .isEqualTo(new Founding.Found());
        assertThat(Founding.decide(EMPTY, twoCalled.with(3, excusing(KnownClusterMembers.NONE.with(4, 9))), called))
                .isEqualTo(new Founding.Found());
        assertThat(Founding.decide(EMPTY, twoCalled.with(3, null), called)).isEqualTo(new Founding.Bereft());
    }

    private static VoterReport excusing(KnownClusterMembers members) {
        return new VoterReport(
                VoterReport.NO_CLUSTER,
                43,
                DiskState.LOST,
                Stage.WAITING,
                0,
                LogEnd.NONE,
                VoterReport.NO_LEADER,
                Set.of(EMPTY.boot()),
                members);
    }

    private static VoterReport in(long clusterId) {
        return report(clusterId, DiskState.KEPT, Stage.WAITING);
    }

    private static VoterReport report(long clusterId, DiskState disk, Stage stage) {
        return new VoterReport(
                clusterId, 42, disk, stage, 0, LogEnd.NONE, VoterReport.NO_LEADER, Set.of(), KnownClusterMembers.NONE);
    }
}
