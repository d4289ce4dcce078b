package quire.groups.coordinator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.api.assignor.GroupAssignment;
import org.apache.kafka.coordinator.group.api.assignor.GroupSpec;
import org.apache.kafka.coordinator.group.api.assignor.MemberSubscription;
import org.apache.kafka.coordinator.group.api.assignor.SubscribedTopicDescriber;
import org.apache.kafka.coordinator.group.assignor.UniformAssignor;
import org.apache.kafka.coordinator.group.modern.Assignment;
import org.apache.kafka.coordinator.group.modern.GroupSpecImpl;
import org.apache.kafka.coordinator.group.modern.MemberSubscriptionAndAssignmentImpl;

/**
 * The library's assignor starts from the last assignment, and fails if that names a partition that doesn't exist, or names one twice.
 * A classic group's leader may have written it, perhaps for an earlier topic of the same name. So those are taken out first.
 */
public final class CheckedUniformAssignor extends UniformAssignor {
    @Override
    public GroupAssignment assign(GroupSpec group, SubscribedTopicDescriber topics) {
        Map<String, MemberSubscriptionAndAssignmentImpl> members = new LinkedHashMap<>();
        Map<Uuid, Map<Integer, String>> owners = new HashMap<>();
        for (String id : group.memberIds()) {
            Map<Uuid, Set<Integer>> kept = new HashMap<>();
            group.memberAssignment(id).partitions().forEach((topic, partitions) -> {
                int count = topics.numPartitions(topic);
                Map<Integer, String> taken = owners.computeIfAbsent(topic, _ -> new HashMap<>());
                for (int partition : partitions) {
                    if (partition >= 0 && partition < count && taken.putIfAbsent(partition, id) == null) {
                        kept.computeIfAbsent(topic, _ -> new HashSet<>()).add(partition);
                    }
                }
            });
            MemberSubscription member = group.memberSubscription(id);
            members.put(
                    id,
                    new MemberSubscriptionAndAssignmentImpl(
                            member.rackId(), member.instanceId(), member.subscribedTopicIds(), new Assignment(kept)));
        }
        return super.assign(new GroupSpecImpl(members, group.subscriptionType(), owners), topics);
    }
}
