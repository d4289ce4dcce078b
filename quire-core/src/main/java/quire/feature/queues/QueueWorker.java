package quire.feature.queues;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One member's session with this node, and the holder of its locks. The front end only passes it on. */
public final class QueueWorker {
    final String group;

    /** Those that it fetches from or has locks in, by partition. */
    final Map<Long, ActiveQueue> queues = new LinkedHashMap<>(2);

    List<Long> partitionIds = List.of();

    @Nullable
    Claim claim;

    /** Each fetch begins with the next partition, so that a busy one starves no other. */
    long turns;

    /** Whether its claim found nothing when it came. */
    boolean hasWaited;

    boolean hasLeft;

    public QueueWorker(String group) {
        this.group = group;
    }

    /**
     * Whether its application is likely to get the next reply, and that alone. A client asks all its nodes at once, and asks again only
     * while none has given it anything. So a claim that has waited may be stale, and a session's first ones race with other nodes'. Nodes
     * sit out different numbers of those.
     */
    boolean isAttentive(int nodeId) {
        return (claim != null && !claim.mayWait) || (!hasWaited && turns > 1 + nodeId % 4);
    }
}
