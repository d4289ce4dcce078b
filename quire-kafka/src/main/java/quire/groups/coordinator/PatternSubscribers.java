package quire.groups.coordinator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.jspecify.annotations.Nullable;
import quire.kafka.Caller;

/**
 * With whose rights each of a group's patterns is matched. Members with the same pattern share one result, so an operator's rights
 * count only if all those members are known to be operators'. It learns this from heartbeats, and anew after a failover.
 */
final class PatternSubscribers {
    /** By pattern, who last sent a heartbeat with it. */
    private final Map<String, Caller> tenants = new HashMap<>(2);

    private final Map<String, Caller> operators = new HashMap<>(0);
    private final Set<String> operatorsMembers = new HashSet<>(0);

    void note(ConsumerGroup group, String memberId, String pattern, Caller caller) {
        Map<String, Caller> byPattern = caller.isUnrestricted() ? operators : tenants;
        byPattern.keySet().retainAll(group.subscribedRegularExpressions().keySet());
        byPattern.put(pattern, caller);
        if (!caller.isUnrestricted()) {
            operatorsMembers.remove(memberId);
        } else if (!operatorsMembers.contains(memberId)) {
            operatorsMembers.retainAll(group.members().keySet());
            operatorsMembers.add(memberId);
        }
    }

    /** By pattern. Null until it has heard from enough members. */
    @Nullable
    Map<String, Caller> in(ConsumerGroup group) {
        Map<String, Caller> chosen = new HashMap<>(tenants);
        chosen.putAll(operators);
        for (ConsumerGroupMember member : group.members().values()) {
            String pattern = member.subscribedTopicRegex();
            // Without authentication, all have the same rights.
            if (pattern == null
                    || pattern.isEmpty()
                    || operatorsMembers.contains(member.memberId())
                    || Caller.ANYONE.equals(chosen.get(pattern))) {
                continue;
            }
            if (!(tenants.get(pattern) instanceof Caller tenant)) {
                return null;
            }
            chosen.put(pattern, tenant);
        }
        chosen.keySet().retainAll(group.subscribedRegularExpressions().keySet());
        return chosen;
    }
}
