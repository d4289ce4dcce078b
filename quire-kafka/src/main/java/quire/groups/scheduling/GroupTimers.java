package quire.groups.scheduling;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.group.GroupCoordinatorServices;
import org.apache.kafka.server.util.timer.Timer;
import org.apache.kafka.server.util.timer.TimerTask;
import org.jspecify.annotations.Nullable;
import quire.groups.limits.Footprint;

/**
 * One shard's timers. Each is charged to its group's tenant, since the library leaves some running for members that
 * have gone, and fires in that tenant's turn, since thousands can be due at once. For the scheduler's thread.
 */
public final class GroupTimers implements CoordinatorTimer<CoordinatorRecord> {
    private static final long RETRY_MILLIS = 500;
    private static final List<String> KINDS =
            List.of("heartbeat-", "session-timeout-", "rebalance-timeout-", "join-", "sync-");

    private final Timer wheel;
    private final LongSupplier journalMillis;
    private final ObjLongConsumer<String> memory;
    private final GroupWork work;
    private final Function<String, @Nullable String> groupOfKey;
    private final Map<String, Timeout> byKey = new HashMap<>();
    private boolean closed;

    /** @param memory charges so many bytes to a group */
    public GroupTimers(
            Timer wheel,
            LongSupplier journalMillis,
            ObjLongConsumer<String> memory,
            GroupWork work,
            Function<String, @Nullable String> groupOfKey) {
        this.wheel = wheel;
        this.journalMillis = journalMillis;
        this.memory = memory;
        this.work = work;
        this.groupOfKey = groupOfKey;
    }

    /** A key is its kind, a group's id and perhaps a member's, joined by dashes. Null if it is for the whole shard. */
    public static @Nullable String groupNamedIn(String key, Predicate<String> isGroup) {
        for (String kind : KINDS) {
            if (key.startsWith(kind)) {
                for (int end = key.length(); end >= kind.length(); end = key.lastIndexOf('-', end - 1)) {
                    if (isGroup.test(key.substring(kind.length(), end))) {
                        return key.substring(kind.length(), end);
                    }
                }
            }
        }
        return null;
    }

    @Override
    public void schedule(
            String key, long delay, TimeUnit unit, boolean retry, TimeoutOperation<CoordinatorRecord> operation) {
        schedule(key, delay, unit, retry, RETRY_MILLIS, operation);
    }

    @Override
    public void schedule(
            String key,
            long delay,
            TimeUnit unit,
            boolean retry,
            long retryMillis,
            TimeoutOperation<CoordinatorRecord> operation) {
        if (closed) {
            return;
        }
        Timeout previous = byKey.get(key);
        String groupId = previous == null ? groupOfKey.apply(key) : previous.groupId;
        long delayMillis = unit.toMillis(delay);
        if (key.equals(GroupCoordinatorServices.EXPIRY_TIMER)) {
            // By the journal's clock, or coordinators that each last less than the period would never look.
            delayMillis -= journalMillis.getAsLong() % delayMillis;
        }
        Timeout timeout = new Timeout(key, groupId, delayMillis, retry ? retryMillis : -1, operation);
        byKey.put(key, timeout);
        if (previous == null) {
            timeout.charge(1);
        } else {
            previous.cancel();
        }
        wheel.add(timeout);
    }

    @Override
    public void scheduleIfAbsent(
            String key, long delay, TimeUnit unit, boolean retry, TimeoutOperation<CoordinatorRecord> operation) {
        if (!isScheduled(key)) {
            schedule(key, delay, unit, retry, operation);
        }
    }

    @Override
    public void cancel(String key) {
        Timeout timeout = byKey.remove(key);
        if (timeout != null) {
            timeout.cancel();
            timeout.charge(-1);
        }
    }

    @Override
    public boolean isScheduled(String key) {
        return byKey.containsKey(key);
    }

    /** Also those that the library has left running for members that have gone. */
    public void cancelAllOf(Collection<String> groupIds) {
        Set<String> wanted = new HashSet<>(groupIds);
        byKey.values().stream()
                .filter(timeout -> wanted.contains(timeout.groupId))
                .toList()
                .forEach(timeout -> cancel(timeout.key));
    }

    public void close() {
        closed = true;
        List.copyOf(byKey.keySet()).forEach(this::cancel);
    }

    private final class Timeout extends TimerTask {
        private final String key;
        private final @Nullable String groupId;
        /** Negative if it is not to be tried again. */
        private final long retryMillis;

        private final TimeoutOperation<CoordinatorRecord> operation;
        private boolean fired;

        Timeout(
                String key,
                @Nullable String groupId,
                long delayMillis,
                long retryMillis,
                TimeoutOperation<CoordinatorRecord> operation) {
            super(delayMillis);
            this.key = key;
            this.groupId = groupId;
            this.retryMillis = retryMillis;
            this.operation = operation;
        }

        void charge(int sign) {
            if (groupId != null) {
                memory.accept(groupId, sign * Footprint.ofTimer(key));
            }
        }

        @Override
        public void run() {
            work.write(groupId, this::fire, this::retry);
        }

        private CoordinatorResult<Void, CoordinatorRecord> fire() {
            if (!byKey.remove(key, this)) {
                return new CoordinatorResult<>(List.of());
            }
            charge(-1);
            fired = true;
            var result = operation.generateRecords();
            return key.equals(GroupCoordinatorServices.EXPIRY_TIMER)
                    ? new CoordinatorResult<>(work.vetExpiry(result.records()), result.isAtomic())
                    : result;
        }

        private void retry() {
            if (fired && retryMillis >= 0 && !isScheduled(key)) {
                schedule(key, retryMillis, TimeUnit.MILLISECONDS, true, retryMillis, operation);
            }
        }
    }
}
