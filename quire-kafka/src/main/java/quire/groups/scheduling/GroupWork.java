package quire.groups.scheduling;

import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.jspecify.annotations.Nullable;

/** How a shard lets its timers and patterns act on one of its groups. */
public interface GroupWork {
    /**
     * Runs an operation of the library's in the turn of the group's tenant, unless the shard has gone by then. Any
     * thread may call it.
     *
     * @param groupId null for work on the whole shard
     * @param onFailure runs on the scheduler's thread if the operation throws, or its records aren't written
     */
    void write(
            @Nullable String groupId,
            Supplier<CoordinatorResult<Void, CoordinatorRecord>> operation,
            Runnable onFailure);

    /** Of the tombstones of the library's expiry, those that are to be written. On the scheduler's thread. */
    List<CoordinatorRecord> vetExpiry(List<CoordinatorRecord> tombstones);
}
