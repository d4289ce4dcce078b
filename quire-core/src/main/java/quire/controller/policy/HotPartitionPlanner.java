package quire.controller.policy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quire.controller.policy.LoadReports.Located;
import quire.model.Piece;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topology;

/** Chooses hot journals: for partitions that must leave where they are, and for those whose leaving relieves a node. */
final class HotPartitionPlanner {
    /** In shares, as are the next. */
    private static final double TOLERATED = 1.08;

    /** A node that leads, or holds, less than this may take from any that has more than its share. */
    private static final double IDLE = 0.85;

    /** For which a move must have been worth making. One that is worth it many times over needn't wait as long. */
    private static final int PATIENCE_SECONDS = 8;

    private static final int MOST_URGENCY = 4;

    /** While a rate changes by more than this in a second, some leaders have reported the change and others haven't. */
    private static final double STEADY = 0.15;

    /** By how much a move must lower the partition's {@linkplain NodeLoads#burden burden}. */
    private static final double LEAST_RELIEF = 0.16;

    /** Many others must make way for a partition of this share, so it moves only to relieve its leader. */
    private static final double LARGE = 0.5;

    /** A partition with this many pieces needs twice the reason to move. */
    private static final double RELUCTANT_PIECES = 8;

    /**
     * Beyond so many pieces, the patience doubles with every two. A partition that is moved as often as that allows takes two weeks
     * to use up its pieces, and moves meanwhile for any trouble that lasts.
     */
    private static final int FREE_PIECES = 20;

    /** The rest of a partition's pieces are kept for moves that it can't do without. */
    private static final int MOST_PIECES = Piece.MAX_PIECES - 8;

    /** Journals that are tried for one partition, where the coolest may not do. */
    private static final int MOST_TRIED = 24;

    private static final int MOST_MOVES_PER_SECOND = 64;

    record Choice(Located partition, int to) {}

    /** A partition that has lately been worth moving. */
    private record Candidate(int seconds, long cost) {}

    private Map<Long, Candidate> candidates = Map.of();
    private boolean isCalm;

    /** Places the partitions that are in quiet journals, or can go where there is less trouble, and records that in {@code loads}. */
    static List<Choice> evacuate(List<Located> hot, HotTargets targets, NodeLoads loads, Topology topology) {
        // The pinned go first, so that the others can make up for them. After that, the hottest do.
        List<Located> leaving = hot.stream()
                .filter(one -> !one.arriving() && one.partition().pieces() < Piece.MAX_PIECES)
                .filter(one -> shouldLeave(one, topology.journal(one.journal()), targets))
                .sorted(Comparator.comparing(Located::pinned)
                        .thenComparingLong(Located::cost)
                        .reversed())
                .toList();
        leaving.forEach(one -> loads.add(one.journal(), -one.cost()));
        List<Choice> choices = new ArrayList<>();
        for (Located one : leaving) {
            JournalRow from = topology.journal(one.journal());
            JournalRow to = coolest(targets.openTo(one, from), one.cost(), loads);
            // Two copies will do until the slow replica is back, and are better than filling a node that is late
            // itself.
            if (from.kind() == JournalKind.HOT
                    && targets.troubleOf(from) == HotTargets.SLOW_REPLICA
                    && loads.overloadsReceiver(from, to)) {
                loads.add(from.id(), one.cost());
            } else {
                loads.add(to.id(), one.cost());
                choices.add(new Choice(one, to.id()));
            }
        }
        return choices;
    }

    private static boolean shouldLeave(Located one, JournalRow from, HotTargets targets) {
        List<JournalRow> open = targets.openTo(one, from);
        return !open.isEmpty()
                && (from.kind() == JournalKind.QUIET || targets.troubleOf(from) > targets.troubleOf(open.getFirst()));
    }

    /**
     * Called once a second.
     *
     * @param calm whether loads can be believed. After a failure they can't, and only lost or regained capacity justifies a move.
     */
    List<Choice> rebalance(List<Located> hot, HotTargets targets, NodeLoads loads, Topology topology, boolean calm) {
        isCalm = calm;
        Map<Long, Candidate> before = candidates;
        candidates = new HashMap<>();
        if (targets.anywhere().isEmpty()) {
            return List.of();
        }
        List<JournalRow> coolest = coolestFew(targets.anywhere(), loads);
        List<JournalRow> underused = targets.anywhere().stream()
                .filter(row -> row.replicas().stream().anyMatch(node -> loads.held(node) < IDLE))
                .toList();
        List<Located> movable = new ArrayList<>();
        for (Located one : hot) {
            JournalRow from = topology.journal(one.journal());
            double worth = mayMove(one, from)
                    ? worth(one, from, targetFor(one, from, targets, coolest, underused, loads), loads)
                    : 0;
            long id = one.partition().partitionId();
            Candidate earlier = before.getOrDefault(id, new Candidate(0, one.cost()));
            boolean isSteady = Math.abs(one.cost() - earlier.cost()) < STEADY * earlier.cost();
            // One doubtful second undoes the usual wait, but not a long one.
            int seconds = worth > 1 && isSteady ? earlier.seconds() : Math.max(0, earlier.seconds() - PATIENCE_SECONDS);
            seconds += worth > 1 ? (int) Math.min(worth, MOST_URGENCY) : 0;
            if (seconds > 0) {
                candidates.put(id, new Candidate(seconds, one.cost()));
            }
            if (worth > 1 && seconds >= patienceFor(one, loads.hasSaturatedNode(from))) {
                movable.add(one);
            }
        }
        List<Choice> choices = new ArrayList<>();
        while (choices.size() < MOST_MOVES_PER_SECOND
                && best(movable, targets, underused, loads, topology) instanceof Choice choice) {
            movable.remove(choice.partition());
            loads.add(choice.partition().journal(), -choice.partition().cost());
            loads.add(choice.to(), choice.partition().cost());
            choices.add(choice);
        }
        return choices;
    }

    private static boolean mayMove(Located one, JournalRow from) {
        return from.kind() == JournalKind.HOT && one.rested() && one.partition().pieces() < MOST_PIECES;
    }

    /** A node is called saturated only once it has been late for a while, so its first partitions needn't wait again. */
    private static double patienceFor(Located one, boolean relievesSaturatedNode) {
        int scarcity = one.partition().pieces() - FREE_PIECES;
        if (scarcity <= 0) {
            return relievesSaturatedNode ? MOST_URGENCY : PATIENCE_SECONDS;
        }
        return PATIENCE_SECONDS * Math.pow(2, scarcity / 2.0);
    }

    private @Nullable Choice best(
            List<Located> movable, HotTargets targets, List<JournalRow> underused, NodeLoads loads, Topology topology) {
        List<JournalRow> coolest = coolestFew(targets.anywhere(), loads);
        Choice best = null;
        double bestGain = 0;
        for (Located one : movable) {
            JournalRow from = topology.journal(one.journal());
            JournalRow to = targetFor(one, from, targets, coolest, underused, loads);
            double worth = worth(one, from, to, loads);
            if (worth > 1 && worth * one.cost() > bestGain) {
                best = new Choice(one, to.id());
                bestGain = worth * one.cost();
            }
        }
        return best;
    }

    /**
     * The neighbours of a node that has been emptied are left with few journals to follow. Those are seldom the coolest, since
     * their leaders have enough, but such a leader's own partitions can go there and spare its other followers.
     */
    private JournalRow targetFor(
            Located one,
            JournalRow from,
            HotTargets targets,
            List<JournalRow> coolest,
            List<JournalRow> underused,
            NodeLoads loads) {
        if (one.pinned()) {
            List<JournalRow> open = targets.openTo(one, from);
            return open.isEmpty() ? from : coolest(open, one.cost(), loads);
        }
        JournalRow best = coolest.getFirst();
        // The coolest may have a node that is late, or has too little capacity for this partition.
        for (int next = 1; next < coolest.size() && worth(one, from, best, loads) <= 1; next++) {
            best = coolest.get(next);
        }
        for (JournalRow row : underused) {
            if (row.preferredLeader() == from.preferredLeader()
                    && from.replicas().stream().anyMatch(node -> !row.replicas().contains(node) && loads.held(node) > 1)
                    && worth(one, from, row, loads) > worth(one, from, best, loads)) {
                best = row;
            }
        }
        return best;
    }

    /** The relief that a move would bring, as a multiple of the least that would justify it. */
    private double worth(Located one, JournalRow from, JournalRow to, NodeLoads loads) {
        if (!isCalm && !loads.hasWeakNode(from) && !loads.hasWeakNode(to)) {
            return 0;
        }
        double peak = loads.peak(from);
        if (peak <= (loads.led(to.preferredLeader()) < IDLE ? 1 : TOLERATED)
                || loads.peakOfReceivers(from, to, one.cost()) > peak
                || loads.overloadsReceiver(from, to)) {
            return 0;
        }
        loads.add(from.id(), -one.cost());
        double share = loads.shareOf(one.cost());
        double relief = loads.burden(from, one.cost()) - loads.burden(to, one.cost());
        if (share >= LARGE && !loads.hasWeakNode(from)) {
            relief = Math.min(
                    relief,
                    NodeLoads.SENDS
                            * (loads.ledWith(from.preferredLeader(), one.cost() / 2.0)
                                    - loads.ledWith(to.preferredLeader(), one.cost() / 2.0)));
        }
        loads.add(from.id(), one.cost());
        // Errors of measurement grow with the partitions, and would otherwise pass a large one round.
        double doubt = Math.min(1, share) / 2;
        return relief / (LEAST_RELIEF * (1 + one.partition().pieces() / RELUCTANT_PIECES) + doubt);
    }

    /** The coolest first. */
    private static List<JournalRow> coolestFew(List<JournalRow> targets, NodeLoads loads) {
        return loads.isUneven()
                ? targets.stream()
                        .sorted(Comparator.comparingDouble(row -> loads.rank(row, 0)))
                        .limit(MOST_TRIED)
                        .toList()
                : List.of(coolest(targets, 0, loads));
    }

    private static JournalRow coolest(List<JournalRow> targets, long cost, NodeLoads loads) {
        JournalRow coolest = targets.getFirst();
        double least = Double.MAX_VALUE;
        for (JournalRow row : targets) {
            double rank = loads.rank(row, cost);
            if (rank < least) {
                coolest = row;
                least = rank;
            }
        }
        return coolest;
    }
}
