package quire.controller.membership;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.Quorum;
import quire.model.Network;
import quire.model.Ticks;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage;

/**
 * Has an active controller give way when its node is demoted, or its own links have failed. The quorum has a port of its own, so such
 * a controller could go on committing, and fence nodes that everybody else reaches.
 *
 * <p>One node that is out of reach is fenced first. If it stays silent, or there are two, the controller asks the other
 * voters whom they reach, and hands over to one that reaches more. If it can't even ask, it lets the next voter try,
 * and it does that without further waiting if it has just lost every other node, of three or more.
 */
public final class ReachCheck {
    private static final Logger LOG = LoggerFactory.getLogger(ReachCheck.class);
    private static final int URGENT_CANVASS_TICKS = 2;
    private static final int CANVASS_TICKS = Ticks.PER_SECOND;
    private static final int DEMOTED_RETRY_TICKS = 20 * Ticks.PER_SECOND;
    private static final int HANDOVER_TICKS = Ticks.PER_SECOND;
    private static final int RETRY_TICKS = 2 * Ticks.PER_SECOND;

    /** If the turn comes back so soon, the others reach no more, and somebody has to decide. */
    private static final int UNINFORMED_RETRY_TICKS = 60 * Ticks.PER_SECOND;

    private final Quorum quorum;
    private final Network network;

    /** The voters that reached more at their last roll call. It takes two in a row, since a cut heals link by link. */
    private final Set<Integer> betterPlaced = new HashSet<>();

    private long tick;
    private long demotedTick = -DEMOTED_RETRY_TICKS;
    private long canvassTick = -CANVASS_TICKS;
    private long handoverTick = -RETRY_TICKS;
    private long uninformedTick = -UNINFORMED_RETRY_TICKS;

    public ReachCheck(Quorum quorum, Network network) {
        this.quorum = quorum;
        this.network = network;
    }

    /** Whether this voter leads or not. */
    public void tick() {
        tick++;
    }

    /** Verdicts on nodes are left to the successor, unless the handover fails. */
    public boolean isHandingOver() {
        return tick < handoverTick + HANDOVER_TICKS;
    }

    /** At each tick of an active controller that is pinging. */
    public void review(Topology topology, FailureDetector detector) {
        giveWayIfDemoted(topology, detector);
        List<NodeInfo> missing = missing(topology, detector);
        if (!mayStopAJournal(missing, detector)) {
            betterPlaced.clear();
            return;
        }
        List<Integer> followers = quorum.followers();
        boolean isUrgent = missing.stream().anyMatch(NodeInfo::isRunning);
        if (tick >= canvassTick + (isUrgent ? URGENT_CANVASS_TICKS : CANVASS_TICKS)) {
            canvassTick = tick;
            followers.forEach(voter -> network.send(voter, new ControlMessage.Canvass()));
        }
        int reached = topology.nodes().size() - missing.size();
        boolean isAlone = reached <= 1;
        boolean isFirstTry = tick >= uninformedTick + UNINFORMED_RETRY_TICKS;
        // Its own node answers, and its followers are running. Two busy engines can stall together, but seldom more.
        boolean hasLostItsLinks = isAlone
                && missing.size() > 2
                && isFirstTry
                && topology.node(quorum.self()) instanceof NodeInfo own
                && detector.isResponsive(own);
        List<Integer> unheard = followers.stream()
                .filter(voter -> topology.node(voter) instanceof NodeInfo node
                        && (detector.isLongSilent(node) || (hasLostItsLinks && detector.hasKeptUp(node))))
                .toList();
        boolean isSuspect = unheard.size() == followers.size() || reached <= missing.size();
        if (!unheard.isEmpty() && missing.size() > 1 && isSuspect && (isAlone || isFirstTry)) {
            // Round the voters in order, so that two which are both cut off don't keep it between them.
            int next = unheard.stream()
                    .min(Comparator.comparing((Integer voter) -> voter < quorum.self())
                            .thenComparingInt(voter -> voter))
                    .orElseThrow();
            if (handOver(next, "that node follows it in the quorum, but doesn't answer its pings", missing)) {
                uninformedTick = tick;
            }
        }
    }

    public void onReach(int voter, List<Member> present, Topology topology, FailureDetector detector) {
        List<NodeInfo> missing = missing(topology, detector);
        long theirs = present.stream().filter(topology::isRegistered).count();
        if (!mayStopAJournal(missing, detector) || theirs <= topology.nodes().size() - missing.size()) {
            betterPlaced.remove(voter);
        } else if (!betterPlaced.add(voter)) {
            handOver(voter, "that one reaches more nodes", missing);
        }
    }

    private static boolean mayStopAJournal(List<NodeInfo> missing, FailureDetector detector) {
        return missing.size() >= JournalRow.MIN_COPIES || missing.stream().anyMatch(detector::mayBeCutOff);
    }

    private void giveWayIfDemoted(Topology topology, FailureDetector detector) {
        NodeCondition own = topology.conditionOf(quorum.self());
        if (own.holdsUpCommits() && tick >= demotedTick + DEMOTED_RETRY_TICKS) {
            demotedTick = tick;
            quorum.followers().stream()
                    .filter(voter -> topology.node(voter) instanceof NodeInfo node
                            && node.isOnDuty()
                            && detector.isResponsive(node))
                    .findFirst()
                    .ifPresent(heir -> {
                        LOG.warn("This controller's node {}, so it hands over to controller {}", own.phrase(), heir);
                        quorum.handOverTo(heir);
                    });
        }
    }

    private static List<NodeInfo> missing(Topology topology, FailureDetector detector) {
        return topology.nodes().values().stream().filter(detector::isOutOfReach).toList();
    }

    private boolean handOver(int heir, String why, List<NodeInfo> missing) {
        if (tick < handoverTick + RETRY_TICKS) {
            return false;
        }
        LOG.warn(
                "This controller can't reach nodes {}, and hands over to controller {}: {}",
                missing.stream().map(NodeInfo::id).toList(),
                heir,
                why);
        handoverTick = tick;
        betterPlaced.clear();
        quorum.handOverTo(heir);
        return true;
    }
}
