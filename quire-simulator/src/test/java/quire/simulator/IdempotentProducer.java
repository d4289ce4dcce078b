package quire.simulator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.broker.ProducerConnection;
import quire.broker.Resends;
import quire.model.Outcome;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;

/**
 * Behaves like a stock client, with up to five batches in flight on a connection. Both kinds send a new leader fresh batches
 * while older ones still wait at the old one, and both send again only from the oldest that is unanswered.
 */
final class IdempotentProducer {
    enum Kind {
        /** Sends its oldest batch again at once, and the next only when that is answered. */
        JAVA,
        /**
         * Waits for all its answers, and then sends all again together. It takes a batch's success for that of all before it.
         */
        LIBRDKAFKA
    }

    private static final int MAX_IN_FLIGHT = 5;
    private static final long REQUEST_TIMEOUT = 3 * World.SECOND;
    private static final long BACKOFF = 100 * World.MILLI;

    private static final class Connection {
        final NodeProcess process;
        final Resends<Long> resends;
        final ProducerConnection atNode = new ProducerConnection(0, () -> this.hasHungUp);
        boolean hasHungUp;

        Connection(NodeProcess process, World world) {
            this.process = process;
            this.resends = new Resends<>(() -> 1000 * world.now());
        }
    }

    private static final class Batch {
        final Attempt.Content content;
        boolean wasSent;

        @Nullable
        Attempt inFlight;

        @Nullable
        Connection sentOn;

        Batch(Attempt.Content content) {
            this.content = content;
        }
    }

    private final SimulatedPartition partition;
    private final World world;
    private final long bornAt;
    private final RandomStream random;
    private final long id;
    private final Kind kind;
    private final List<Batch> unacknowledged = new ArrayList<>();
    private int nextSequence;
    private int leaderEpoch;
    private int leader = JournalRow.NOBODY;
    private @Nullable Connection connection;
    private boolean isBackingOff;

    /** Otherwise the node refuses its writes as early as it may, and never hears of a hang-up. */
    private boolean isPatient;

    private long lastAcknowledgedSentAt = -1;

    IdempotentProducer(SimulatedPartition partition, long id, Kind kind) {
        this.partition = partition;
        this.world = partition.cluster.world;
        this.random = world.stream("producer " + id + " of " + partition);
        this.id = id;
        this.kind = kind;
        this.bornAt = partition.cluster.world.now();
        backOff();
    }

    /** Its requests carry its timeout, and the node sees it hang up. */
    void bePatient() {
        isPatient = true;
    }

    /** Does nothing while its batches pile up. */
    void offer(String text, int records) {
        if (unacknowledged.size() < 2 * MAX_IN_FLIGHT) {
            unacknowledged.add(new Batch(new Attempt.Content(text, records, id, nextSequence)));
            nextSequence += records;
            if (random.chance(0.2)) {
                findLeader();
            }
            sendWhatMayGo();
        }
    }

    /** Whether a request that it sent at this time or later has been acknowledged. */
    boolean hasSucceededSince(long time) {
        return lastAcknowledgedSentAt >= time || isFinished();
    }

    /** After accepted loss its sequences may be ahead of the journal's, and a real client would start afresh. */
    boolean isFinished() {
        return partition.isDeleted() || !(partition.keepsPromises() || partition.cluster.afterLoss.covers(bornAt));
    }

    private void sendWhatMayGo() {
        if (isBackingOff || isFinished() || unacknowledged.isEmpty()) {
            return;
        }
        if (!(connection instanceof Connection open) || open.process.hasEnded()) {
            backOff();
            return;
        }
        boolean isDrained = unacknowledged.stream().allMatch(batch -> batch.inFlight == null);
        long room = MAX_IN_FLIGHT
                - unacknowledged.stream().filter(batch -> batch.sentOn == open).count();
        for (Batch batch : List.copyOf(unacknowledged)) {
            if (batch.inFlight == null) {
                boolean mayRetry = kind == Kind.JAVA ? batch == unacknowledged.getFirst() : isDrained;
                if (room-- <= 0 || (batch.wasSent && !mayRetry)) {
                    return;
                }
                send(open, batch);
            }
        }
    }

    private void send(Connection open, Batch batch) {
        int timeoutMillis = isPatient ? (int) (REQUEST_TIMEOUT / World.MILLI) : 0;
        Attempt attempt = partition.send(
                open.process.node, open.resends, open.atNode, timeoutMillis, false, batch.content, answered -> {
                    if (batch.inFlight == answered) {
                        onAnswer(batch, answered);
                    }
                });
        batch.wasSent = true;
        batch.inFlight = attempt;
        batch.sentOn = open;
        world.after(REQUEST_TIMEOUT, () -> {
            if (batch.inFlight == attempt) {
                close(open);
            }
        });
    }

    private void close(Connection closed) {
        closed.hasHungUp = isPatient;
        unacknowledged.stream().filter(batch -> batch.sentOn == closed).forEach(IdempotentProducer::endFlight);
        connection = connection == closed ? null : connection;
        backOff();
    }

    private static void endFlight(Batch batch) {
        batch.inFlight = null;
        batch.sentOn = null;
    }

    private void onAnswer(Batch batch, Attempt attempt) {
        endFlight(batch);
        Outcome outcome = requireNonNull(attempt.result).outcome();
        if (outcome.isStored()) {
            if (kind == Kind.LIBRDKAFKA) {
                acknowledgeAllBefore(batch, attempt);
            }
            // Otherwise later batches would hide one that is retried for ever.
            if (batch == unacknowledged.getFirst()) {
                lastAcknowledgedSentAt = Math.max(lastAcknowledgedSentAt, attempt.sentAt);
            }
            unacknowledged.remove(batch);
            world.after(0, this::sendWhatMayGo);
        } else if (outcome == Outcome.OUT_OF_ORDER_SEQUENCE && !isFinished()) {
            // librdkafka then stops for good, or renumbers its batches in every partition and so duplicates them.
            throw world.violation("%s of a stock producer was refused as out of order", attempt);
        } else {
            backOff();
        }
    }

    private void acknowledgeAllBefore(Batch batch, Attempt attempt) {
        List<Batch> earlier = unacknowledged.subList(0, unacknowledged.indexOf(batch));
        for (Batch each : earlier) {
            if (!isFinished() && partition.keepsPromises() && !partition.history.hasCommitted(each.content)) {
                throw world.violation("%s stood for sequence %d, which isn't stored", attempt, each.content.sequence());
            }
            endFlight(each);
        }
        earlier.clear();
    }

    private void backOff() {
        if (!isBackingOff) {
            isBackingOff = true;
            world.after(BACKOFF, () -> {
                isBackingOff = false;
                findLeader();
                sendWhatMayGo();
            });
        }
    }

    private void findLeader() {
        // It asks around until some node gives it metadata, which a paused one can't.
        List<SimulatedNode> answering = partition.cluster.nodes().stream()
                .filter(node -> node.process() instanceof NodeProcess process && process.isAwake())
                .toList();
        if (!answering.isEmpty()) {
            learnLeaderFrom(random.oneOf(answering));
        }
        NodeProcess process = leader == JournalRow.NOBODY
                ? null
                : partition.cluster.node(leader).process();
        if (process == null || !process.broker.servingState().admitsClients()) {
            connection = null;
        } else if (connection == null || connection.process != process) {
            connection = new Connection(process, world);
        }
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
