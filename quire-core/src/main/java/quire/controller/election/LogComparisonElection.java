package quire.controller.election;

import static quire.controller.election.ReportedLog.BY_LAST_WRITE;
import static quire.controller.election.ReportedLog.BY_LENGTH;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.membership.FailureDetector;
import quire.model.metadata.AbsentReplica;
import quire.model.metadata.JournalRequest.ReportLog;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/**
 * Elects a leader when every member of a journal's in-sync set has restarted or stopped.
 *
 * <p>Each member's disk had all that was committed, but any disk may have been swapped for an older copy, and its node
 * often can't tell. One true disk among them is enough, so the election hears every member, however long that takes, and takes the longest
 * log. A node that an operator has declared lost counts as one with an empty disk. Only a member that stopped cleanly, and left word
 * of that on its disk, speaks for the others. A log that no other confirms is elected only once every replica is accounted for.
 *
 * <p>If no true disk is among them, that shows if their nodes know them for copies, by the row's floor, or by a replica that has
 * committed more than they hold. The journal then waits for an operator.
 */
final class LogComparisonElection {
    private static final Logger LOG = LoggerFactory.getLogger(LogComparisonElection.class);

    private final FailureDetector detector;
    private final UnverifiedElection unverified;

    /** The latest from each replica. Only those of the row's present epoch count. */
    private final Map<Integer, Map<Integer, ReportedLog>> answersByJournal = new HashMap<>();

    /** The runs whose folders, by an operator's word, were copied only after their nodes had stopped. */
    private Set<Member> trustedCopies = Set.of();

    LogComparisonElection(FailureDetector detector) {
        this.detector = detector;
        this.unverified = new UnverifiedElection(detector);
    }

    void record(Member from, ReportLog report) {
        answersByJournal
                .computeIfAbsent(report.journal(), _ -> new TreeMap<>())
                .put(from.node(), new ReportedLog(from, report));
    }

    /** The word holds for the runs of this moment, since a node that starts later may have yet another disk. */
    void trustCopies(Topology topology) {
        trustedCopies = topology.nodes().values().stream()
                .filter(NodeInfo::isRunning)
                .map(NodeInfo::member)
                .collect(Collectors.toSet());
    }

    /** The row's next state, or nothing while it must wait. */
    Optional<JournalRow> elect(JournalRow row, Topology topology) {
        List<ReportedLog> answers = answers(row, topology);
        if (row.isUnverified()) {
            return unverified.elect(row, answers, topology);
        }
        List<ReportedLog> fromMembers = answers.stream()
                .filter(answer -> row.memberOn(answer.from().node()) != null)
                .toList();
        long intact = fromMembers.stream()
                .filter(answer -> row.hasDiskOf(answer.from()))
                .count();
        boolean allMembers = areAccountedFor(row.inSync().stream().map(Member::node), answers, topology);
        boolean hasFinalDisk = fromMembers.stream().anyMatch(answer -> answer.isFinalDiskIn(row));
        if (!allMembers && (!hasFinalDisk || mayYetHearMore(row, answers, topology))) {
            return Optional.empty();
        }
        // Nothing commits without a second replica anyway, and that one would show if the metadata itself were old.
        boolean corroborated =
                intact >= JournalRow.MIN_COPIES || (hasFinalDisk && answers.size() >= JournalRow.MIN_COPIES);
        // A disk known to have lost something is no witness. But once every replica is accounted for, waiting gains
        // nothing, and what it does hold is still a true prefix of some leader's log.
        if (!corroborated && !(intact > 0 && areAccountedFor(row.replicas().stream(), answers, topology))) {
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
                return allMembers ? Optional.of(distrustDisks(row, proof, longest, topology)) : Optional.empty();
            }
        }
        if (longest.isBelow(row.floor())) {
            String proof = "its leader in epoch " + row.floor().epoch() + " had committed "
                    + row.floor().end();
            return allMembers ? Optional.of(distrustDisks(row, proof, longest, topology)) : Optional.empty();
        }
        // A copy from just before a crash looks like one from just after it.
        if (fromMembers.stream().noneMatch(answer -> speaksForItsMember(answer, row))) {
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
        return Optional.of(winner.asLeaderOf(withFindings(row, answers, winner)));
    }

    /** Whether each of these nodes has answered, or has been declared lost. */
    private static boolean areAccountedFor(Stream<Integer> nodes, List<ReportedLog> answers, Topology topology) {
        return nodes.allMatch(node -> topology.isLost(node) || hasAnswered(node, answers));
    }

    private static boolean hasAnswered(int node, List<ReportedLog> answers) {
        return answers.stream().anyMatch(answer -> answer.from().node() == node);
    }

    /** Whether its disk is the member's, and no copy that may have been made while that ran. */
    private boolean speaksForItsMember(ReportedLog answer, JournalRow row) {
        return row.hasDiskOf(answer.from()) && (!answer.log().isCopy() || trustedCopies.contains(answer.from()));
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

    /** A clean stop proves a disk current only by the controllers' metadata. A node that is just starting would show if that were old. */
    private boolean mayYetHearMore(JournalRow row, List<ReportedLog> answers, Topology topology) {
        return row.replicas().stream()
                .filter(id -> !hasAnswered(id, answers))
                .anyMatch(id -> topology.node(id) instanceof NodeInfo node && detector.mayBeStarting(node));
    }

    /**
     * It goes into the row, so that the journal says why it waits, and still waits when the witness has gone. The disk of a node
     * that was declared lost keeps its word, since it may yet turn up with the rest.
     */
    private static JournalRow distrustDisks(JournalRow row, String proof, ReportedLog longest, Topology topology) {
        LOG.error(
                "Journal {} has lost acknowledged messages: {} entries, but the in-sync replicas"
                        + " hold only {}. It takes no writes until you run `quire journal accept-loss {}`. If a node was"
                        + " started with the wrong disk, give it the right one first.",
                row.id(),
                proof,
                longest.log().end(),
                row.id());
        return row.withInSync(row.inSync().stream()
                .map(member -> topology.isLost(member.node()) ? member : member.withoutDisk())
                .toList());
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
                .map(longest -> longest.asLeaderOf(
                                row.isUnverified() ? UnverifiedElection.settled(row, answers, List.of()) : row)
                        .withLossAccepted());
    }

    private List<ReportedLog> answers(JournalRow row, Topology topology) {
        return answersByJournal.getOrDefault(row.id(), Map.of()).values().stream()
                .filter(answer -> answer.log().epoch() == row.epoch()
                        && topology.isRunning(answer.from())
                        && row.replicas().contains(answer.from().node()))
                .toList();
    }
}
