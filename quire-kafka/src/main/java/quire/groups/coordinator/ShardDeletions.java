package quire.groups.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;
import quire.groups.scheduling.FairScheduler;
import quire.model.WatchedFuture;

/**
 * Takes what belonged to deleted topics and tenants out of one loading of a shard, a turn's worth at a time.
 *
 * @param activated completes once the shard has been loaded
 */
record ShardDeletions(
        HostedShard shard, CompletableFuture<Void> activated, FairScheduler scheduler, OffsetRemovals removals) {
    private static final int TOMBSTONES_PER_TURN = 4000;

    /**
     * Deletes the offsets of a tenant's deleted topics, a turn's worth at a time. Any thread. If that fails they are still
     * never served, since they bear their topic's id, and the next loading drops them.
     */
    CompletableFuture<Void> deleteOffsetsOf(String tenant, List<DeletedTopic> topics) {
        var more = new AtomicBoolean();
        Supplier<CoordinatorResult<Void, CoordinatorRecord>> some = () -> {
            var tombstones = shard.state().onTopicsDeleted(topics).records();
            more.set(tombstones.size() > TOMBSTONES_PER_TURN);
            return new CoordinatorResult<>(
                    tombstones.subList(0, Math.min(tombstones.size(), TOMBSTONES_PER_TURN)), false);
        };
        return activated
                // It waits for its tenant's turn first.
                .thenRunAsync(() -> {}, scheduler.laneOf(tenant))
                .thenComposeAsync(
                        _ -> WatchedFuture.allOf(
                                shard.write(null, some), shard.write(null, () -> forgetQueuesOf(topics))),
                        scheduler.laneOf(HostedShard.EXPIRY_LANE))
                .thenCompose(_ -> more.get() ? deleteOffsetsOf(tenant, topics) : WatchedFuture.completedFuture(null));
    }

    private CoordinatorResult<Void, CoordinatorRecord> forgetQueuesOf(List<DeletedTopic> topics) {
        return shard.state()
                .maybeCleanupShareGroupState(
                        topics.stream().map(DeletedTopic::id).collect(Collectors.toSet()));
    }

    /** Removes all of a deleted tenant's groups, in that name's turns. Any thread. */
    CompletableFuture<Void> evict(String tenant) {
        var more = new AtomicBoolean();
        removals.begin(tenant);
        return activated
                .thenComposeAsync(_ -> evictSome(tenant, more), scheduler.laneOf(tenant))
                .thenCompose(_ -> more.get()
                        ? evict(tenant)
                        : WatchedFuture.runAsync(() -> shard.log.forgetTenant(tenant), scheduler.housekeeping()))
                .whenComplete((_, failure) -> {
                    removals.end(tenant, 1);
                    if (failure != null) {
                        // The next loading leaves them out.
                        shard.log.fail();
                    }
                });
    }

    private CompletableFuture<Void> evictSome(String tenant, AtomicBoolean more) {
        shard.transactions.forgetTenant(tenant);
        List<String> removed = new ArrayList<>();
        CompletableFuture<Void> written = shard.write(null, () -> {
            var some = TenantEviction.next(tenant, shard.state(), shard.timers, TOMBSTONES_PER_TURN);
            removed.addAll(some.removed());
            more.set(!some.tombstones().isEmpty());
            return new CoordinatorResult<>(some.tombstones());
        });
        removed.forEach(groupId -> shard.measure(groupId, false));
        return written;
    }
}
