package quire.controller.election;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.PendingCommit;
import quire.controller.membership.FailureDetector;
import quire.model.metadata.AbsentReplica;
import quire.model.metadata.AdminResult;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.JournalRequest.ProposeInSync;
import quire.model.metadata.JournalRequest.ReportFork;
import quire.model.metadata.JournalRequest.ReportLog;
import quire.model.metadata.JournalRequest.Resign;
import quire.model.metadata.JournalRequest.TakeBack;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/**
 * Who leads each journal, and who is in its in-sync set.
 *
 * <p>The controller elects but doesn't shrink sets on its own. After an outage it believes in incarnations that are
 * already gone, and would drop the very replicas that came back first. A leader's proposal proves that somebody lives.
 */
public final class LeaderElector {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderElector.class);

    private final FailureDetector detector;
    private final LogComparisonElection logComparison;
    private final LeadershipLoad load;
    private @Nullable LeadershipTally tally;

    public LeaderElector(FailureDetector detector, LeadershipLoad load) {
        this.detector = detector;
        this.logComparison = new LogComparisonElection(detector);
        this.load = load;
    }

    public void handle(Member from, JournalRequest request, PendingCommit pending) {
        if (!pending.hasJournal(request.journal())) {
            return;
        }
        JournalRow row = pending.topology().journal(request.journal());
        switch (request) {
            case ProposeInSync proposal
            when row.isLedBy(from) && proposal.version() == row.version() ->
                pending.put(
                        isAcceptable(proposal.members(), from, row, pending.topology())
                                ? withMembers(row, proposal.members(), pending.topology())
                                : row.withInSync(row.inSync()));
            case Resign resign
            when row.isLedBy(from) && resign.epoch() == row.epoch() -> resign(from, resign, row, pending);
            case TakeBack takeBack
            when row.isLedBy(from) && takeBack.epoch() == row.epoch() -> pending.put(row.withLeader(row.leader()));
            case ReportLog report
            when !row.hasLeader() && report.epoch() == row.epoch() -> logComparison.record(from, report);
            // A leader of an earlier epoch can be contradicted without anything being lost.
            case ReportFork fork
            when row.isLedBy(from) && fork.epoch() == row.epoch() ->
                pending.put(LogComparisonElection.halt(row, fork.witness()));
            default -> {}
        }
    }

    /** A running member has had its log compared by the leader, or else holds up every commit until it has. */
    private static JournalRow withMembers(JournalRow row, List<Member> members, Topology topology) {
        List<AbsentReplica> absentees = row.absentees().stream()
                .filter(away -> members.stream()
                        .noneMatch(member -> member.node() == away.node() && topology.isRunning(member)))
                .toList();
        return (absentees.equals(row.absentees()) ? row : row.withAbsentees(absentees)).withInSync(members);
    }

    private static boolean isAcceptable(List<Member> members, Member leader, JournalRow row, Topology topology) {
        return members.contains(leader)
                && members.size() >= JournalRow.MIN_COPIES
                && members.stream().map(Member::node).distinct().count() == members.size()
                && members.stream()
                        .allMatch(member -> row.replicas().contains(member.node())
                                && (row.inSync().contains(member) || topology.isRunning(member)));
    }

    private void resign(Member leader, Resign resign, JournalRow row, PendingCommit pending) {
        List<NodeInfo> others = runningMembers(row, pending.topology()).stream()
                .filter(node -> node.id() != leader.node())
                .toList();
        if (others.isEmpty()) {
            return;
        }
        boolean preferredWillDo = others.stream().anyMatch(node -> node.id() == resign.successor());
        JournalRow next = row.withLeader(preferredWillDo ? resign.successor() : best(row, others, pending));
        if (pending.topology().node(leader.node()) instanceof NodeInfo node && node.isDemoted()) {
            LOG.info(
                    "Node {} is to lead journal {}, since node {} {}",
                    next.leader(),
                    row.id(),
                    node.id(),
                    node.condition().phrase());
        }
        if (resign.unfit()) {
            detector.putOnProbation(leader.node());
            if (others.size() >= JournalRow.MIN_COPIES) {
                next = next.withInSync(row.inSync().stream()
                        .filter(member -> !member.equals(leader))
                        .toList());
            }
        }
        pending.put(next);
    }

    /** Finds a leader for every journal whose own has stopped or can't commit. They all go into the one commit. */
    public void fillVacancies(PendingCommit pending) {
        for (JournalRow row : pending.journals()) {
            Member leader = row.memberOn(row.leader());
            if (leader != null && pending.topology().isRunning(leader)) {
                deposeIfItHoldsUpCommits(leader, row, pending);
                continue;
            }
            List<NodeInfo> candidates = runningMembers(row, pending.topology());
            if (!candidates.isEmpty()) {
                pending.put(row.withLeader(best(row, candidates, pending)));
            } else if (row.hasLeader()) {
                // Replicas report their logs only in an epoch without a leader, in which the logs can't change.
                pending.put(row.withLeader(JournalRow.NOBODY));
            } else {
                logComparison.elect(row, pending.topology()).ifPresent(pending::put);
            }
        }
    }

    /** Other demoted leaders step aside once their writes have committed. This one's may never, so its successor settles them. */
    private void deposeIfItHoldsUpCommits(Member leader, JournalRow row, PendingCommit pending) {
        Topology topology = pending.topology();
        NodeCondition condition = topology.conditionOf(leader.node());
        // No quiet tenant waits for such a journal, and shedding its other load may be all that the node needs.
        boolean isSpared = condition == NodeCondition.SLOW_WRITES
                && row.kind() == JournalKind.HOT
                && load.isPinned(row)
                && !load.staysSlow(leader.node());
        if (condition.holdsUpCommits()
                && !isSpared
                && topology.inSyncNodes(row).stream().anyMatch(id -> topology.isFitter(id, leader.node()))) {
            resign(leader, new Resign(row.id(), row.epoch(), JournalRow.NOBODY, true), row, pending);
        }
    }

    /** Has the election take a node that is down for one with an empty disk, until it registers again. */
    public AdminResult declareLost(int id, PendingCommit pending) {
        NodeInfo node = pending.topology().node(id);
        if (node == null) {
            return AdminResult.refused(AdminResult.Code.NOT_FOUND, "there is no node " + id);
        }
        if (node.isRunning()) {
            return AdminResult.refused(
                    AdminResult.Code.INVALID,
                    "node " + id + " is running, as far as the controller knows; see `quire status`");
        }
        if (!node.isLost()) {
            LOG.warn("An operator has declared node {} lost, so no journal waits for its disk", id);
            pending.put(node.asLost());
        }
        return AdminResult.OK;
    }

    public AdminResult trustCopies(PendingCommit pending) {
        LOG.warn("An operator has said that the running nodes' folders lack nothing, though they may be copies");
        logComparison.trustCopies(pending.topology());
        return AdminResult.OK;
    }

    public AdminResult acceptLoss(int journal, PendingCommit pending) {
        if (!pending.hasJournal(journal)) {
            return AdminResult.refused(AdminResult.Code.NOT_FOUND, "there is no journal " + journal);
        }
        JournalRow row = pending.topology().journal(journal);
        if (pending.topology().inSyncNodes(row).size() >= JournalRow.MIN_COPIES) {
            return AdminResult.refused(
                    AdminResult.Code.INVALID, "journal " + journal + " has two copies, so nothing need be lost");
        }
        if (row.hasLeader()) {
            // Its log is the only one, and it may now give up what is damaged in it.
            pending.put(row.withLeader(row.leader()).withLossAccepted());
            return AdminResult.OK;
        }
        Optional<JournalRow> elected = logComparison.electAcceptingLoss(row, pending.topology());
        elected.ifPresent(pending::put);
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

    private int best(JournalRow row, List<NodeInfo> candidates, PendingCommit pending) {
        LeadershipTally sums = tallyOf(pending);
        Comparator<NodeInfo> preference = Comparator.comparing((NodeInfo node) -> !detector.isResponsive(node))
                .thenComparing(NodeInfo.FITTEST_FIRST)
                .thenComparing(node -> !detector.isTrusted(node))
                .thenComparing(node -> detector.isCold(node) || sums.isCatchingUp(node.id()))
                .thenComparingDouble(node -> load.ifLeading(row, node.id(), sums.weightLedBy(node.id(), row.kind())))
                // Of equals, the one that will have fewer chances at the same leader's other journals.
                .thenComparingInt(node -> sums.heldOf(row.leader(), node.id()));
        return Collections.min(candidates, preference).id();
    }

    private LeadershipTally tallyOf(PendingCommit pending) {
        if (tally == null || !tally.isOf(pending)) {
            tally = new LeadershipTally(pending, load);
        }
        tally.update();
        return tally;
    }
}
