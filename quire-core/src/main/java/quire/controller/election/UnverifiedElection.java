package quire.controller.election;

import static quire.controller.election.ReportedLog.BY_LENGTH;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import quire.controller.membership.FailureDetector;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Topology;

/** Elects a leader for a journal whose row is {@linkplain JournalRow#isUnverified from before a loss of metadata}. */
final class UnverifiedElection {
    private static final int ROLL_CALL_SECONDS = 3;

    private final FailureDetector detector;

    UnverifiedElection(FailureDetector detector) {
        this.detector = detector;
    }

    /**
     * Nobody knows who was last in sync, and the controllers' own disks may well be old, so the only complete log may be that
     * of any replica, and all must answer or be declared lost. One that shows no log may have passed it on to any node. A single log
     * will do only if it was in sync when last heard of, and every replica has answered.
     */
    Optional<JournalRow> elect(JournalRow row, List<ReportedLog> answers, Topology topology) {
        if (!isRollCallOver(row, answers, topology)) {
            return Optional.empty();
        }
        // An earlier loss may have given up another journal that had a forgotten one's id.
        int firstEpoch = row.wasForgotten() ? row.lossEpoch() : 0;
        List<ReportedLog> logs = answers.stream()
                .filter(answer -> answer.log().end() > 0 && answer.log().lastEpoch() >= firstEpoch)
                .toList();
        ReportedLog longest = Collections.max(answers, BY_LENGTH);
        boolean isEveryLogHeard = logs.size() == row.replicas().size()
                || topology.nodes().values().stream().allMatch(node -> node.isRunning() || node.isLost());
        boolean isCorroborated = logs.size() >= JournalRow.MIN_COPIES
                || (answers.size() == row.replicas().size()
                        && logs.stream().anyMatch(answer -> row.hasDiskOf(answer.from())));
        return isEveryLogHeard && isCorroborated && !longest.isBelow(row.floor())
                ? Optional.of(longest.asLeaderOf(settled(row, answers, logs)))
                : Optional.empty();
    }

    private boolean isRollCallOver(JournalRow row, List<ReportedLog> answers, Topology topology) {
        // Nodes that the table has never heard of need a moment to speak up too.
        boolean isEarly = answers.stream()
                .allMatch(answer -> detector.startedWithin(answer.from().node(), ROLL_CALL_SECONDS));
        return !isEarly
                && answers.size()
                        >= row.replicas().stream()
                                .filter(node -> !topology.isLost(node))
                                .count()
                && topology.nodes().values().stream()
                        .noneMatch(node -> !node.isRunning() && detector.mayBeStarting(node));
    }

    /**
     * Gives an unverified journal to the nodes with the longest logs. A shorter one may lack acknowledged messages, so its disk
     * is no evidence until it has caught up.
     *
     * @param toCompare these stay replicas, however many they are. Only the leader can tell an old log from another history.
     */
    static JournalRow settled(JournalRow row, List<ReportedLog> answers, List<ReportedLog> toCompare) {
        ReportedLog longest = Collections.max(answers, BY_LENGTH);
        List<Member> members = new ArrayList<>();
        for (ReportedLog answer : answers.stream().sorted(BY_LENGTH.reversed()).toList()) {
            members.add(
                    answer.log().end() > 0 && BY_LENGTH.compare(answer, longest) == 0
                            ? answer.from().withoutIncarnation()
                            : answer.from().withoutDisk());
        }
        List<Integer> chosen = Stream.concat(members.stream().map(Member::node), row.replicas().stream())
                .distinct()
                .limit(JournalRow.COPIES)
                .toList();

        if (members.size() < JournalRow.MIN_COPIES) {
            members.add(Member.placeholder(chosen.get(1)));
        }
        List<Integer> replicas = Stream.concat(
                        row.replicas().stream().filter(chosen::contains),
                        toCompare.stream().map(answer -> answer.from().node()))
                .distinct()
                .toList();
        return row.withReplicas(replicas, JournalRow.NOBODY)
                .withInSync(members.stream().limit(JournalRow.COPIES).toList());
    }
}
