package quire.groups.coordinator;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ResolvedRegularExpression;
import quire.kafka.Caller;
import quire.kafka.names.PatternVariants;

/**
 * With whose rights each of a group's patterns is matched. Members with the same pattern share one result, so one with other rights
 * is given a {@linkplain PatternVariants variant} of it. This learns from heartbeats, and anew after a failover.
 */
final class PatternSubscribers {
    /** Beyond half of the patterns that a group may have, a tenant's logins share theirs, as in Kafka. */
    private static final int CROWDED_PATTERNS = 8;

    private final Map<String, Caller> byPattern = new HashMap<>(2);

    /** What is to be stored for the caller's member. */
    String choose(String pattern, Caller caller, ConsumerGroup group) {
        String chosen = pattern;
        while (isAnothers(chosen, caller, group)) {
            chosen = PatternVariants.of(chosen, caller.principal().getName());
        }
        return chosen;
    }

    private boolean isAnothers(String pattern, Caller caller, ConsumerGroup group) {
        if (group.numSubscribedMembers(pattern) == 0) {
            return false;
        }
        if (!(byPattern.get(pattern) instanceof Caller holder)) {
            return !group.resolvedRegularExpression(pattern).orElse(ResolvedRegularExpression.EMPTY).topics().stream()
                    .allMatch(topic -> caller.mayOnTopic(AclOperation.DESCRIBE, topic));
        }
        boolean seeAlike = holder.principal().equals(caller.principal())
                || caller.isUnrestricted()
                || (holder.mayDoAnything() && caller.mayDoAnything());
        return !Objects.equals(holder.tenant(), caller.tenant())
                || (!seeAlike && group.subscribedRegularExpressions().size() < CROWDED_PATTERNS);
    }

    void note(String pattern, Caller caller, ConsumerGroup group) {
        byPattern.keySet().retainAll(group.subscribedRegularExpressions().keySet());
        byPattern.put(pattern, caller);
    }

    Map<String, Caller> byPattern() {
        return Map.copyOf(byPattern);
    }
}
