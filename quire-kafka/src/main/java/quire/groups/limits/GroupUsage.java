package quire.groups.limits;

import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.apache.kafka.coordinator.group.modern.ModernGroup;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.Topic;

/** One group's part of {@link GroupMemory}. Until it is loaded, only its index takes memory. */
public final class GroupUsage {
    private final GroupMemory memory;
    private final String tenant;
    private final int journal;
    private boolean loaded;
    private long indexBytes;
    private long stateBytes;
    private int members;
    private long memberBytes;

    /** It begins unloaded. */
    public GroupUsage(GroupMemory memory, int journal, String groupId) {
        this.journal = journal;
        this.memory = memory;
        this.tenant = Topic.tenantOf(groupId);
        this.indexBytes = Footprint.ofIndexedGroup(groupId);
        this.stateBytes = Footprint.ofGroup(groupId);
        memory.add(tenant, journal, 1, 0, 0);
        memory.addUnloaded(1, indexBytes);
    }

    public boolean isLoaded() {
        return loaded;
    }

    /** What it takes, or would take if it were loaded. */
    public long bytes() {
        return indexBytes + stateBytes + memberBytes;
    }

    public long indexBytes() {
        return indexBytes;
    }

    public boolean hasRoomToLoad() {
        return memory.hasRoomToLoad(tenant, bytes());
    }

    public void markLoaded() {
        loaded = true;
        memory.addUnloaded(-1, -indexBytes);
        memory.add(tenant, journal, 0, 0, bytes());
    }

    /** Negative for records that go. */
    public void addRecords(long moreIndexBytes, long moreStateBytes) {
        indexBytes += moreIndexBytes;
        stateBytes += moreStateBytes;
        if (!loaded) {
            memory.addUnloaded(0, moreIndexBytes);
        } else if (moreIndexBytes + moreStateBytes != 0) {
            memory.add(tenant, journal, 0, 0, moreIndexBytes + moreStateBytes);
        }
    }

    /**
     * Takes account of what the library holds beyond the group's records. A classic group writes none while it forms.
     *
     * @param joined whether a member may have changed its protocols. If not, only a change in their number is looked at.
     */
    public void measure(@Nullable Group group, boolean joined) {
        int count = membersOf(group);
        long bytes = switch (group) {
            case ModernGroup<?> modern ->
                (long) Footprint.SUBSCRIBED_TOPIC
                        * modern.subscribedTopicNames().size();
            case ClassicGroup classic -> joined || count != members ? bytesOf(classic) : memberBytes;
            case null, default -> 0;
        };
        if (count != members || bytes != memberBytes) {
            memory.add(tenant, journal, 0, count - members, bytes - memberBytes);
            members = count;
            memberBytes = bytes;
        }
    }

    /** With those that have been given an id, and haven't come back with it yet. */
    static int membersOf(@Nullable Group group) {
        int pending = group instanceof ClassicGroup classic ? classic.numPendingJoinMembers() : 0;
        return group == null ? 0 : group.numMembers() + pending;
    }

    private static long bytesOf(ClassicGroup group) {
        // The library would keep the name of every protocol that any member has ever offered.
        group.supportedProtocols().values().removeIf(supporters -> supporters == 0);
        long bytes = 0;
        for (ClassicGroupMember member : group.allMembers()) {
            bytes += Footprint.ofClassicMember(member.supportedProtocols())
                    + 2L * (member.clientId().length() + member.protocolType().length());
        }
        return bytes;
    }

    public void release() {
        if (loaded) {
            memory.add(tenant, journal, -1, -members, -bytes());
        } else {
            memory.add(tenant, journal, -1, 0, 0);
            memory.addUnloaded(-1, -indexBytes);
        }
    }
}
