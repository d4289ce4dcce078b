package quire.kafka.api.produce.unsequenced;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import quire.broker.FrontEndPeers;
import quire.kafka.FrontEndClock;
import quire.model.WatchedFuture;
import quire.model.codec.ByteWriter;
import quire.model.metadata.Member;
import quire.model.metadata.NodeCondition;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/**
 * Asks a partition's last leader when it has answered all that librdkafka has sent it. Handing a journal over doesn't show
 * that: batches may lie unread behind a slow request, and refusals unsent behind another partition's flush.
 *
 * <p>One question at a time is open for each node and topic. Any thread may call it.
 */
final class OldLeaders implements FrontEndPeers.Listener {
    /** Of the questions between front ends. */
    static final int KIND = 3;

    static final long ANY_TOPIC = -1;

    /** Writes must resume within 10 s of a fault, and a demotion has used up about half of that. */
    static final int DEMOTED_MILLIS = 3000;

    private static final int HEALTHY_MILLIS = 6000;

    /** A node declines until its metadata has caught up. */
    private static final int RETRY_MILLIS = 30;

    private record Question(Member asked, long topic) {}

    private final FrontEndPeers broker;
    private final FrontEndClock clock;
    private final Executor soon;
    private final Map<Question, List<CompletableFuture<Void>>> waiting = new HashMap<>();

    OldLeaders(FrontEndPeers broker, FrontEndClock clock) {
        this.broker = broker;
        this.clock = clock;
        soon = clock.delayed(RETRY_MILLIS, MILLISECONDS, clock.spareThreads());
    }

    /** Completes once the node has answered what the topic's writers had sent it by now, has stopped, or has taken too long. */
    CompletableFuture<Void> whenAnswered(int node, long topic) {
        Topology topology = broker.cluster().topology();
        if (node == broker.nodeId() || !(topology.node(node) instanceof NodeInfo old) || !old.isRunning()) {
            return WatchedFuture.completedFuture(null);
        }
        var done = clock.completeOnTimeout(
                new WatchedFuture<Void>(),
                null,
                topology.conditionOf(node) == NodeCondition.HEALTHY ? HEALTHY_MILLIS : DEMOTED_MILLIS,
                MILLISECONDS);
        var question = new Question(old.member(), topic);
        if (join(question, done)) {
            ask(question);
        }
        return done;
    }

    /** Returns whether it is the first. */
    private synchronized boolean join(Question question, CompletableFuture<Void> waiter) {
        var waiters = waiting.computeIfAbsent(question, _ -> new ArrayList<>());
        waiters.add(waiter);
        return waiters.size() == 1;
    }

    private synchronized List<CompletableFuture<Void>> stillWaiting(Question question) {
        var waiters = waiting.computeIfPresent(question, (_, all) -> {
            all.removeIf(CompletableFuture::isDone);
            return all.isEmpty() ? null : all;
        });
        return waiters == null ? List.of() : List.copyOf(waiters);
    }

    /** An answer counts only for those who were waiting when the question was put. */
    private void ask(Question question) {
        List<CompletableFuture<Void>> waiters = stillWaiting(question);
        if (!waiters.isEmpty()) {
            byte[] bytes = new ByteWriter().int32(KIND).int64(question.topic()).toArray();
            var _ = broker.askFrontEnd(question.asked().node(), bytes)
                    .thenAccept(answer -> answer.ifPresent(_ -> waiters.forEach(waiter -> waiter.complete(null))))
                    .whenCompleteAsync((_, _) -> ask(question), soon);
        }
    }

    @Override
    public synchronized void topologyChanged() {
        waiting.forEach((question, waiters) -> {
            if (!broker.cluster().topology().isRunning(question.asked())) {
                waiters.forEach(waiter -> waiter.complete(null));
            }
        });
    }
}
