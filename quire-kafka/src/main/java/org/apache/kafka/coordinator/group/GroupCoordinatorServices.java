package org.apache.kafka.coordinator.group;

import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.server.share.persister.NoOpStatePersister;
import org.apache.kafka.server.util.PartitionMetadataClient;
import org.apache.kafka.server.util.timer.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Quire's only class in one of Kafka's packages. The service's public builder makes its own runtime, with one clock for
 * all shards and a fixed format for records, and the constructor that takes a runtime is visible only from here.
 */
public final class GroupCoordinatorServices {
    public static final String EXPIRY_TIMER = GroupCoordinatorShard.GROUP_EXPIRATION_KEY;

    private GroupCoordinatorServices() {}

    /** The library has no other way to tell how many members a group has, and what they hold, while it forms. */
    public static GroupMetadataManager groupsOf(GroupCoordinatorShard shard) {
        return (GroupMetadataManager) fieldOf(shard, "groupMetadataManager");
    }

    public static OffsetMetadataManager offsetsOf(GroupCoordinatorShard shard) {
        return (OffsetMetadataManager) fieldOf(shard, "offsetMetadataManager");
    }

    /** With its time and its topic's id, which the public look-up leaves out. It may still be uncommitted. */
    public static @Nullable OffsetAndMetadata latestOffset(OffsetMetadataManager offsets, OffsetCommitKey key) {
        return offsets.offset(key.group(), key.topic(), key.partition());
    }

    /** Gives the library a group without members, as a first commit does, unless it has one of that name. */
    public static void ensureGroup(GroupMetadataManager groups, String groupId) {
        if (groups.maybeGroup(groupId, Long.MAX_VALUE) == null) {
            groups.getOrMaybeCreateClassicGroup(groupId, true);
        }
    }

    /** The library keeps a reference for each table that a group has ever had, until its shard has made ten thousand more. */
    public static void forgetDeadTables(GroupMetadataManager groups) {
        tablesOf(groups).removeIf(table -> ((Reference<?>) table).refersTo(null));
    }

    private static List<?> tablesOf(GroupMetadataManager groups) {
        return (List<?>) fieldOf(fieldOf(groups, "snapshotRegistry"), "revertables");
    }

    private static Object fieldOf(Object owner, String name) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Kafka's group coordinator has changed", e);
        }
    }

    public static GroupCoordinator over(
            CoordinatorRuntime<GroupCoordinatorShard, CoordinatorRecord> runtime,
            GroupCoordinatorConfig config,
            GroupConfigManager groupConfigs,
            GroupCoordinatorMetrics metrics,
            PartitionMetadataClient partitions,
            Timer timer,
            Time time) {
        return new GroupCoordinatorService(
                new LogContext(),
                config,
                runtime,
                metrics,
                groupConfigs,
                new NoOpStatePersister(),
                timer,
                partitions,
                Optional.empty(),
                time);
    }
}
