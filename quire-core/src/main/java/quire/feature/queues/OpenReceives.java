package quire.feature.queues;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import quire.model.metadata.Topic;

/**
 * This node's tries at receiving that may have hidden messages which it hasn't got. One whose reply is given up is withdrawn, for however
 * long that takes. Its queue is asked for nothing more meanwhile, which bounds their number.
 */
final class OpenReceives {

    private static final class OfQueue {
        final Topic topic;

        /** Oldest first, with those that are being withdrawn. */
        final LongLinkedOpenHashSet ids = new LongLinkedOpenHashSet(2);

        final LongList abandoned = new LongArrayList(0);

        OfQueue(Topic topic) {
            this.topic = topic;
        }
    }

    private final SqsCalls calls;
    private final Map<Long, OfQueue> byPartition = new HashMap<>();

    /** Those whose withdrawals have been refused. */
    private List<OfQueue> resting = new ArrayList<>();

    OpenReceives(SqsCalls calls) {
        this.calls = calls;
    }

    boolean isEmpty() {
        return byPartition.isEmpty();
    }

    boolean isWithdrawing(Topic topic) {
        return byPartition.get(topic.partitionId(0)) instanceof OfQueue queue && !queue.abandoned.isEmpty();
    }

    /** Returns the id of the queue's oldest open try, which may be this one. */
    long open(Topic topic, long id) {
        OfQueue queue = byPartition.computeIfAbsent(topic.partitionId(0), _ -> new OfQueue(topic));
        queue.ids.add(id);
        return queue.ids.firstLong();
    }

    /** Its reply has been taken, or it hid nothing. */
    void close(Topic topic, long id) {
        OfQueue queue = Objects.requireNonNull(byPartition.get(topic.partitionId(0)));
        queue.ids.remove(id);
        if (queue.ids.isEmpty()) {
            byPartition.remove(topic.partitionId(0));
        }
    }

    /** No reply to it may be used after this. */
    void abandon(Topic topic, long id) {
        OfQueue queue = Objects.requireNonNull(byPartition.get(topic.partitionId(0)));
        queue.abandoned.add(id);
        if (queue.abandoned.size() == 1) {
            withdraw(queue);
        }
    }

    private void withdraw(OfQueue queue) {
        List<Long> ids = List.copyOf(queue.abandoned);
        calls.begin(
                queue.topic,
                SqsCalls.THIS_NODE,
                new SqsOperation.Order(SqsOperation.Kind.REPEATABLE, to -> new SqsMessage.Withdraw(to, ids)),
                answer -> {
                    if (answer.result() != SqsResult.OK && answer.result() != SqsResult.NO_QUEUE) {
                        resting.add(queue);
                        return;
                    }
                    queue.abandoned.removeElements(0, ids.size());
                    ids.forEach(id -> close(queue.topic, id));
                    if (queue.abandoned.isEmpty()) {
                        calls.retryResting(queue.topic);
                    } else {
                        withdraw(queue);
                    }
                });
    }

    void tick() {
        if (!resting.isEmpty()) {
            List<OfQueue> due = resting;
            resting = new ArrayList<>();
            due.forEach(this::withdraw);
        }
    }
}
