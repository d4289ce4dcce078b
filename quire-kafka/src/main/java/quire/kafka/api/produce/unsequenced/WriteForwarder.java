package quire.kafka.api.produce.unsequenced;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import quire.broker.AppendResult;
import quire.broker.Broker;
import quire.broker.ProducerConnection;
import quire.broker.RetryContext;
import quire.broker.ServingState;
import quire.kafka.api.produce.unsequenced.ForwardedWrites.Write;
import quire.kafka.net.Loop;
import quire.model.Outcome;
import quire.model.RetryStyle;
import quire.model.WatchedFuture;
import quire.model.codec.ByteReader;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Routing;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/**
 * Takes one connection's batches without sequence numbers to their partitions' new leaders, in order, where a refusal would do harm.
 * A client with {@code acks=0} reads no refusal. One with several requests in flight sends newer batches ahead of a refused one.
 *
 * <p>It goes on until the client next refreshes its metadata. If clients should leave this node, it forwards only batches whose
 * retries can be recognised, and then refuses them: see {@link WriteReceipts}.
 *
 * <p>One round of questions is open at a time. The writes keep their requests' memory meanwhile, which bounds them.
 */
final class WriteForwarder {
    static final int LONGEST_ROUND_MILLIS = 60_000;

    private static final int ROUND_BYTES = 1 << 20;

    /** Shorter than a question's deadline, so a write is repeated only if it was declined, and never if it is in doubt. */
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(2500);

    /** A node declines until its metadata has caught up. */
    private static final int RETRY_MILLIS = 30;

    private static final AppendResult REFUSED = AppendResult.refused(Outcome.NOT_LEADER);

    private static final class Pending {
        final Topic topic;
        final Write write;
        final RetryContext retry;
        final Consumer<AppendResult> done;
        boolean isWithEngine;

        Pending(Topic topic, Write write, RetryContext retry, Consumer<AppendResult> done) {
            this.topic = topic;
            this.write = write;
            this.retry = retry;
            this.done = done;
        }

        long partitionId() {
            return topic.partitionId(write.partition());
        }
    }

    private final Broker broker;
    private final Loop loop;
    private final WriteReceipts receipts;
    private final BooleanSupplier overlaps;

    /** The unanswered writes, in order. The engine's thread removes those that it settles. */
    private final Queue<Pending> line = new ConcurrentLinkedQueue<>();

    /** The partitions that have writes to forward. Their later ones mustn't try the engine, which may lead them again by then. */
    private final Set<Long> diverted = new HashSet<>(0);

    private volatile boolean isAnyDiverted;
    private boolean isAsking;
    private long roundStartNanos;
    private boolean hasRoundFailed;

    /** @param overlaps whether the client has been seen to send without waiting for an answer */
    WriteForwarder(Broker broker, Loop loop, WriteReceipts receipts, BooleanSupplier overlaps) {
        this.receipts = receipts;
        this.broker = broker;
        this.loop = loop;
        this.overlaps = overlaps;
    }

    /** A write tries this node's engine first, so that it doesn't overtake those that the engine holds during a move. */
    void produce(Topic topic, Write write, RetryContext retry, Consumer<AppendResult> done) {
        OptionalLong stored = receipts.take(topic.partitionId(write.partition()), write.fingerprint());
        if (stored.isPresent()) {
            done.accept(new AppendResult(Outcome.OK, stored.getAsLong(), -1));
            return;
        }
        var pending = new Pending(topic, write, retry, done);
        line.add(pending);
        write.batch().stamp(-1, -1);
        if (!isAnyDiverted || !diverted.contains(pending.partitionId())) {
            giveToEngine(pending);
        }
    }

    /** Whether it has something better than a refusal for a write whose partition this node doesn't lead. */
    boolean canSettle(Topic topic, Write write) {
        return wouldForward(topic, write) || receipts.has(topic.partitionId(write.partition()), write.fingerprint());
    }

    private boolean wouldForward(Topic topic, Write write) {
        int leader = leaderOf(topic, write);
        return leader != JournalRow.NOBODY && leader != broker.nodeId() && mayForward(write, leader);
    }

    private boolean mayForward(Write write, int leader) {
        Topology topology = broker.cluster().topology();
        return (!write.wantsAnswer() || overlaps.getAsBoolean())
                && broker.servingState() == ServingState.SERVING
                && topology.node(broker.nodeId()) instanceof NodeInfo own
                && (mayKeepClients(own)
                        || (write.fingerprint() != RetryStyle.NO_FINGERPRINT
                                && own.isRunning()
                                && own.condition() != NodeCondition.BROKEN_LINKS
                                && topology.mayLead(leader)));
    }

    /** Forwarding needs no disk. */
    private boolean mayKeepClients(NodeInfo own) {
        return own.mayLead()
                || (own.condition().isOfDisk() && broker.cluster().topology().takesWork(own.id()));
    }

    /** Nobody unless it is running. */
    private int leaderOf(Topic topic, Write write) {
        Routing routing = broker.cluster().routing();
        int leader = routing.topology()
                .journal(routing.routes().of(topic, write.partition()).journal())
                .leader();
        return routing.topology().node(leader) instanceof NodeInfo node && node.isRunning()
                ? leader
                : JournalRow.NOBODY;
    }

    private void giveToEngine(Pending pending) {
        pending.isWithEngine = true;
        Write write = pending.write;
        broker.produce(pending.topic, write.partition(), write.batch(), pending.retry, result -> {
            if (write.wasTurnedAway(result) && leaderOf(pending.topic, write) != broker.nodeId()) {
                loop.execute(() -> onTurnedAway(pending));
                return;
            }
            settle(pending, result);
            if (isAnyDiverted) {
                loop.execute(this::beginRound);
            }
        });
    }

    private void onTurnedAway(Pending pending) {
        pending.isWithEngine = false;
        if (wouldForward(pending.topic, pending.write)) {
            diverted.add(pending.partitionId());
            isAnyDiverted = true;
        } else {
            settle(pending, REFUSED);
        }
        beginRound();
    }

    private void settle(Pending pending, AppendResult result) {
        line.remove(pending);
        pending.done.accept(result);
    }

    private void beginRound() {
        if (!isAsking && isAnyDiverted) {
            roundStartNanos = loop.clock().nanos();
            askLeaders();
        }
    }

    private void askLeaders() {
        Map<Integer, List<Pending>> round = takeRound();
        isAsking = !round.isEmpty();
        hasRoundFailed = false;
        if (isAsking) {
            var _ = WatchedFuture.allOf(round.entrySet().stream()
                            .filter(some -> some.getKey() != JournalRow.NOBODY)
                            .map(some -> ask(some.getKey(), some.getValue()))
                            .toArray(CompletableFuture<?>[]::new))
                    .whenCompleteAsync(
                            (_, _) -> onAnswers(round.values().stream().allMatch(List::isEmpty)), loop);
        }
    }

    /** By leader. On the way, it refuses those that may no longer be forwarded, and gives the engine those that it leads again. */
    private Map<Integer, List<Pending>> takeRound() {
        Map<Integer, List<Pending>> round = new HashMap<>();
        Map<Long, Integer> leaders = new HashMap<>();
        Set<Long> withEngine = new HashSet<>();
        diverted.clear();
        int bytes = 0;
        for (Pending one : line) {
            int leader = leaders.computeIfAbsent(one.partitionId(), _ -> leaderOf(one.topic, one.write));
            if (one.isWithEngine) {
                withEngine.add(one.partitionId());
            } else if (leader == broker.nodeId()) {
                giveToEngine(one);
            } else if (isUnwanted(one) || !mayForward(one.write, leader)) {
                settle(one, REFUSED);
            } else {
                diverted.add(one.partitionId());
                if (bytes < ROUND_BYTES && !withEngine.contains(one.partitionId())) {
                    round.computeIfAbsent(leader, _ -> new ArrayList<>()).add(one);
                    bytes += one.write.batch().length();
                }
            }
        }
        isAnyDiverted = !diverted.isEmpty();
        return round;
    }

    /** A client that has hung up sends its unanswered batches again elsewhere. */
    private boolean isUnwanted(Pending one) {
        return (one.retry.answeredOn() instanceof ProducerConnection connection && connection.isOver())
                || broker.cluster().catalog().isDeleted(one.topic.number());
    }

    /** Leaves in the list those that remain unsettled. */
    private CompletableFuture<Void> ask(int leader, List<Pending> some) {
        boolean sendsClientOn = !broker.cluster().topology().mayLead(broker.nodeId());
        int timeoutMillis = Math.min(some.getFirst().retry.timeoutMillis(), LONGEST_ROUND_MILLIS);
        byte[] question = ForwardedWrites.question(
                broker.nodeId(),
                sendsClientOn,
                timeoutMillis,
                some.stream().map(one -> one.write).toList());
        return broker.askFrontEnd(leader, question, timeoutMillis)
                .thenAcceptAsync(
                        answer -> answer.map(ByteReader::new)
                                .ifPresent(in -> some.removeIf(
                                        one -> trySettle(one, in.int64(), sendsClientOn && isRetriedAt(leader, one)))),
                        loop);
    }

    /** Only the node that has stored it has its receipt. */
    private boolean isRetriedAt(int leader, Pending one) {
        return leaderOf(one.topic, one.write) == leader;
    }

    private boolean trySettle(Pending one, long offset, boolean sendsClientOn) {
        if (offset == ForwardedWrites.DECLINED) {
            return false;
        }
        // The client's retry will hear the reason from the leader itself.
        boolean hasFailed = offset == ForwardedWrites.FAILED && one.retry.wantsAnswer();
        hasRoundFailed |= hasFailed;
        boolean hasReceipt = sendsClientOn && one.write.fingerprint() != RetryStyle.NO_FINGERPRINT;
        if (one.write.batch().baseOffset() < 0) {
            // As the engine does, which shows that the batch was stored with the time that it has now.
            one.write.batch().stamp(offset, Broker.NO_EPOCH);
        }
        settle(one, hasFailed || hasReceipt ? REFUSED : new AppendResult(Outcome.OK, offset, -1));
        return true;
    }

    private void onAnswers(boolean areAllSettled) {
        if (!areAllSettled && !hasRoundFailed && loop.clock().nanos() - roundStartNanos < PATIENCE_NANOS) {
            loop.clock().delayed(RETRY_MILLIS, MILLISECONDS, loop).execute(this::askLeaders);
            return;
        }
        if (!areAllSettled || hasRoundFailed) {
            // So that the client looks for the leaders itself.
            line.stream().filter(one -> !one.isWithEngine).forEach(one -> settle(one, REFUSED));
        }
        isAsking = false;
        beginRound();
    }
}
