package quire.groups.coordinator;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.jspecify.annotations.Nullable;

/**
 * Which members of a shard's groups have given up their partitions, and so their positions, since the last accepted loss. It
 * holds nothing until a loss is accepted. A member of which it knows nothing hasn't, so one that joined under another
 * coordinator may be asked to do so again. For the scheduler's thread.
 */
final class Rejoinings {
    private static final class Standing {
        long losses;

        @Nullable
        Recall recall;
    }

    private final Map<String, Map<String, Standing>> byGroup = new HashMap<>();

    /** @param losses stands for all that have been accepted so far */
    void noteFreshStart(String groupId, String memberId, long losses) {
        Standing standing = open(groupId, memberId);
        standing.losses = losses;
        standing.recall = null;
    }

    /** In the classic protocol. A member that keeps its partitions keeps its positions too. */
    void noteSync(Group group, String memberId, long losses) {
        if (!has(group, memberId)) {
            return;
        }
        if (!keepsPartitions(group, memberId)) {
            noteFreshStart(group.groupId(), memberId, losses);
        } else if (recallOf(group.groupId(), memberId) instanceof Recall recall) {
            recall.noteIgnored();
        }
    }

    boolean mayHaveOldPositions(Group group, String memberId, long losses) {
        return has(group, memberId) && open(group.groupId(), memberId).losses != losses;
    }

    /** Returns whether it is any use telling the member. */
    boolean recall(String groupId, String memberId) {
        Standing standing = open(groupId, memberId);
        if (standing.recall == null) {
            standing.recall = new Recall();
        }
        return standing.recall.tell();
    }

    boolean remind(String groupId, String memberId) {
        return recallOf(groupId, memberId) instanceof Recall recall && recall.tell();
    }

    /** The library doesn't say when a member goes. This keeps no more than the group has. */
    void forgetDeparted(String groupId, @Nullable Group group) {
        if (group == null || group.numMembers() == 0) {
            byGroup.remove(groupId);
        } else if (byGroup.get(groupId) instanceof Map<String, Standing> members
                && members.size() > group.numMembers()) {
            members.keySet().removeIf(memberId -> !has(group, memberId));
        }
    }

    private Standing open(String groupId, String memberId) {
        return byGroup.computeIfAbsent(groupId, _ -> new HashMap<>()).computeIfAbsent(memberId, _ -> new Standing());
    }

    private @Nullable Recall recallOf(String groupId, String memberId) {
        return byGroup.getOrDefault(groupId, Map.of()).get(memberId) instanceof Standing standing
                ? standing.recall
                : null;
    }

    private static boolean has(Group group, String memberId) {
        return (group instanceof ClassicGroup classic && classic.hasMember(memberId))
                || (group instanceof ConsumerGroup modern && modern.hasMember(memberId));
    }

    private static boolean keepsPartitions(Group group, String memberId) {
        try {
            return subscriptionsOf(group, memberId)
                    .map(metadata -> ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(metadata)))
                    .anyMatch(subscription -> !subscription.ownedPartitions().isEmpty());
        } catch (SchemaException _) {
            return false;
        }
    }

    private static Stream<byte[]> subscriptionsOf(Group group, String memberId) {
        return switch (group) {
            case ClassicGroup classic
            when classic.member(memberId).protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE) ->
                classic.member(memberId).supportedProtocols().stream().map(protocol -> protocol.metadata());
            case ConsumerGroup modern ->
                modern.getOrMaybeCreateMember(memberId, false).supportedClassicProtocols().stream()
                        .flatMap(protocols -> protocols.stream().map(protocol -> protocol.metadata()));
            default -> Stream.empty();
        };
    }
}
