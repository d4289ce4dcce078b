package quire.controller.election;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import quire.model.metadata.CommitFloor;
import quire.model.metadata.JournalRequest.ReportLog;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;

/** What one replica has said of its log, while its journal has no leader. */
record ReportedLog(Member from, ReportLog log) {
    static final Comparator<ReportedLog> BY_LENGTH = Comparator.comparingInt(
                    (ReportedLog answer) -> answer.log().lastEpoch())
            .thenComparingLong(answer -> answer.log().end());

    /** Logs that went on from old disks have the later epoch, but that is worth nothing if nothing was written in it. */
    static final Comparator<ReportedLog> BY_LAST_WRITE = Comparator.comparingInt(
                    (ReportedLog answer) -> answer.log().lastWritten().epoch())
            .thenComparingLong(answer -> answer.log().lastWritten().end())
            .thenComparing(BY_LENGTH);

    CommitFloor committed() {
        return new CommitFloor(log.committedEpoch(), log.committedEnd());
    }

    /** Whether its disk has all that its member of the in-sync set ever flushed, and so is no old copy. */
    boolean isFinalDiskIn(JournalRow row) {
        return row.memberOn(from.node()) instanceof Member member
                && member.disk() == from.disk()
                && log.finishedRun() != 0
                && member.incarnation() == log.finishedRun();
    }

    boolean isBelow(CommitFloor floor) {
        return floor.isAbove(end());
    }

    CommitFloor end() {
        return new CommitFloor(log.lastEpoch(), log.end());
    }

    /** The other members keep their old incarnations, so nothing commits until one of them has caught up and rejoined. */
    JournalRow asLeaderOf(JournalRow row) {
        List<Member> members = new ArrayList<>(List.of(from));
        row.inSync().stream().filter(member -> member.node() != from.node()).forEach(members::add);
        return row.withLeader(from.node()).withInSync(members);
    }
}
