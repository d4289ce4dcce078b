package quire.kafka.api.produce;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import quire.broker.AppendResult;
import quire.broker.Broker;
import quire.broker.RetryContext;
import quire.broker.ServingState;
import quire.model.Outcome;
import quire.model.WatchedFuture;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Routing;
import quire.model.metadata.Topic;

/**
 * Takes one connection's writes with {@code acks=0} to their partitions' new leaders, in order, until its client next refreshes its
 * metadata. Such a client reads no refusal, and closing its connection would lose whatever else it has sent.
 *
 * <p>One round of questions is open at a time. The writes keep their requests' memory meanwhile, which bounds them.
 */
final class WriteForwarder {
    /** Of the questions between front ends. */
    static final int KIND = 4;

    private static final int ROUND_BYTES = 1 << 20;

    /** Shorter than a question's deadline, so a write is repeated only if it was declined, and never if it is in doubt. */
    private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(2500);

    /** A node declines until its metadata has caught up. */
    private static final int RETRY_MILLIS = 30;

    private static final AppendResult DELIVERED = new AppendResult(Outcome.OK, -1, -1);

    record Write(long topic, int partition, BatchBytes batch) {
        void write(ByteWriter out) {
            out.int64(topic).int32(partition).bytes(batch.array());
        }

        static Write read(ByteReader in) {
            return new Write(in.int64(), in.int32(), new BatchBytes(in.bytes()));
        }
    }

    private static final class Pending {
        final Write write;
        final Consumer<AppendResult> done;
        boolean isDelivered;

        Pending(Write write, Consumer<AppendResult> done) {
            this.write = write;
            this.done = done;
        }
    }

    private final Broker broker;
    private final Executor loop;
    private final ArrayDeque<Pending> waiting = new ArrayDeque<>(0);
    private final List<Pending> round = new ArrayList<>();

    private long roundStartNanos;

    WriteForwarder(Broker broker, Executor loop) {
        this.broker = broker;
        this.loop = loop;
    }

    /** The running node that leads the partition instead of this one. Nobody if this node is one that clients should leave. */
    static int targetFor(Broker broker, long topicNumber, int partition) {
        Routing routing = broker.cluster().routing();
        if (broker.servingState() != ServingState.SERVING
                || !(routing.topology().node(broker.nodeId()) instanceof NodeInfo own && own.mayLead())
                || !(broker.cluster().catalog().topic(topicNumber) instanceof Topic topic)) {
            return JournalRow.NOBODY;
        }
        JournalRow row =
                routing.topology().journal(routing.routes().of(topic, partition).journal());
        return routing.topology().node(row.leader()) instanceof NodeInfo leader
                        && leader.isRunning()
                        && leader.id() != own.id()
                ? leader.id()
                : JournalRow.NOBODY;
    }

    /** Every write passes this node's engine first, so that none overtakes those that it holds during a move. */
    void produce(Topic topic, int partition, BatchBytes batch, RetryContext retry, Consumer<AppendResult> done) {
        batch.stamp(-1, -1);
        broker.produce(topic, partition, batch, retry, result -> {
            if (wasTurnedAway(batch, result) && targetFor(broker, topic.number(), partition) != JournalRow.NOBODY) {
                loop.execute(() -> add(new Pending(new Write(topic.number(), partition, batch), done)));
            } else {
                done.accept(result);
            }
        });
    }

    /** One that was given an offset may yet be committed by the next leader. */
    static boolean wasTurnedAway(BatchBytes batch, AppendResult result) {
        return result.outcome() == Outcome.NOT_LEADER && batch.baseOffset() < 0;
    }

    private void add(Pending pending) {
        waiting.add(pending);
        if (round.isEmpty()) {
            beginRound();
        }
    }

    private void beginRound() {
        for (int bytes = 0; bytes < ROUND_BYTES && !waiting.isEmpty(); ) {
            round.add(waiting.remove());
            bytes += round.getLast().write.batch().length();
        }
        roundStartNanos = System.nanoTime();
        askLeaders();
    }

    private void askLeaders() {
        Map<Integer, List<Pending>> byLeader = round.stream()
                .collect(Collectors.groupingBy(one -> targetFor(broker, one.write.topic(), one.write.partition())));
        byLeader.remove(JournalRow.NOBODY);
        var _ = WatchedFuture.allOf(byLeader.entrySet().stream()
                        .map(some -> ask(some.getKey(), some.getValue()))
                        .toArray(CompletableFuture<?>[]::new))
                .whenCompleteAsync((_, _) -> onAnswers(), loop);
    }

    private CompletableFuture<Void> ask(int leader, List<Pending> some) {
        byte[] question = new ByteWriter()
                .int32(KIND)
                .int32(broker.nodeId())
                .list(some, (one, out) -> one.write.write(out))
                .toArray();
        return broker.askFrontEnd(leader, question)
                .thenAccept(answer ->
                        answer.map(ByteReader::new).ifPresent(in -> some.forEach(one -> one.isDelivered = in.bool())));
    }

    private void onAnswers() {
        round.stream().filter(one -> one.isDelivered).forEach(one -> one.done.accept(DELIVERED));
        round.removeIf(one -> one.isDelivered);
        if (round.isEmpty()) {
            if (!waiting.isEmpty()) {
                beginRound();
            }
        } else if (System.nanoTime() - roundStartNanos < PATIENCE_NANOS) {
            CompletableFuture.delayedExecutor(RETRY_MILLIS, MILLISECONDS, loop).execute(this::askLeaders);
        } else {
            giveUp();
        }
    }

    /** The refusals close the connection, so that the client looks for the leaders itself. */
    private void giveUp() {
        round.addAll(waiting);
        waiting.clear();
        round.forEach(one -> one.done.accept(AppendResult.refused(Outcome.NOT_LEADER)));
        round.clear();
    }
}
