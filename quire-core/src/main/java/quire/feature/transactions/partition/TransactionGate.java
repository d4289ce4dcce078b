package quire.feature.transactions.partition;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import quire.feature.transactions.protocol.Coordinators;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.ProducerSession;
import quire.feature.transactions.protocol.TransactionMessage;
import quire.model.Headroom;
import quire.model.Outcome;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.spi.ControlLog;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/**
 * Holds a transaction's first batches in a partition while the leader asks the coordinator, and then begins the transaction there. A
 * producer's partitions that arrive in one turn share a question.
 *
 * <p>The transaction may end while the answer is on its way. Its coordinator then tells this leader, which finds nothing open, and
 * confirms. So a decision also <i>fences</i> the questions that are under way. The fence needn't outlast them: a later question,
 * from this leader or another, reaches a coordinator that has decided.
 */
public final class TransactionGate {
    /** Outlasts a change of coordinator, and is shorter than the timeouts that we advise for clients. */
    private static final PeerCalls.Patience PATIENCE = PeerCalls.Patience.repeating(2300, 200);

    /** It holds its tenant's request memory, which bounds how many there are. Exactly one of its methods is called. */
    public interface HeldWrite {
        /** It is to be judged afresh. */
        void resume();

        void refuse(Outcome outcome);
    }

    /** @param adds see {@link TransactionMessage.Enlist} */
    public record Applicant(String tenant, ProducerSession producer, boolean adds) {}

    private record Lane(Applicant applicant, Route route) {}

    private static final class Question {
        final Applicant applicant;

        /** How many writes each partition had when it was asked. A refusal says nothing of those that came later. */
        final Map<Route, Integer> writesAsked = new LinkedHashMap<>();

        long fencedSerial;

        Question(Applicant applicant) {
            this.applicant = applicant;
        }
    }

    private final NodeContext node;
    private final ControlLog log;
    private final TransactionWriter writer;
    private final LateWrites lateWrites;
    private final long leadsSinceNanos;
    private final Map<Lane, List<HeldWrite>> held = new LinkedHashMap<>();
    private final SequencedMap<Applicant, List<Route>> unasked = new LinkedHashMap<>();
    private final Map<Long, List<Question>> askedByProducer = new HashMap<>();

    TransactionGate(NodeContext node, ControlLog log, TransactionWriter writer, LateWrites lateWrites) {
        this.node = node;
        this.log = log;
        this.writer = writer;
        this.lateWrites = lateWrites;
        this.leadsSinceNanos = node.elapsedNanos();
    }

    /** For each write of an older client. See {@link LateWrites}. */
    public void noteWrite(long partitionId, ProducerSession producer, long connectedNanos) {
        lateWrites.noteWrite(partitionId, producer, connectedNanos, node.elapsedNanos());
    }

    public boolean mayBeLate(long partitionId, ProducerSession producer, long connectedNanos) {
        return lateWrites.mayBeLate(partitionId, producer, connectedNanos, leadsSinceNanos);
    }

    /** The transaction that the producer's batch would now be part of, or null if it must be {@linkplain #hold held}. */
    public @Nullable OpenTransaction openFor(long pieceId, ProducerSession producer) {
        return writer.openIn(pieceId, producer.producerId()) instanceof OpenTransaction open
                        && open.producer().equals(producer)
                        && !open.isAborting()
                        && !writer.mayHaveEnded(pieceId, open)
                ? open
                : null;
    }

    public boolean hasOpen(long pieceId, long producerId) {
        return writer.openIn(pieceId, producerId) != null;
    }

    /** Whether that offset lies within one of the producer's transactions that is listed as aborted. */
    public boolean wasAborted(long pieceId, long producerId, long offset) {
        return writer.abortsIn(pieceId).listedIn(offset, offset + 1).stream()
                .anyMatch(abort -> abort.producerId() == producerId);
    }

    /** Whether the producer has earlier batches here, which its next must not overtake. */
    public boolean isHolding(Applicant applicant, Route route) {
        return !held.isEmpty() && held.containsKey(new Lane(applicant, route));
    }

    public void hold(Applicant applicant, Route route, HeldWrite write) {
        if (!isHolding(applicant, route)) {
            unasked.computeIfAbsent(applicant, _ -> new ArrayList<>()).add(route);
        }
        held.computeIfAbsent(new Lane(applicant, route), _ -> new ArrayList<>()).add(write);
    }

    /** Only for partitions that it serves, since a decision that reaches another leader fences nothing here. */
    void askCoordinators() {
        while (!unasked.isEmpty() && log.isOpen()) {
            var next = unasked.pollFirstEntry();
            var question = new Question(next.getKey());
            for (Route route : next.getValue()) {
                var lane = new Lane(question.applicant, route);
                if (writer.serves(route)) {
                    question.writesAsked.put(
                            route, held.getOrDefault(lane, List.of()).size());
                } else {
                    take(lane).forEach(write -> write.refuse(Outcome.NOT_LEADER));
                }
            }
            if (!question.writesAsked.isEmpty()) {
                ask(question);
            }
        }
    }

    private void ask(Question question) {
        askedByProducer
                .computeIfAbsent(question.applicant.producer().producerId(), _ -> new ArrayList<>(1))
                .add(question);
        send(question, node.calls().open(TransactionMessage.Enlisted.class, PATIENCE, new PeerCalls.Caller<>() {
            @Override
            public void onReply(PeerCalls.Call call, int from, TransactionMessage.Enlisted answer) {
                if (!answer.ruling().isWorthRetrying()) {
                    call.end();
                    conclude(question, answer);
                }
            }

            @Override
            public void onRepeat(PeerCalls.Call call) {
                send(question, call);
            }

            @Override
            public void onDeadline() {
                conclude(question, null);
            }
        }));
    }

    private void send(Question question, PeerCalls.Call call) {
        ProducerSession producer = question.applicant.producer();
        if (Coordinators.routeOf(node.cluster().catalog(), producer.transactionalId()) instanceof Route shard
                && node.cluster().topology().journal(shard.journal()) instanceof JournalRow row
                && row.hasLeader()) {
            List<Long> partitionIds = question.writesAsked.keySet().stream()
                    .map(Route::partitionId)
                    .toList();
            node.network()
                    .send(
                            row.leader(),
                            new TransactionMessage.Enlist(
                                    row.id(), call.id(), producer, question.applicant.adds(), partitionIds));
        }
    }

    void fence(Decision decision, List<Route> routes) {
        if (!decision.commits()) {
            routes.forEach(route -> lateWrites.noteAbort(route.partitionId(), decision, node.elapsedNanos()));
        }
        for (Question question : askedByProducer.getOrDefault(decision.producerId(), List.of())) {
            question.fencedSerial = Math.max(question.fencedSerial, decision.serial());
        }
    }

    private void conclude(Question question, TransactionMessage.@Nullable Enlisted answer) {
        askedByProducer.computeIfPresent(question.applicant.producer().producerId(), (_, asked) -> {
            asked.remove(question);
            return asked.isEmpty() ? null : asked;
        });
        question.writesAsked.forEach((route, asked) -> {
            List<HeldWrite> writes = take(new Lane(question.applicant, route));
            if (!writes.isEmpty()) {
                Outcome outcome = answer == null ? Outcome.UNAVAILABLE : actOn(answer, question, route);
                int refused = outcome == Outcome.OK
                        ? 0
                        : outcome == Outcome.INVALID_TRANSACTION_STATE ? Math.min(asked, writes.size()) : writes.size();
                writes.subList(0, refused).forEach(write -> write.refuse(outcome));
                writes.subList(refused, writes.size()).forEach(HeldWrite::resume);
            }
        });
    }

    private Outcome actOn(TransactionMessage.Enlisted answer, Question question, Route route) {
        return switch (answer.ruling()) {
            case GRANTED ->
                answer.serial() > question.fencedSerial
                        ? begin(answer, question.applicant, route)
                        : Outcome.UNAVAILABLE;
            case NOT_COORDINATOR, BUSY, OVERTAKEN -> Outcome.UNAVAILABLE;
            case UNKNOWN_PRODUCER -> Outcome.UNKNOWN_TRANSACTIONAL_ID;
            case FENCED, EPOCH_ENDED -> Outcome.STALE_PRODUCER_EPOCH;
            case INVALID_STATE -> Outcome.INVALID_TRANSACTION_STATE;
            case OVER_QUOTA -> Outcome.TRANSACTION_TOO_LARGE;
        };
    }

    private Outcome begin(TransactionMessage.Enlisted answer, Applicant applicant, Route route) {
        if (!writer.serves(route)) {
            return log.isOpen() ? Outcome.NOT_LEADER : Outcome.UNAVAILABLE;
        }
        writer.end(answer.previous(), List.of(route));
        if (writer.openIn(route.pieceId(), applicant.producer().producerId()) instanceof OpenTransaction open) {
            if (open.serial() != answer.serial()) {
                return Outcome.UNAVAILABLE;
            }
            writer.vouchFor(route.pieceId(), open);
            return open.equals(openFor(route.pieceId(), applicant.producer())) ? Outcome.OK : Outcome.UNAVAILABLE;
        }
        if (log.headroom() == Headroom.EXHAUSTED) {
            return Outcome.DISK_FULL;
        }
        if (!writer.hasRoomIn(route.pieceId(), applicant.tenant())) {
            return Outcome.TOO_MANY_TRANSACTIONS;
        }
        writer.begin(new PartitionEntry.BeginTransaction(
                route.pieceId(), applicant.tenant(), applicant.producer(), answer.serial()));
        return Outcome.OK;
    }

    private List<HeldWrite> take(Lane lane) {
        return Objects.requireNonNullElse(held.remove(lane), List.of());
    }

    public void refuseAll(Outcome outcome) {
        unasked.clear();
        List.copyOf(held.keySet()).forEach(lane -> take(lane).forEach(write -> write.refuse(outcome)));
    }
}
