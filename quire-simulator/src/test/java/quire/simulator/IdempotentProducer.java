package quire.simulator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.broker.Outcome;
import quire.model.JournalRow;
import quire.model.Route;

/** Behaves like a stock client: up to five batches in flight, and after any failure all of them again, in order. */
final class IdempotentProducer {
    private static final int MAX_IN_FLIGHT = 5;
    private static final long REQUEST_TIMEOUT = 3 * World.SECOND;
    private static final long BACKOFF = 100 * World.MILLI;

    private final SimulatedPartition partition;
    private final World world;
    private final long id;
    private final ArrayDeque<Attempt.Content> unacknowledged = new ArrayDeque<>();
    private int nextSequence;
    private int leaderEpoch;
    private int leader = JournalRow.NOBODY;
    private int connection;
    private @Nullable NodeProcess connectedTo;
    private long lastAcknowledgedSentAt = -1;

    IdempotentProducer(SimulatedPartition partition, long id) {
        this.partition = partition;
        this.world = partition.cluster.world;
        this.id = id;
        reconnectSoon();
    }

    /** Does nothing while five batches are outstanding. */
    void offer(String text, int records) {
        if (unacknowledged.size() < MAX_IN_FLIGHT) {
            unacknowledged.add(new Attempt.Content(text, records, id, nextSequence));
            nextSequence += records;
            if (connectedTo != null) {
                send(connectedTo, unacknowledged.getLast());
            }
        }
    }

    /** Whether a request that it sent at this time or later has been acknowledged. */
    boolean hasSucceededSince(long time) {
        return lastAcknowledgedSentAt >= time || isFinished();
    }

    /** After accepted loss its sequences may be ahead of the journal's, and a real client would start afresh. */
    private boolean isFinished() {
        return partition.isDeleted() || !partition.keepsPromises();
    }

    private void send(NodeProcess process, Attempt.Content content) {
        if (process.hasEnded()) {
            reconnectSoon();
            return;
        }
        int sentOn = connection;
        Attempt attempt = partition.send(process.node, content, answered -> {
            if (sentOn == connection) {
                onAnswer(answered);
            }
        });
        world.after(REQUEST_TIMEOUT, () -> {
            if (sentOn == connection && !attempt.isAnswered()) {
                reconnectSoon();
            }
        });
    }

    private void onAnswer(Attempt attempt) {
        boolean isOldest = attempt.content == unacknowledged.peekFirst();
        if (attempt.wasAcknowledged() && isOldest) {
            unacknowledged.removeFirst();
            lastAcknowledgedSentAt = attempt.sentAt;
            learnLeaderFrom(attempt.via.node);
            return;
        }
        // A client can't recover from this without risking duplicates.
        if (isOldest && requireNonNull(attempt.result).outcome() == Outcome.OUT_OF_ORDER_SEQUENCE && !isFinished()) {
            throw world.violation("%s was next in its producer's sequence, yet refused as out of order", attempt);
        }
        reconnectSoon();
    }

    private void reconnectSoon() {
        connection++;
        connectedTo = null;
        if (!isFinished()) {
            world.after(BACKOFF, this::reconnect);
        }
    }

    private void reconnect() {
        // It asks around until some node gives it metadata, which a paused one can't.
        List<SimulatedNode> answering = partition.cluster.nodes().stream()
                .filter(node -> node.process() instanceof NodeProcess process && process.isAwake())
                .toList();
        if (!answering.isEmpty()) {
            learnLeaderFrom(world.oneOf(answering));
        }
        NodeProcess process = leader == JournalRow.NOBODY
                ? null
                : partition.cluster.node(leader).process();
        if (process == null || !process.broker.servingState().admitsClients()) {
            reconnectSoon();
            return;
        }
        connectedTo = process;
        List.copyOf(unacknowledged).forEach(content -> send(process, content));
    }

    /** Any node's metadata may be stale, but a client never goes back to an earlier epoch. */
    private void learnLeaderFrom(SimulatedNode node) {
        Route route = partition.routeAt(node);
        List<JournalRow> rows =
                node.isRunning() ? node.broker().cluster().topology().journals() : List.of();
        if (route.journal() < rows.size()
                && route.clientEpoch(rows.get(route.journal()).epoch()) > leaderEpoch) {
            leaderEpoch = route.clientEpoch(rows.get(route.journal()).epoch());
            leader = rows.get(route.journal()).leader();
        }
    }
}
