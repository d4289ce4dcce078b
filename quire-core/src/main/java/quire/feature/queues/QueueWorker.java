package quire.feature.queues;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One member's session with this node, and the holder of its locks. The front end only passes it on. */
public final class QueueWorker {
    final String group;
    final String id;

    /** Those that it fetches from or has locks in, by partition. */
    final Map<Long, ActiveQueue> queues = new LinkedHashMap<>(2);

    List<Long> partitionIds = List.of();

    @Nullable
    Claim claim;

    /** Each fetch begins with the next partition, so that a busy one starves no other. */
    long turns;

    /** Belongs to {@link WorkerIsolation}. */
    long busyUntilTick;

    boolean hasLeft;

    volatile boolean isClosing;

    public QueueWorker(String group, String memberId) {
        this.group = group;
        this.id = idOf(group, memberId);
    }

    /** The same on every node. A string, since a hash table stays quick under keys that were chosen to collide only if it can sort them. */
    public static String idOf(String group, String memberId) {
        return group.length() + ":" + group + memberId;
    }

    /** Its client has asked to end the session. Any thread may call it, before the worker leaves. */
    public void markAsClosing() {
        isClosing = true;
    }

    @Nullable
    Claim openClaim() {
        return claim == null || claim.grant().isDone() ? null : claim;
    }

    boolean holdsLocks() {
        return queues.values().stream().anyMatch(queue -> queue.deliveries.hasLocksOf(this));
    }
}
