package quire.controller.election;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.membership.FailureDetector;
import quire.model.metadata.AbsentReplica;
import quire.model.metadata.CommitFloor;
import quire.model.metadata.JournalRequest.ReportLog;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/**
 * Elects a leader when every member of a journal's in-sync set has restarted or stopped.
 *
 * <p>Each member's disk had all that was committed, but any one disk may have been swapped for an older copy, and its
 * node can't tell. So one log proves nothing, while the longer of two does. The exception is a member that stopped
 * cleanly, and left word of that on its disk. A log that no other confirms is elected only once every replica has answered.
 *
 * <p>Two bad disks can defeat that. They are exposed if their nodes know them for copies, by the row's floor, or by a replica that has committed more than they
 * hold. The journal then waits for the remaining member, or else for an operator.
 */
final class LogComparisonElection {
    private static final Logger LOG = LoggerFactory.getLogger(LogComparisonElection.class);
    private static final int ROLL_CALL_SECONDS = 3;

    private static final int STRAGGLER_SECONDS = 5;

    private record ReportedLog(Member from, ReportLog log) {
        CommitFloor committed() {
            return new CommitFloor(log.committedEpoch(), log.committedEnd());
        }

        /** Whether its disk has all that the member ever flushed, and so is no old copy. */
        boolean isFinalDiskOf(@Nullable Member member) {
            return member != null
                    && member.disk() == from.disk()
                    && log.finishedRun() != 0
                    && member.incarnation() == log.finishedRun();
        }

        /** Whether its disk is the member's, and no copy that may have been made while that ran. */
        boolean speaksForItsMember(JournalRow row) {
            return row.hasDiskOf(from) && !log.isCopy();
        }

        boolean isBelow(CommitFloor floor) {
            return floor.isAbove(end());
        }

        CommitFloor end() {
            return new CommitFloor(log.lastEpoch(), log.end());
        }
    }

    private static final Comparator<ReportedLog> BY_LENGTH = Comparator.comparingInt(
                    (ReportedLog answer) -> answer.log().lastEpoch())
            .thenComparingLong(answer -> answer.log().end());

    /** Logs that went on from old disks have the later epoch, but that is worth nothing if nothing was written in it. */
    private static final Comparator<ReportedLog> BY_LAST_WRITE = Comparator.comparingInt(
                    (ReportedLog answer) -> answer.log().lastWritten().epoch())
            .thenComparingLong(answer -> answer.log().lastWritten().end())
            .thenComparing(BY_LENGTH);

    private final FailureDetector detector;
    private final Map<Integer, Map<Integer, ReportedLog>> answersByJournal = new HashMap<>();

    LogComparisonElection(FailureDetector detector) {
        this.detector = detector;
    }

    void record(Member from, ReportLog report) {
        answersByJournal
                .computeIfAbsent(report.journal(), _ -> new TreeMap<>())
                .put(from.node(), new ReportedLog(from, report));
    }

    /** The row's next state, or nothing while it must wait. */
    Optional<JournalRow> elect(JournalRow row, Topology topology) {
        List<ReportedLog> answers = answers(row, topology);
        if (row.isUnverified()) {
            return electUnverified(row, answers, topology);
        }
        List<ReportedLog> fromMembers = answers.stream()
                .filter(answer -> row.memberOn(answer.from().node()) != null)
                .toList();
        long intact = fromMembers.stream()
                .filter(answer -> row.hasDiskOf(answer.from()))
                .count();
        // A disk known to have lost something is the one bad disk, so it is no witness. But once every replica has
        // answered, waiting gains nothing, and what it does hold is still a true prefix of some leader's log.
        boolean allMembers = fromMembers.size() == row.inSync().size();
        // Nothing commits without a second replica anyway, and that one would show if the metadata itself were old.
        boolean corroborated = intact >= JournalRow.MIN_COPIES
                || (answers.size() >= JournalRow.MIN_COPIES
                        && fromMembers.stream()
                                .anyMatch(answer -> answer.isFinalDiskOf(
                                        row.memberOn(answer.from().node()))));
        if (!corroborated && !(intact > 0 && answers.size() == row.replicas().size())) {
            return Optional.empty();
        }
        if (!allMembers && (mayYetHearMore(row, answers, topology) || anyHasJustStarted(fromMembers))) {
            return Optional.empty();
        }
        ReportedLog longest = Collections.max(
                fromMembers,
                BY_LENGTH
                        .thenComparing(answer -> row.hasDiskOf(answer.from()))
                        .thenComparing(
                                answer -> answer.from().node() == row.replicas().getFirst()));
        for (ReportedLog witness : answers) {
            if (witness.log().committedEnd() > longest.log().end()) {
                String proof = "node " + witness.from().node() + " has committed "
                        + witness.log().committedEnd();
                return allMembers ? Optional.of(distrustDisks(row, proof, longest)) : Optional.empty();
            }
        }
        if (longest.isBelow(row.floor())) {
            String proof = "its leader in epoch " + row.floor().epoch() + " had committed "
                    + row.floor().end();
            return allMembers ? Optional.of(distrustDisks(row, proof, longest)) : Optional.empty();
        }
        // Once all have answered, copies must do: they look just like a cluster that was moved after a crash.
        if (answers.size() < row.replicas().size()
                && fromMembers.stream().noneMatch(answer -> answer.speaksForItsMember(row))) {
            return Optional.empty();
        }
        if (!corroborated) {
            LOG.warn(
                    "Journal {} goes on from node {}'s log, and no second disk can confirm it. Nothing is lost unless"
                            + " that node's disk is an old copy.",
                    row.id(),
                    longest.from().node());
        }
        // A longer log outside the set has all that the members have. If their disks are old, the rest was
        // acknowledged.
        // But a member's disk counts as evidence, so it must have flushed all that.
        ReportedLog winner = answers.stream()
                .filter(answer -> answer.log().isFlushed() && BY_LENGTH.compare(answer, longest) > 0)
                .max(BY_LENGTH)
                .orElse(longest);
        return Optional.of(makeLeader(winner, withFindings(row, answers, winner)));
    }

    /** However long the outage was, the nodes that it struck come back at about the same time. */
    private boolean anyHasJustStarted(List<ReportedLog> answers) {
        return answers.stream()
                .anyMatch(answer -> detector.startedWithin(answer.from().node(), STRAGGLER_SECONDS));
    }

    /** The floor keeps logs that have just been shown to be old from electing each other, should the winner stop. */
    private static JournalRow withFindings(JournalRow row, List<ReportedLog> answers, ReportedLog winner) {
        // An earlier absentee that answers now has yet to be compared, entry for entry, with what was written without
        // it.
        Map<Integer, AbsentReplica> absentees = new TreeMap<>();
        row.absentees().forEach(away -> absentees.put(away.node(), away));
        absentees.remove(winner.from().node());
        for (int node : row.replicas()) {
            // One whose longer log is passed over has as much to keep as one that is away.
            if (answers.stream()
                    .noneMatch(answer -> answer.from().node() == node && BY_LENGTH.compare(answer, winner) <= 0)) {
                absentees.merge(
                        node,
                        new AbsentReplica(node, winner.end(), row.epoch(), false),
                        (old, _) -> old.missing(row.epoch()));
            }
        }
        JournalRow next = row.withAbsentees(List.copyOf(absentees.values()));
        for (ReportedLog answer : answers) {
            next = next.withFloorAtLeast(answer.committed());
        }
        return next;
    }

    /**
     * Nobody knows who was last in sync, and the controllers' own disks may well be old, so the only complete log may be that
     * of any replica, and all must answer. One that has no log may have passed it on to any node. A single log will do if it
     * was in sync when last heard of.
     */
    private Optional<JournalRow> electUnverified(JournalRow row, List<ReportedLog> answers, Topology topology) {
        if (!isRollCallOver(row, answers, topology)) {
            return Optional.empty();
        }
        List<ReportedLog> logs =
                answers.stream().filter(answer -> answer.log().end() > 0).toList();
        ReportedLog longest = Collections.max(answers, BY_LENGTH);
        boolean enough =
                (topology.nodes().values().stream().allMatch(NodeInfo::isRunning) || logs.size() == answers.size())
                        && (logs.size() >= JournalRow.MIN_COPIES
                                || logs.stream().anyMatch(answer -> row.hasDiskOf(answer.from())));
        return enough && !longest.isBelow(row.floor())
                ? Optional.of(makeLeader(longest, settled(row, answers)))
                : Optional.empty();
    }

    Optional<JournalRow> electFromAnyLog(JournalRow row, Topology topology) {
        List<ReportedLog> answers = answers(row, topology);
        return isRollCallOver(row, answers, topology)
                ? Optional.of(makeLeader(Collections.max(answers, BY_LENGTH), settled(row, answers)))
                : Optional.empty();
    }

    private boolean isRollCallOver(JournalRow row, List<ReportedLog> answers, Topology topology) {
        // Nodes that the table has never heard of need a moment to speak up too.
        boolean isEarly = answers.stream()
                .allMatch(answer -> detector.startedWithin(answer.from().node(), ROLL_CALL_SECONDS));
        return !isEarly
                && answers.size() >= row.replicas().size()
                && topology.nodes().values().stream()
                        .noneMatch(node -> !node.isRunning() && detector.mayBeStarting(node));
    }

    /**
     * Gives an unverified journal to the nodes with the longest logs. A shorter one may lack acknowledged messages, so its disk
     * is no evidence until it has caught up.
     */
    private static JournalRow settled(JournalRow row, List<ReportedLog> answers) {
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
        return row.withReplicas(row.replicas().stream().filter(chosen::contains).toList(), JournalRow.NOBODY)
                .withInSync(members.stream().limit(JournalRow.COPIES).toList());
    }

    private boolean mayYetHearMore(JournalRow row, List<ReportedLog> answers, Topology topology) {
        return row.replicas().stream()
                .filter(id -> answers.stream().noneMatch(answer -> answer.from().node() == id))
                .anyMatch(id -> topology.node(id) instanceof NodeInfo node && detector.mayBeStarting(node));
    }

    /** It goes into the row, so that the journal says why it waits, and still waits when the witness has gone. */
    private static JournalRow distrustDisks(JournalRow row, String proof, ReportedLog longest) {
        LOG.error(
                "Journal {} has lost acknowledged messages: {} entries, but the in-sync replicas"
                        + " hold only {}. It takes no writes until you run `quire journal accept-loss {}`. If a node was"
                        + " started with the wrong disk, give it the right one first.",
                row.id(),
                proof,
                longest.log().end(),
                row.id());
        return row.withInSync(row.inSync().stream().map(Member::withoutDisk).toList());
    }

    /** For a witness that came after the election. No member is left to elect, so only accepted loss gives a leader. */
    static JournalRow halt(JournalRow row, int witness) {
        LOG.error(
                "Journal {} has lost acknowledged messages: node {} has committed entries that leader {} lacks, and their"
                        + " offsets may have been given to other messages. It serves nothing until you run `quire journal"
                        + " accept-loss {}`, which sets one side's messages aside.",
                row.id(),
                witness,
                row.leader(),
                row.id());
        return row.withLeader(JournalRow.NOBODY)
                .withInSync(row.inSync().stream()
                        .map(member -> Member.placeholder(member.node()))
                        .toList());
    }

    Optional<JournalRow> electAcceptingLoss(JournalRow row, Topology topology) {
        List<ReportedLog> answers = answers(row, topology);
        return answers.stream()
                .max(row.isUnverified() ? BY_LENGTH : BY_LAST_WRITE)
                .map(longest -> makeLeader(longest, row.isUnverified() ? settled(row, answers) : row)
                        .withLossAccepted());
    }

    private List<ReportedLog> answers(JournalRow row, Topology topology) {
        return answersByJournal.getOrDefault(row.id(), Map.of()).values().stream()
                .filter(answer -> answer.log().epoch() == row.epoch()
                        && topology.isRunning(answer.from())
                        && row.replicas().contains(answer.from().node()))
                .toList();
    }

    /** The other members keep their old incarnations, so nothing commits until one of them has caught up and rejoined. */
    private JournalRow makeLeader(ReportedLog winner, JournalRow row) {
        answersByJournal.remove(row.id());
        List<Member> members = new ArrayList<>(List.of(winner.from()));
        row.inSync().stream()
                .filter(member -> member.node() != winner.from().node())
                .forEach(members::add);
        return row.withLeader(winner.from().node()).withInSync(members);
    }
}
