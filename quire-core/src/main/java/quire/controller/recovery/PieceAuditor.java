package quire.controller.recovery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.commit.PendingCommit;
import quire.feature.moves.protocol.HeldPiece;
import quire.feature.moves.protocol.MoveMessage.AuditPieces;
import quire.feature.moves.protocol.MoveMessage.PieceReport;
import quire.feature.moves.protocol.PieceRepairs;
import quire.model.Network;
import quire.model.Ticks;
import quire.model.metadata.Change;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.PieceAudit;
import quire.model.metadata.Route;

/**
 * While the metadata calls for a {@link PieceAudit}, asks every journal for its pieces of moved partitions, orders repairs,
 * and asks again, until it has seen each partition sound. A new controller starts again from the reports.
 */
public final class PieceAuditor {
    private static final Logger LOG = LoggerFactory.getLogger(PieceAuditor.class);
    private static final int MAX_ROUTES_PER_COMMIT = 2000;
    private static final int ROUND_TICKS = Ticks.ofMillis(200);
    private static final int REPEAT_TICKS = Ticks.PER_SECOND;

    private record Question(int epoch, long tick) {}

    private final ClusterState state;
    private final Network network;
    private final Map<Integer, List<HeldPiece>> reports = new TreeMap<>();
    private final Map<Long, HeldPiece> firstPieces = new HashMap<>();
    private final Map<Integer, Question> unanswered = new HashMap<>();
    private final ForkChoices choices = new ForkChoices();
    private final Queue<Route> routesFound = new ArrayDeque<>();

    /** They aren't examined again, or ordinary trims between two reports could keep an audit going for ever. */
    private final Set<Long> sound = new HashSet<>();

    private Map<Integer, PieceRepairs> repairs = new TreeMap<>();
    private long auditId;
    private boolean hasNews;
    private long tick;
    private long nextRoundTick;

    public PieceAuditor(ClusterState state, Network network) {
        this.state = state;
        this.network = network;
    }

    /** Whatever the journals have reported so far no longer counts. */
    public void restart(PendingCommit pending) {
        pending.add(new Change.PutAudit(state.audit().restartedIn(state.version() + 1)));
    }

    public void onReport(PieceReport report) {
        if (isUnderWay() && report.audit() == auditId) {
            reports.put(report.journal(), report.pieces());
            report.firstPieces().forEach(piece -> firstPieces.put(piece.partitionId(), piece));
            repairs.remove(report.journal());
            unanswered.remove(report.journal());
            hasNews = true;
        }
    }

    /** The audit doesn't end until an operator has kept a side of each. */
    public List<Fork> undecidedForks() {
        return choices.undecided();
    }

    /** @param sides by partition, as the operator was shown them */
    public void keep(Map<Long, Fork.Side> sides) {
        sides.forEach(choices::keep);
        hasNews = true;
    }

    public void tick() {
        tick++;
        if (!state.audit().routesInDoubt()) {
            choices.clear();
        } else if (choices.withdrawIf(partitionId -> state.catalog().routeOf(partitionId) == null)) {
            // Their topics have been deleted.
            hasNews = true;
        }
        if (isUnderWay() && routesFound.isEmpty()) {
            state.topology().journals().stream().filter(this::isToBeAsked).forEach(this::ask);
        }
    }

    private boolean isToBeAsked(JournalRow row) {
        return row.hasLeader()
                && (!reports.containsKey(row.id()) || repairs.containsKey(row.id()))
                && !(unanswered.get(row.id()) instanceof Question last
                        && last.epoch() == row.epoch()
                        && tick - last.tick() < REPEAT_TICKS);
    }

    private void ask(JournalRow row) {
        unanswered.put(row.id(), new Question(row.epoch(), tick));
        PieceRepairs due = repairs.getOrDefault(row.id(), PieceRepairs.empty());
        network.send(row.leader(), new AuditPieces(row.id(), row.epoch(), auditId, due));
    }

    private boolean isUnderWay() {
        if (auditId != state.audit().id()) {
            auditId = state.audit().id();
            reports.clear();
            firstPieces.clear();
            unanswered.clear();
            sound.clear();
            repairs.clear();
            hasNews = true;
        }
        return state.audit().isUnderWay() && !state.restoration().isUnderWay();
    }

    /** A commit that moves leaders is kept small, and carries nothing of this. */
    public void decide(PendingCommit pending) {
        if (!isUnderWay() || pending.movesLeadership()) {
            return;
        }
        trustFirstJumps(pending);
        if (routesFound.isEmpty() && hasNews && tick >= nextRoundTick) {
            nextRoundTick = tick + ROUND_TICKS;
            examine(pending);
        }
        if (!routesFound.isEmpty()) {
            for (int i = 0; i < MAX_ROUTES_PER_COMMIT && routesFound.poll() instanceof Route found; i++) {
                put(found, pending);
            }
            restart(pending);
        }
    }

    /** A partition that had never moved was sound. Asking about each that jumps could keep a large cluster's audit going for hours. */
    private void trustFirstJumps(PendingCommit pending) {
        for (Change change : pending.changes()) {
            if (change instanceof Change.PutRoute(Route route) && route.piece() == 1 && route.offsetFloor() != 0) {
                sound.add(route.partitionId());
            }
        }
    }

    private void examine(PendingCommit pending) {
        RepairPlan plan = new RepairPlan(state, reports.keySet(), firstPieces, choices);
        boolean allSound = plan.knowsAllJournals();
        for (var partition : unsoundPartitions().entrySet()) {
            // Each journal drops a deleted topic's pieces by itself.
            if (state.catalog().routeOf(partition.getKey()) instanceof Route route
                    && !plan.examine(route, partition.getValue())) {
                allSound = false;
            } else if (plan.knowsAllJournals()) {
                sound.add(partition.getKey());
            }
        }
        repairs = plan.repairs();
        routesFound.addAll(plan.routes());
        // What goes into a commit is decided again if the commit fails.
        hasNews = allSound || !routesFound.isEmpty();
        if (allSound) {
            LOG.info("All {} moved partitions are in order after the accepted loss", sound.size());
            pending.add(new Change.PutAudit(state.audit().ended()));
        }
    }

    private Map<Long, List<HeldPiece>> unsoundPartitions() {
        Map<Long, List<HeldPiece>> pieces = new TreeMap<>();
        state.catalog().routes().all().forEach(route -> pieces.put(route.partitionId(), new ArrayList<>()));
        reports.values().stream()
                .flatMap(List::stream)
                .forEach(piece -> pieces.computeIfAbsent(piece.partitionId(), _ -> new ArrayList<>())
                        .add(piece));
        sound.forEach(pieces::remove);
        return pieces;
    }

    /** Clients may have been told the stale route's epoch meanwhile, and they ignore a leader with a lower one. */
    private void put(Route found, PendingCommit pending) {
        if (state.catalog().routeOf(found.partitionId()) instanceof Route stale) {
            int told =
                    stale.clientEpoch(state.topology().journal(stale.journal()).epoch());
            JournalRow row = pending.topology().journal(found.journal());
            if (found.clientEpoch(row.epoch()) <= told) {
                pending.put(row.withEpoch(told + 1 - found.epochShift()));
            }
            pending.add(new Change.PutRoute(found));
        }
    }
}
