package quire.groups.log;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenCustomHashMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quire.groups.limits.Footprint;
import quire.groups.limits.GroupMemory;
import quire.groups.limits.GroupUsage;
import quire.model.StepFailedException;
import quire.model.metadata.Topic;

/**
 * Where the last value of each key is in a shard's log, group by group. These live records are what the log would hold if
 * it were fully compacted. Every one is charged to its group as it comes. For the scheduler's thread.
 */
public final class ShardIndex {
    /** About what a batch adds to a record's key and value. */
    private static final int FRAMING_BYTES = 14;

    private static final int SIZE_BITS = 21;
    private static final long ABSENT = -1;

    private final class Entry {
        final GroupUsage usage;
        final int idLength;
        /** Each value is the record's distance from {@link #baseOffset}, above the size of its value. */
        final Object2LongMap<byte[]> places = new Object2LongOpenCustomHashMap<>(2, ByteArrays.HASH_STRATEGY);

        Entry(String groupId) {
            usage = new GroupUsage(memory, journal, groupId);
            idLength = groupId.length();
            places.defaultReturnValue(ABSENT);
            if (serving) {
                usage.markLoaded();
            }
        }

        void count(byte[] key, long place, int sign) {
            if (place != ABSENT) {
                int valueBytes = (int) (place & ((1 << SIZE_BITS) - 1));
                liveBytes += sign * (FRAMING_BYTES + idLength + key.length + valueBytes);
                usage.addRecords(
                        sign * Footprint.ofIndexEntry(key.length),
                        sign * Footprint.ofRecord(RecordKeys.typeOf(key), valueBytes));
            }
        }
    }

    private final GroupMemory memory;
    private final int journal;
    private final long baseOffset;
    private final Map<String, Entry> groups = new HashMap<>();
    private final Set<String> emptied = new HashSet<>();
    /** Each counts as one unloaded group. */
    private final Map<String, GroupUsage> tenantsLeftOut = new HashMap<>();

    private long bytesLeftOut;
    private long liveBytes;
    private boolean serving;

    public ShardIndex(GroupMemory memory, int journal, long baseOffset) {
        this.memory = memory;
        this.journal = journal;
        this.baseOffset = baseOffset;
    }

    /** For memory that can outlive the group. Negative to give it back. */
    public void charge(String groupId, long bytes) {
        memory.charge(groupId, journal, bytes);
    }

    /** While the log is read. It gives up on the largest tenants, and on the shard only if small ones don't fit. */
    void makeRoom() {
        while (memory.roomToIndex(true) < 0) {
            Map<String, Long> bytesByTenant = new HashMap<>();
            groups.forEach((id, group) -> bytesByTenant.merge(Topic.tenantOf(id), group.usage.indexBytes(), Long::sum));
            var largest = bytesByTenant.entrySet().stream().max(Map.Entry.comparingByValue());
            if (largest.isEmpty() || memory.isSmall(largest.get().getValue())) {
                break;
            }
            leaveOut(largest.get().getKey());
            bytesLeftOut += largest.get().getValue();
        }
        if (memory.roomToIndex(false) < 0) {
            throw new StepFailedException("this node has no memory left to index it");
        }
    }

    private void leaveOut(String tenant) {
        for (String groupId : groupIds(false)) {
            if (Topic.tenantOf(groupId).equals(tenant)) {
                Objects.requireNonNull(groups.remove(groupId)).usage.release();
            }
        }
        tenantsLeftOut.put(tenant, new GroupUsage(memory, journal, tenant + "."));
    }

    /** Nothing is known of their groups in this shard, not even which there are. */
    public Set<String> tenantsLeftOut() {
        return tenantsLeftOut.keySet();
    }

    void put(byte[] key, long offset, int valueBytes) {
        String groupId = RecordKeys.groupOf(key);
        if (!tenantsLeftOut.isEmpty() && tenantsLeftOut.containsKey(Topic.tenantOf(groupId))) {
            return;
        }
        Entry group = groups.computeIfAbsent(groupId, Entry::new);
        byte[] own = RecordKeys.withoutGroup(key);
        long place = (offset - baseOffset) << SIZE_BITS | valueBytes;
        long before = group.places.put(own, place);
        if (before == ABSENT || (int) ((before ^ place) & ((1 << SIZE_BITS) - 1)) != 0) {
            group.count(own, before, -1);
            group.count(own, place, 1);
        }
    }

    /** For a tombstone, and for a record that nobody will want again. */
    void remove(byte[] key) {
        String groupId = RecordKeys.groupOf(key);
        Entry group = groups.get(groupId);
        if (group == null) {
            return;
        }
        if (RecordKeys.typeOf(key) == RecordKeys.WHOLE_GROUP) {
            group.places.forEach((own, place) -> group.count(own, place, -1));
            group.places.clear();
        } else {
            byte[] own = RecordKeys.withoutGroup(key);
            group.count(own, group.places.removeLong(own), -1);
        }
        if (group.places.isEmpty() && group.usage.isLoaded()) {
            emptied.add(groupId);
        } else if (!serving) {
            closeIfEmpty(groupId);
        }
    }

    /** Whether the key is of a share group and its group's other records aren't, or the reverse. */
    boolean hasOtherKindOfGroup(byte[] key) {
        return groups.get(RecordKeys.groupOf(key)) instanceof Entry group
                && !group.places.isEmpty()
                && RecordKeys.isOfShareGroup(group.places.keySet().iterator().next()) != RecordKeys.isOfShareGroup(key);
    }

    boolean isLive(byte[] key, long offset) {
        Entry group = groups.get(RecordKeys.groupOf(key));
        long place = group == null ? ABSENT : group.places.getLong(RecordKeys.withoutGroup(key));
        return place != ABSENT && offsetOf(place) == offset;
    }

    /** In order. */
    long[] liveOffsets(boolean ofLoadedGroupsOnly) {
        return groups.values().stream()
                .filter(group -> !ofLoadedGroupsOnly || group.usage.isLoaded())
                .flatMapToLong(group -> group.places.values().longStream())
                .map(this::offsetOf)
                .sorted()
                .toArray();
    }

    private long offsetOf(long place) {
        return baseOffset + (place >>> SIZE_BITS);
    }

    long liveBytes() {
        return liveBytes;
    }

    /** Once the whole log has been read. It marks as loaded the groups that there is room for, the smallest first. */
    public void chooseGroupsToLoad(Set<String> never) {
        serving = true;
        groups.entrySet().stream()
                .filter(group -> !never.contains(group.getKey()))
                .map(group -> group.getValue().usage)
                .sorted(Comparator.comparingLong(GroupUsage::bytes))
                .toList()
                .forEach(usage -> {
                    if (usage.hasRoomToLoad()) {
                        usage.markLoaded();
                    }
                });
    }

    public @Nullable GroupUsage find(String groupId) {
        Entry group = groups.get(groupId);
        return group == null ? null : group.usage;
    }

    /** The library can hold a group that has no records. */
    public GroupUsage open(String groupId) {
        return groups.computeIfAbsent(groupId, Entry::new).usage;
    }

    private boolean hasRecords(String groupId) {
        Entry group = groups.get(groupId);
        return group != null && !group.places.isEmpty();
    }

    public void closeIfEmpty(String groupId) {
        if (!hasRecords(groupId) && groups.remove(groupId) instanceof Entry group) {
            group.usage.release();
        }
    }

    /** Once its deletion has committed. Until then it is still deferred, so nobody is told that it has no offsets. */
    public void forgetUnloaded(String groupId) {
        if (find(groupId) instanceof GroupUsage usage && !usage.isLoaded()) {
            closeIfEmpty(groupId);
        }
    }

    /** For a deleted tenant, whose records no loading will want. */
    void forgetUnloadedOf(String tenant) {
        for (String groupId : groupIds(false)) {
            if (Topic.tenantOf(groupId).equals(tenant)) {
                remove(RecordKeys.ofWholeGroup(groupId));
                closeIfEmpty(groupId);
            }
        }
        if (tenantsLeftOut.remove(tenant) instanceof GroupUsage usage) {
            usage.release();
        }
    }

    /** Whether loading the shard again would bring a deferred group back. */
    public boolean hasRoomForDeferred(Set<String> never) {
        if (!tenantsLeftOut.isEmpty() && memory.roomToIndex(true) > bytesLeftOut) {
            return true;
        }
        return groups.entrySet().stream()
                .anyMatch(group -> !group.getValue().usage.isLoaded()
                        && !group.getValue().places.isEmpty()
                        && !never.contains(group.getKey())
                        && group.getValue().usage.hasRoomToLoad());
    }

    /** The loaded groups that have lost their last record since the previous call. */
    public List<String> takeEmptied() {
        List<String> taken = List.copyOf(emptied);
        emptied.clear();
        return taken;
    }

    public List<String> groupIds(boolean loaded) {
        return groups.entrySet().stream()
                .filter(group -> group.getValue().usage.isLoaded() == loaded)
                .map(Map.Entry::getKey)
                .toList();
    }

    public void release() {
        groups.values().forEach(group -> group.usage.release());
        groups.clear();
        tenantsLeftOut.values().forEach(GroupUsage::release);
        tenantsLeftOut.clear();
    }
}
