package quire.quorum.gate;

import java.util.Comparator;
import java.util.stream.Stream;
import quire.controller.commit.Quorum;
import quire.model.codec.Coded;
import quire.quorum.disk.DiskState;
import quire.quorum.disk.LogEnd;

/**
 * What a voter may do, given that its disk may have forgotten votes that it cast and entries that it acknowledged.
 * Immutable.
 *
 * <p>Whatever it helped to decide is also known to all but one of a majority. So it asks a majority of the voters
 * <em>besides itself</em>, which must include one of those, and then behaves as if it had promised all that they know:
 * their highest term and best log are its floors. If its disk is the bad one, theirs are good. If its disk is good, it
 * needed no floors. {@link ReplyStamps} covers decisions that were still being counted when it asked.
 */
public record VoteGate(Stage stage, long termFloor, LogEnd logFloor) {
    /** Sent by ordinal. */
    public enum Stage implements Coded {
        /** Has no floors yet: takes no part at all. */
        WAITING(0),
        /** Follows a leader, and votes only for a log that reaches the floor. */
        CATCHING_UP(1),
        /** Its own log has reached the floor: an ordinary Raft voter. */
        OPEN(2);

        private final int code;

        Stage(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    static final VoteGate CLOSED = new VoteGate(Stage.WAITING, 0, LogEnd.NONE);

    /** For a voter that can have promised nothing under its roster. */
    static VoteGate admitted(long termFloor) {
        return new VoteGate(Stage.OPEN, termFloor, LogEnd.NONE);
    }

    /**
     * @param flushed the end of this voter's log on disk
     * @param clockSeconds used only once loss is accepted, to outrank an earlier acceptance that only absent voters know of
     */
    VoteGate review(VoterReport own, LogEnd flushed, VoterSurvey everyone, long clockSeconds) {
        if (stage == Stage.OPEN || own.clusterId() == VoterReport.NO_CLUSTER) {
            return this;
        }
        VoterSurvey survey = everyone.within(own.clusterId());
        boolean enough = isEnough(own, survey);
        boolean excused = survey.excuses(own) && survey.answers().size() + 1 >= survey.majority();
        LogEnd best = survey.answers().values().stream()
                .map(VoterReport::logEnd)
                .max(Comparator.naturalOrder())
                .orElse(LogEnd.NONE);
        if (stage == Stage.CATCHING_UP) {
            // Any sufficient survey gives a valid floor. Lowering it frees us from an entry whose only holder has gone.
            return withFloors(termFloor, (enough || excused) && logFloor.reaches(best) ? best : logFloor, flushed);
        }
        if ((!enough || isOfALostHistory(own, survey)) && !excused) {
            return this;
        }
        long highestTerm =
                survey.answers().values().stream().mapToLong(VoterReport::term).reduce(own.term(), Math::max);
        long termAfterLoss = Quorum.TERMS_PER_LOSS * Math.max(highestTerm / Quorum.TERMS_PER_LOSS + 1, clockSeconds);
        return withFloors(enough ? highestTerm : termAfterLoss, best, flushed);
    }

    public boolean mayFollow(long leaderTerm) {
        return stage != Stage.WAITING && leaderTerm >= termFloor;
    }

    /** Applies to a candidate's vote for itself too. */
    public boolean mayVoteFor(long term, LogEnd candidateLog) {
        return stage != Stage.WAITING && term > termFloor && (stage == Stage.OPEN || candidateLog.reaches(logFloor));
    }

    /**
     * Whether a majority of the others are at work, and none has reached the term of this voter's last entry. Some of them
     * elected that entry's leader, so they have all gone back. This log would win an election, and undo what they have done since.
     */
    static boolean isOfALostHistory(VoterReport own, VoterSurvey survey) {
        return survey.answers().values().stream()
                        .filter(answer -> answer.stage() == Stage.OPEN
                                && answer.term() < own.logEnd().term())
                        .count()
                >= survey.majority();
    }

    private static VoteGate withFloors(long termFloor, LogEnd logFloor, LogEnd flushed) {
        return new VoteGate(flushed.reaches(logFloor) ? Stage.OPEN : Stage.CATCHING_UP, termFloor, logFloor);
    }

    private static boolean isEnough(VoterReport own, VoterSurvey survey) {
        int majority = survey.majority();
        long open = survey.answers().values().stream()
                .filter(answer -> answer.stage() == Stage.OPEN)
                .count();
        if (open >= majority || survey.vouchesFor(own)) {
            return true;
        }
        // From here on we rely on there being one bad disk at most, so first hear everyone who can be heard.
        if (!survey.allTried()) {
            return false;
        }
        long keptByOthers = survey.countWith(DiskState.KEPT);
        long kept = keptByOthers + (own.disk() == DiskState.KEPT ? 1 : 0);
        if (survey.countAccountedFor() >= majority && kept >= majority) {
            return true;
        }
        // A commit is on a majority of the disks, so it takes a majority that have lost nothing to be sure of meeting
        // it.
        long whole = Stream.concat(Stream.of(own), survey.answers().values().stream())
                .filter(voter -> voter.clusterId() != VoterReport.NO_CLUSTER && voter.disk() != DiskState.LOST)
                .count();
        return survey.allAnswered() && whole >= majority;
    }
}
