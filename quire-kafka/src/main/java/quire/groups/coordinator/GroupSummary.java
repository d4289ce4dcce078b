package quire.groups.coordinator;

import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.GroupCoordinatorServices;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;

/**
 * A group as its coordinator has it, for lists that show lag.
 *
 * @param offsets those that it has committed, by partition id
 * @param subscribed for each topic that its members subscribe to, the id of the first partition
 */
public record GroupSummary(
        String name, String protocol, String state, int members, Long2LongMap offsets, List<Long> subscribed) {
    public boolean isQueue() {
        return protocol.equals("share");
    }

    static GroupSummary of(
            ListedGroup listed, @Nullable Group group, GroupCoordinatorShard shard, long committed, Catalog catalog) {
        var ids = new LongArrayList();
        var values = new LongArrayList();
        if (group != null && group.type() != Group.GroupType.SHARE) {
            var all = new OffsetFetchRequestGroup().setGroupId(listed.groupId());
            for (var stored : GroupCoordinatorServices.offsetsOf(shard)
                    .fetchAllOffsets(all, committed)
                    .topics()) {
                for (var partition : stored.partitions()) {
                    if (catalog.topic(stored.name()) instanceof Topic topic
                            && partition.partitionIndex() < topic.partitionCount()) {
                        ids.add(topic.partitionId(partition.partitionIndex()));
                        values.add(partition.committedOffset());
                    }
                }
            }
        }
        String state = listed.groupState().replaceAll("(?<=.)[A-Z]", "-$0").toLowerCase(Locale.ROOT);
        return new GroupSummary(
                listed.groupId(),
                listed.groupType().toLowerCase(Locale.ROOT),
                state,
                group == null ? 0 : group.numMembers(),
                new Long2LongArrayMap(ids.toLongArray(), values.toLongArray()),
                subscriptionsOf(group).stream()
                        .flatMap(name -> Stream.ofNullable(catalog.topic(name)))
                        .map(topic -> topic.partitionId(0))
                        .toList());
    }

    private static Set<String> subscriptionsOf(@Nullable Group group) {
        return switch (group) {
            case ClassicGroup classic
            when classic.numMembers() > 0 -> classic.subscribedTopics().orElse(Set.of());
            case ConsumerGroup modern -> modern.subscribedTopicNames().keySet();
            case null, default -> Set.of();
        };
    }

    public void write(ByteWriter out) {
        out.string(name)
                .string(protocol)
                .string(state)
                .int32(members)
                .list(offsets.keySet(), (id, each) -> each.int64(id))
                .list(offsets.values(), (offset, each) -> each.int64(offset))
                .list(subscribed, (id, each) -> each.int64(id));
    }

    public static GroupSummary read(ByteReader in) {
        return new GroupSummary(
                in.string(),
                in.string(),
                in.string(),
                in.int32(),
                new Long2LongArrayMap(longs(in), longs(in)),
                in.list(ByteReader::int64));
    }

    private static long[] longs(ByteReader in) {
        return new LongArrayList(in.list(ByteReader::int64)).toLongArray();
    }
}
