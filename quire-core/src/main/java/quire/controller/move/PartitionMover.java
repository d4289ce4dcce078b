package quire.controller.move;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quire.controller.commit.PendingCommit;
import quire.feature.moves.protocol.MoveMessage.ReadyToMove;
import quire.feature.moves.protocol.MoveMessage.RequestMoves;
import quire.feature.moves.protocol.MoveMessage.WritersSeen;
import quire.model.Network;
import quire.model.metadata.AdminResult;
import quire.model.metadata.AdminResult.Code;
import quire.model.metadata.Change;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Move;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/**
 * Commits new routes. A wish to move a partition goes through the leader of its journal, since only that knows whether the
 * last move has finished, and whether the partition has room for another piece. Once a route is committed there is no way
 * back, and the two journals finish the move without the controller.
 */
public final class PartitionMover {
    private static final int MAX_ROUTES_PER_COMMIT = 2000;

    private record Ready(Member leader, int journal, int epoch, Move move) {}

    private final ClusterState state;
    private final Network network;
    private final Map<Long, Ready> ready = new LinkedHashMap<>();
    private final WriterMarks marks;
    private final Stays stays = new Stays();
    private final Set<Integer> fullNodes = new HashSet<>();

    public PartitionMover(ClusterState state, Network network) {
        this.state = state;
        this.network = network;
        this.marks = new WriterMarks(state.catalog());
    }

    /** Nothing may come of it, so whoever wants a move asks again until the route has changed. */
    public void request(List<Move> moves) {
        Map<Integer, List<Move>> bySource = new TreeMap<>();
        for (Move move : moves) {
            if (routeBefore(move) instanceof Route route) {
                bySource.computeIfAbsent(route.journal(), _ -> new ArrayList<>())
                        .add(move);
            }
        }
        bySource.forEach((journal, leaving) -> {
            JournalRow source = state.topology().journal(journal);
            if (source.hasLeader()) {
                network.send(source.leader(), new RequestMoves(journal, source.epoch(), leaving));
            }
        });
    }

    /** Like {@link #request}, for moves that nobody has asked for. They keep the leader of a {@linkplain #isPinned pinned} partition. */
    public void requestForBalance(List<Move> moves) {
        request(moves.stream()
                .map(move -> isFleeing(move.partitionId()) ? move : move.forBalance())
                .toList());
    }

    /** Moves partitions of one journal to others that have room, each topic's together. That copies nothing. */
    public void requestRoomFor(List<Route> routes) {
        Topology topology = state.topology();
        JournalRow source = topology.journal(routes.getFirst().journal());
        List<JournalRow> fit = topology.journals().stream()
                .filter(row -> row.kind() == source.kind() && canReceive(row, topology))
                .toList();
        // Under the same leader, the writes that wait for the move needn't be sent again.
        List<JournalRow> near =
                fit.stream().filter(row -> row.leader() == source.leader()).toList();
        List<JournalRow> roomy = near.isEmpty() ? fit : near;
        if (!roomy.isEmpty()) {
            request(routes.stream()
                    .map(route -> Move.of(
                            route,
                            roomy.get(Math.floorMod(Topic.numberOf(route.partitionId()), roomy.size()))
                                    .id()))
                    .toList());
        }
    }

    /** Whether balancing must leave the partition with the node that leads it, because a change would harm its writers or its workers. */
    public boolean isPinned(long partitionId) {
        return state.catalog().topicOfPartition(partitionId) instanceof Topic topic
                && (marks.keepsLeaders(topic) || stays.hasPartition(partitionId))
                && !isFleeing(partitionId);
    }

    /** Whether its leader's disk is running out, after which its writes would be refused anyway. */
    private boolean isFleeing(long partitionId) {
        return !fullNodes.isEmpty()
                && state.catalog().routeOf(partitionId) instanceof Route route
                && fullNodes.contains(state.topology().journal(route.journal()).leader());
    }

    public void onWritersSeen(WritersSeen seen) {
        marks.onSeen(seen);
    }

    public Stays stays() {
        return stays;
    }

    public void noteRoom(int node, boolean hasRoom) {
        if (hasRoom) {
            fullNodes.remove(node);
        } else {
            fullNodes.add(node);
        }
    }

    /** A partition waits for its new journal however long that takes, so it is sent only to one with a copy to spare and a prompt leader. */
    public boolean canReceive(JournalRow row, Topology topology) {
        List<Integer> inSync = topology.inSyncNodes(row);
        return row.kind() != JournalKind.GROUPS
                && inSync.contains(row.leader())
                && !topology.conditionOf(row.leader()).holdsUpCommits()
                && inSync.size() >= JournalRow.COPIES
                && inSync.stream().noneMatch(fullNodes::contains);
    }

    /** Tells an operator why a journal can't receive. */
    public AdminResult checkTarget(int journal) {
        Topology topology = state.topology();
        if (journal < 0 || journal >= topology.journals().size()) {
            return AdminResult.refused(Code.NOT_FOUND, "there is no journal " + journal + "; see `quire journal list`");
        }
        if (state.audit().isUnderWay()) {
            return AdminResult.refused(
                    Code.INVALID,
                    "no partition moves after an accepted loss until every journal works; see `quire journal list --unhealthy`");
        }
        JournalRow row = topology.journal(journal);
        if (canReceive(row, topology)) {
            return AdminResult.OK;
        }
        if (row.hasLeader() && topology.conditionOf(row.leader()).holdsUpCommits()) {
            return AdminResult.refused(
                    Code.INVALID,
                    "journal %d is led by node %d, which %s"
                            .formatted(
                                    journal,
                                    row.leader(),
                                    topology.conditionOf(row.leader()).phrase()));
        }
        String reason = row.kind() == JournalKind.GROUPS
                ? "is only for consumer groups"
                : "needs a leader and three copies in sync, all on nodes with room, before it takes partitions";
        return AdminResult.refused(Code.INVALID, "journal " + journal + " " + reason);
    }

    /** Tells an operator why none of these partitions can leave its journal. */
    public AdminResult checkSources(List<Move> moves) {
        AdminResult verdict = AdminResult.OK;
        for (Move move : moves) {
            if (routeBefore(move) instanceof Route route) {
                List<Integer> unheard =
                        state.topology().journal(route.journal()).unheard();
                if (unheard.isEmpty()) {
                    return AdminResult.OK;
                }
                verdict = AdminResult.refused(
                        Code.INVALID,
                        "no partition leaves journal " + route.journal() + " until nodes " + unheard
                                + ", which were away when its logs were compared, are in sync again or replaced");
            }
        }
        return verdict;
    }

    public void onReady(Member leader, ReadyToMove message) {
        for (Move move : message.moves()) {
            ready.put(move.partitionId(), new Ready(leader, message.journal(), message.epoch(), move));
        }
    }

    public boolean hasWork() {
        return !ready.isEmpty();
    }

    /** A commit that moves leaders is kept small, and carries no routes. */
    public void decide(PendingCommit pending) {
        if (pending.movesLeadership()) {
            return;
        }
        Iterator<Ready> waiting = ready.values().iterator();
        for (int i = 0; i < MAX_ROUTES_PER_COMMIT && waiting.hasNext(); i++) {
            decide(waiting.next(), pending);
            waiting.remove();
        }
        marks.record(pending);
    }

    private void decide(Ready asked, PendingCommit pending) {
        if (asked.move().to() == asked.journal()) {
            decideJump(asked, pending);
        } else {
            decideMove(asked, pending);
        }
    }

    /**
     * A write waits for it, and it stays in its journal. So neither an audit nor a missing replica holds it up. But one that passes over
     * ids needs an audit of its own, which relays its handoff, and which the end of an earlier one must not cut short.
     */
    private void decideJump(Ready asked, PendingCommit pending) {
        if (state.catalog().routeOf(asked.move().partitionId()) instanceof Route route
                && route.journal() == asked.journal()
                && route.piece() == asked.move().piece()
                && state.mustJump(route)
                && !state.audit().routesInDoubt()
                && !(asked.move().takenIds() > 0 && state.audit().isUnderWay())) {
            JournalRow row = pending.topology().journal(route.journal());
            if (row.epoch() == asked.epoch() && row.isLedBy(asked.leader())) {
                commit(route.passingOver(asked.move().takenIds()), row, row, pending);
                if (asked.move().takenIds() > 0) {
                    pending.add(new Change.PutAudit(state.audit().restartedIn(state.version() + 1)));
                }
            }
        }
    }

    /** The new route is younger than every loss, so any move also makes the jump that is due. */
    private void commit(Route route, JournalRow source, JournalRow target, PendingCommit pending) {
        long floor = state.mustJump(route) ? state.acceptedLosses().offsetFloor() : 0;
        pending.add(new Change.PutRoute(route.movedTo(target, source).committedIn(state.version() + 1, floor)));
    }

    private void decideMove(Ready asked, PendingCommit pending) {
        Route route = routeBefore(asked.move());
        if (route == null
                || route.journal() != asked.journal()
                || !pending.hasJournal(asked.move().to())) {
            return;
        }
        JournalRow source = pending.topology().journal(route.journal());
        JournalRow target = pending.topology().journal(asked.move().to());
        if (source.epoch() == asked.epoch()
                && source.isLedBy(asked.leader())
                // A member that was away may yet halt the journal, and a partition that had left would escape that.
                && source.unheard().isEmpty()
                && (!asked.move().isForBalance() || target.keepsLeaderOf(source) || !isPinned(route.partitionId()))
                && canReceive(target, pending.topology())) {
            commit(route, source, target, pending);
        }
    }

    /** Null if the move is out of date, can never be made, or would get in the way of an audit. */
    private @Nullable Route routeBefore(Move move) {
        Route route = state.catalog().routeOf(move.partitionId());
        Topic topic = state.catalog().topicOfPartition(move.partitionId());
        boolean isMovable = topic != null
                && !topic.name().equals(Topic.GROUPS)
                && !state.audit().isUnderWay();
        return isMovable && route != null && route.piece() == move.piece() && route.journal() != move.to()
                ? route
                : null;
    }
}
