package quire.controller;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import quire.model.AdminResult;
import quire.model.JournalRequest;
import quire.model.JournalRequest.ProposeInSync;
import quire.model.JournalRequest.ReportFork;
import quire.model.JournalRequest.ReportLog;
import quire.model.JournalRequest.Resign;
import quire.model.JournalRow;
import quire.model.Member;
import quire.model.NodeInfo;
import quire.model.Topology;

/**
 * Who leads each journal, and who is in its in-sync set.
 *
 * <p>The controller elects but doesn't shrink sets on its own. After an outage it believes in incarnations that are
 * already gone, and would drop the very replicas that came back first. A leader's proposal proves that somebody lives.
 */
final class Elections {
    private final FailureDetector detector;
    private final Recovery recovery;
    private final Balancing balancing;

    Elections(FailureDetector detector, Balancing balancing) {
        this.detector = detector;
        this.recovery = new Recovery(detector);
        this.balancing = balancing;
    }

    void handle(Member from, JournalRequest request, Draft draft) {
        if (!draft.hasJournal(request.journal())) {
            return;
        }
        JournalRow row = draft.topology().journal(request.journal());
        switch (request) {
            case ProposeInSync proposal
            when row.isLedBy(from) && proposal.version() == row.version() ->
                draft.put(row.withInSync(
                        isAcceptable(proposal.members(), from, row, draft.topology())
                                ? proposal.members()
                                : row.inSync()));
            case Resign resign
            when row.isLedBy(from) && resign.epoch() == row.epoch() -> resign(from, resign, row, draft);
            case ReportLog report
            when !row.hasLeader() && report.epoch() == row.epoch() -> recovery.record(from, report);
            // A leader of an earlier epoch can be contradicted without anything being lost.
            case ReportFork fork
            when row.isLedBy(from) && fork.epoch() == row.epoch() -> draft.put(Recovery.halt(row, fork.witness()));
            default -> {}
        }
    }

    private static boolean isAcceptable(List<Member> members, Member leader, JournalRow row, Topology topology) {
        return members.contains(leader)
                && members.size() >= JournalRow.MIN_COPIES
                && members.stream().map(Member::node).distinct().count() == members.size()
                && members.stream()
                        .allMatch(member -> row.replicas().contains(member.node())
                                && (row.inSync().contains(member) || topology.isRunning(member)));
    }

    private void resign(Member leader, Resign resign, JournalRow row, Draft draft) {
        List<NodeInfo> others = runningMembers(row, draft.topology()).stream()
                .filter(node -> node.id() != leader.node())
                .toList();
        if (others.isEmpty()) {
            return;
        }
        boolean preferredWillDo = others.stream().anyMatch(node -> node.id() == resign.successor());
        JournalRow next = row.withLeader(preferredWillDo ? resign.successor() : best(row, others, draft));
        if (resign.unfit()) {
            detector.putOnProbation(leader.node());
            if (others.size() >= JournalRow.MIN_COPIES) {
                next = next.withInSync(row.inSync().stream()
                        .filter(member -> !member.equals(leader))
                        .toList());
            }
        }
        draft.put(next);
    }

    /** Finds a leader for every journal whose own has stopped. They all go into the one commit. */
    void fillVacancies(Draft draft) {
        for (JournalRow row : draft.journals()) {
            Member leader = row.memberOn(row.leader());
            if (leader != null && draft.topology().isRunning(leader)) {
                continue;
            }
            List<NodeInfo> candidates = runningMembers(row, draft.topology());
            if (!candidates.isEmpty()) {
                draft.put(row.withLeader(best(row, candidates, draft)));
            } else if (row.hasLeader()) {
                // Replicas report their logs only in an epoch without a leader, in which the logs can't change.
                draft.put(row.withLeader(JournalRow.NOBODY));
            } else {
                recovery.elect(row, draft.topology()).ifPresent(draft::put);
            }
        }
    }

    AdminResult acceptLoss(int journal, Draft draft) {
        if (!draft.hasJournal(journal)) {
            return AdminResult.refused(AdminResult.Code.NOT_FOUND, "there is no journal " + journal);
        }
        JournalRow row = draft.topology().journal(journal);
        if (draft.topology().inSyncNodes(row).size() >= JournalRow.MIN_COPIES) {
            return AdminResult.refused(
                    AdminResult.Code.INVALID, "journal " + journal + " has two copies, so nothing need be lost");
        }
        if (row.hasLeader()) {
            // Its log is the only one, and it may now give up what is damaged in it.
            draft.put(row.withLeader(row.leader()).withLossAccepted());
            return AdminResult.OK;
        }
        Optional<JournalRow> elected = recovery.electAcceptingLoss(row, draft.topology());
        elected.ifPresent(draft::put);
        return elected.isPresent()
                ? AdminResult.OK
                : AdminResult.refused(
                        AdminResult.Code.TOO_FEW_NODES,
                        "no replica of journal " + journal + " is running; start one of nodes " + row.replicas()
                                + ", on an empty disk if need be");
    }

    private static List<NodeInfo> runningMembers(JournalRow row, Topology topology) {
        return topology.inSyncNodes(row).stream().map(topology::node).toList();
    }

    private int best(JournalRow row, List<NodeInfo> candidates, Draft draft) {
        Comparator<NodeInfo> preference = Comparator.comparing((NodeInfo node) -> !detector.isResponsive(node))
                .thenComparing(node -> !node.takesWork())
                .thenComparing(node -> detector.isCold(node) || draft.topology().isCatchingUp(node.id()))
                .thenComparingDouble(node -> balancing.burdenWith(row, node.id(), draft.topology()))
                // Of equals, the one that will have fewer chances at the same leader's other journals.
                .thenComparingLong(node -> draft.topology().journals().stream()
                        .filter(other -> other.leader() == row.leader()
                                && other.replicas().contains(node.id()))
                        .count());
        return Collections.min(candidates, preference).id();
    }
}
