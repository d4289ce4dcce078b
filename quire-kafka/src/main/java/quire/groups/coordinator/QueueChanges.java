package quire.groups.coordinator;

import java.time.Duration;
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
    /** Clients repeat a deletion that has failed. If a worker joined first, they would be told that it was refused, though it has dropped queues. */
    private static final long RETRY_NANOS = Duration.ofSeconds(10).toNanos();

    private final long loadedNanos = System.nanoTime();

    /** The groups that may have lost queues to an unfinished deletion, and when that was last tried. */
    private final Map<String, Long> halfDropped = new ConcurrentHashMap<>();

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
        refuseIf(administered.contains(groupId)
                || (halfDropped.get(groupId) instanceof Long triedNanos && isRecent(triedNanos)));
    }

    /** For a group with neither members nor queues, as the previous coordinator would have left one that it was deleting. */
    void requireNoInheritedDeletion() {
        refuseIf(isRecent(loadedNanos));
    }

    private static boolean isRecent(long nanos) {
        return System.nanoTime() - nanos < RETRY_NANOS;
    }

    private static void refuseIf(boolean isChanging) {
        if (isChanging) {
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception("The group's queues are being reset or deleted.");
        }
    }

    /** Within {@link #administer}. */
    void beginDrop(String groupId) {
        halfDropped.entrySet().removeIf(each -> !administered.contains(each.getKey()) && !isRecent(each.getValue()));
        halfDropped.put(groupId, System.nanoTime());
    }

    /** For a group without members. */
    <T> CompletableFuture<T> administer(String groupId, Supplier<CompletableFuture<T>> change) {
        if (starts.containsKey(groupId) || !administered.add(groupId)) {
            return WatchedFuture.failedFuture(
                    Errors.COORDINATOR_LOAD_IN_PROGRESS.exception("The group's queues are being changed."));
        }
        return WatchedFuture.completedFuture(change).thenCompose(Supplier::get).whenComplete((_, failure) -> {
            halfDropped.computeIfPresent(groupId, (_, _) -> failure == null ? null : System.nanoTime());
            administered.remove(groupId);
        });
    }
}
