package quire.feature.queues;

import java.util.LinkedHashMap;
import java.util.Map;
import quire.model.Ticks;
import quire.model.metadata.Route;

/**
 * Tells the nodes whose long polls watch a queue that it has messages. A link may lose that, so it is said again each second until the
 * node asks. A watch costs nothing while its queue is empty.
 */
final class Wakes {
    /** Outlasts the longest poll. */
    private static final int WATCH_TICKS = Ticks.ofMillis(25_000);

    private record Watcher(int node, long partitionId) {}

    final class Watch {
        private final Watcher watcher;
        private final long endTick = tick + WATCH_TICKS;
        private long wokenTick;

        private Watch(Watcher watcher) {
            this.watcher = watcher;
        }

        void wake() {
            if (tick < endTick) {
                unanswered.put(watcher, this);
                send();
            }
        }

        private void send() {
            wokenTick = tick;
            node.context.network().send(watcher.node, new SqsMessage.Wake(watcher.partitionId));
        }

        /** A node asks a queue's next leader without being woken. */
        private boolean isOver() {
            return tick >= endTick
                    || !(node.catalog().routeOf(watcher.partitionId) instanceof Route route)
                    || node.ledQueuesOf(route.journal()) == null;
        }
    }

    private final QueueNode node;
    private final Map<Watcher, Watch> unanswered = new LinkedHashMap<>();
    private long tick;

    Wakes(QueueNode node) {
        this.node = node;
    }

    /** It replaces the node's earlier watch. */
    Watch watch(int watchingNode, long partitionId) {
        var watcher = new Watcher(watchingNode, partitionId);
        unanswered.remove(watcher);
        return new Watch(watcher);
    }

    void tick() {
        if (++tick % Ticks.PER_SECOND == 0 && !unanswered.isEmpty()) {
            unanswered.values().removeIf(Watch::isOver);
            unanswered.values().stream()
                    .filter(watch -> tick - watch.wokenTick >= Ticks.PER_SECOND / 2)
                    .forEach(Watch::send);
        }
    }
}
