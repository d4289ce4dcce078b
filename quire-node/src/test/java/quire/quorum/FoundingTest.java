package quire.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quire.quorum.VoteGate.Stage;

class FoundingTest {
    private static final Report EMPTY = report(Report.NO_CLUSTER, DiskState.NEW, Stage.WAITING);
    private static final Survey BY_FIRST = Survey.begin(1, List.of(2, 3));

    @Test
    void onlyTheLowestVoterFoundsAndOnlyWhenEveryDiskIsNew() {
        Report damaged = report(Report.NO_CLUSTER, DiskState.LOST, Stage.WAITING);
        Survey bySecond = Survey.begin(2, List.of(1, 3)).with(1, EMPTY).with(3, EMPTY);

        assertThat(Founding.decide(EMPTY, BY_FIRST.with(2, EMPTY).with(3, EMPTY)))
                .isEqualTo(new Founding.Found());
        assertThat(Founding.decide(EMPTY, bySecond)).isEqualTo(new Founding.Stay());
        assertThat(Founding.decide(EMPTY, BY_FIRST.with(2, EMPTY).with(3, damaged)))
                .isEqualTo(new Founding.Stay());
    }

    @Test
    void anEmptyVoterDoesNotGiveAStrayDiskAMajority() {
        Survey oneHeard = BY_FIRST.with(2, in(8)).with(3, null);

        assertThat(Founding.decide(EMPTY, oneHeard)).isEqualTo(new Founding.Stay());
        assertThat(Founding.decide(EMPTY, oneHeard.with(3, in(9)))).isEqualTo(new Founding.Stay());
        assertThat(Founding.decide(EMPTY, oneHeard.with(3, EMPTY))).isEqualTo(new Founding.Join(8));
    }

    @Test
    void aVoterLeavesOnlyWhenAMajorityDisownItBeforeItHasServed() {
        Survey disowned = BY_FIRST.with(2, in(9)).with(3, in(9));

        assertThat(Founding.decide(in(8), disowned)).isEqualTo(new Founding.Leave(9));
        assertThat(Founding.decide(in(8), disowned.with(3, null))).isEqualTo(new Founding.Stay());
        assertThat(Founding.decide(report(8, DiskState.KEPT, Stage.OPEN), disowned))
                .isEqualTo(new Founding.Stay());
    }

    @Test
    void nobodyFoundsBeforeRunningNodesCouldHaveCalledNorAfterOneHas() {
        Survey allNew = BY_FIRST.with(2, EMPTY).with(3, EMPTY);
        Survey bySecond = Survey.begin(2, List.of(1, 3));

        assertThat(Founding.decide(EMPTY, allNew, Callers.AWAITED)).isEqualTo(new Founding.Stay());
        assertThat(Founding.decide(EMPTY, allNew, Callers.NONE)).isEqualTo(new Founding.Found());
        assertThat(Founding.decide(EMPTY, allNew, Callers.NONE.with(4, 8))).isEqualTo(new Founding.Bereft());
        assertThat(Founding.decide(EMPTY, bySecond, Callers.AWAITED.with(4, 8))).isEqualTo(new Founding.Bereft());
    }

    @Test
    void aStrayCallerDoesNotKeepAnEmptyVoterFromTheOthersCluster() {
        assertThat(Founding.decide(EMPTY, BY_FIRST.with(2, in(9)).with(3, in(9)), Callers.AWAITED.with(4, 8)))
                .isEqualTo(new Founding.Join(9));
    }

    @Test
    void anAcceptedLossTakesTheIdOnlyOfAClusterThatHasCalledEveryVoter() {
        Callers called = Callers.NONE.with(4, 8);
        Survey twoCalled = BY_FIRST.with(2, excusing(Callers.NONE.with(5, 8)));

        assertThat(Founding.decide(EMPTY, twoCalled.with(3, excusing(called)), called))
                .isEqualTo(new Founding.Join(8));
        assertThat(Founding.decide(
                        EMPTY,
                        twoCalled.with(3, excusing(called)),
                        called.with(6, 9).with(7, 9)))
                .isEqualTo(new Founding.Join(8));
        assertThat(Founding.decide(EMPTY, twoCalled.with(3, excusing(Callers.NONE.with(4, 9))), called))
                .isEqualTo(new Founding.Found());
        assertThat(Founding.decide(EMPTY, twoCalled.with(3, excusing(Callers.AWAITED)), called))
                .isEqualTo(new Founding.Bereft());
        assertThat(Founding.decide(EMPTY, twoCalled.with(3, null), called)).isEqualTo(new Founding.Bereft());
    }

    private static Report excusing(Callers callers) {
        return new Report(
                Report.NO_CLUSTER,
                43,
                DiskState.LOST,
                Stage.WAITING,
                0,
                LogEnd.NONE,
                Report.NO_LEADER,
                Set.of(EMPTY.boot()),
                callers);
    }

    private static Report in(long clusterId) {
        return report(clusterId, DiskState.KEPT, Stage.WAITING);
    }

    private static Report report(long clusterId, DiskState disk, Stage stage) {
        return new Report(clusterId, 42, disk, stage, 0, LogEnd.NONE, Report.NO_LEADER, Set.of(), Callers.NONE);
    }
}
