package quire.feature.moves;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import quire.feature.moves.protocol.MoveMessage.WritersSeen;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;
import quire.model.metadata.TopicWriters;
import quire.spi.NodeContext;

/** Asks the controller for the pins that this node's clients need, until the catalog shows them. It holds one entry for a topic at most. */
public final class PinRequests implements TopicPins {
    private static final int PATIENCE_TICKS = 2 * Ticks.PER_SECOND;

    private static final class Wanted {
        final CompletableFuture<Void> done = new WatchedFuture<>();
        int ticks;
    }

    private final NodeContext node;
    private final Map<Long, Wanted> wanted = new ConcurrentHashMap<>();
    private final Queue<Long> unsent = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isSendDue = new AtomicBoolean();
    private final List<Long> changed = new ArrayList<>();

    public PinRequests(NodeContext node) {
        this.node = node;
    }

    @Override
    public CompletableFuture<Void> pin(Topic topic) {
        var fresh = new Wanted();
        if (wanted.putIfAbsent(topic.number(), fresh) instanceof Wanted earlier) {
            return earlier.done;
        }
        unsent.add(topic.number());
        if (isSendDue.compareAndSet(false, true)) {
            node.engine().execute(this::send);
        }
        return fresh.done;
    }

    private void send() {
        isSendDue.set(false);
        while (!unsent.isEmpty()) {
            List<Long> topics = new ArrayList<>();
            while (topics.size() < WriterReports.MOST_PER_MESSAGE && unsent.poll() instanceof Long topic) {
                if (!tryFinish(topic)) {
                    topics.add(topic);
                }
            }
            if (!topics.isEmpty()) {
                node.tellController(new WritersSeen(JournalRow.NOBODY, topics, List.of()));
            }
        }
    }

    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        if (before != null && wanted.containsKey(before.number())) {
            changed.add(before.number());
        }
    }

    /** Only now, since a snapshot may bring the topic's last move together with its pin. */
    @Override
    public void onMetadata() {
        changed.forEach(this::tryFinish);
        changed.clear();
    }

    @Override
    public void tick() {
        wanted.forEach((topic, one) -> {
            if (++one.ticks == PATIENCE_TICKS) {
                one.done.complete(null);
            }
            if (one.ticks % Ticks.PER_SECOND == 0) {
                unsent.add(topic);
            }
        });
        if (!unsent.isEmpty()) {
            send();
        }
    }

    private boolean tryFinish(long number) {
        if (node.cluster().catalog().topic(number) instanceof Topic topic && topic.writers() != TopicWriters.FRAGILE) {
            return false;
        }
        if (wanted.remove(number) instanceof Wanted one) {
            one.done.complete(null);
        }
        return true;
    }
}
