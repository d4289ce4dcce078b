package quire.groups.coordinator;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import quire.model.WatchedFuture;

/**
 * The share groups whose queues are being started, reset or dropped. Each of those takes several turns, and what the library records at
 * the end is true only if no reset or deletion overlaps anything else. Changes begin on the scheduler's thread, and may end on any.
 */
final class QueueChanges {
    private final Map<String, Integer> starts = new ConcurrentHashMap<>();
    private final Set<String> administered = ConcurrentHashMap.newKeySet();

    void beginStart(String groupId) {
        starts.merge(groupId, 1, Integer::sum);
    }

    void endStart(String groupId) {
        starts.computeIfPresent(groupId, (_, count) -> count == 1 ? null : count - 1);
    }

    /** Clients ask again after this error. */
    void requireNoAdministration(String groupId) {
        if (administered.contains(groupId)) {
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception("The group's queues are being reset or deleted.");
        }
    }

    /** For a group without members. */
    <T> CompletableFuture<T> administer(String groupId, Supplier<CompletableFuture<T>> change) {
        if (starts.containsKey(groupId) || !administered.add(groupId)) {
            return WatchedFuture.failedFuture(
                    Errors.COORDINATOR_LOAD_IN_PROGRESS.exception("The group's queues are being changed."));
        }
        return WatchedFuture.completedFuture(change)
                .thenCompose(Supplier::get)
                .whenComplete((_, _) -> administered.remove(groupId));
    }
}
