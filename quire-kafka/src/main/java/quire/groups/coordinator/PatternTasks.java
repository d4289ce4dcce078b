package quire.groups.coordinator;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.apache.kafka.coordinator.group.modern.consumer.ResolvedRegularExpression;
import org.jspecify.annotations.Nullable;
import quire.groups.scheduling.PatternMatcher;
import quire.kafka.Caller;
import quire.kafka.names.Namespace;
import quire.kafka.names.PatternVariants;
import quire.model.WatchedFuture;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;

/** A shard's background tasks. All that the library has is matching a group's patterns, which it starts at a heartbeat. */
final class PatternTasks implements CoordinatorExecutor<CoordinatorRecord> {
    private final HostedShard shard;
    private final PatternMatcher matcher;
    private final Catalog catalog;
    private final Set<String> scheduled = new HashSet<>();

    private final Set<String> wanted = ConcurrentHashMap.newKeySet();

    private final Map<String, PatternSubscribers> subscribersByGroup = new HashMap<>();

    private record View(Caller caller, Namespace style) {}

    PatternTasks(HostedShard shard, PatternMatcher matcher, Catalog catalog) {
        this.shard = shard;
        this.matcher = matcher;
        this.catalog = catalog;
    }

    /** Puts in the request the pattern that is to be stored, if that differs. */
    void choosePattern(ConsumerGroupHeartbeatRequestData request, Caller caller) {
        if (request.memberEpoch() >= 0
                && shard.group(request.groupId()) instanceof ConsumerGroup group
                && patternOf(request, group) instanceof String pattern) {
            String chosen = subscribersOf(group).choose(pattern, caller, group);
            if (request.subscribedTopicRegex() != null || !chosen.equals(pattern)) {
                request.setSubscribedTopicRegex(chosen);
            }
        }
    }

    void noteHeartbeat(ConsumerGroupHeartbeatRequestData request, Caller caller) {
        if (request.memberEpoch() >= 0
                && shard.group(request.groupId()) instanceof ConsumerGroup group
                && patternOf(request, group) instanceof String pattern) {
            subscribersOf(group).note(pattern, caller, group);
        }
    }

    /** A member that repeats its pattern keeps its variant. Null if it has none. */
    private static @Nullable String patternOf(ConsumerGroupHeartbeatRequestData request, ConsumerGroup group) {
        String asked = request.subscribedTopicRegex();
        String pattern = group.members().get(request.memberId()) instanceof ConsumerGroupMember member
                        && member.subscribedTopicRegex() instanceof String stored
                        && (asked == null || asked.equals(PatternVariants.original(stored)))
                ? stored
                : asked;
        return pattern == null || pattern.isEmpty() ? null : pattern;
    }

    private PatternSubscribers subscribersOf(ConsumerGroup group) {
        return subscribersByGroup.computeIfAbsent(group.groupId(), _ -> new PatternSubscribers());
    }

    @Override
    public <R> boolean schedule(String key, TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
        GroupTurn turn = Objects.requireNonNull(shard.turn());
        String groupId = turn.groupId();
        ConsumerGroup group = shard.group(groupId) instanceof ConsumerGroup existing ? existing : null;
        Map<String, Caller> subscribers =
                group == null ? Map.of() : subscribersOf(group).byPattern();
        // After a failover it waits to hear from each pattern's member. The library asks again at a later heartbeat.
        boolean knowsAll = group == null
                || subscribers
                        .keySet()
                        .containsAll(group.resolvedRegularExpressions().keySet());
        if (!knowsAll || !scheduled.add(key)) {
            return false;
        }
        Caller caller = turn.caller();
        wanted.add(groupId);

        match(task, groupId, caller, caller.namespace())
                .thenCompose(matches -> matchAsOthersSee(matches, task, groupId, caller, subscribers))
                .<R>thenApply(PatternTasks::asResult)
                .whenComplete((result, failure) -> shard.write(
                        groupId,
                        () -> isStillWanted(key, groupId) && hasRoomFor(groupId, result)
                                ? operation.onComplete(result, failure)
                                : new CoordinatorResult<>(List.of()),
                        () -> {}));
        return true;
    }

    /** The library matches all of a group's patterns against the names that it is offered. The matches have full names. */
    private CompletableFuture<Map<String, ResolvedRegularExpression>> match(
            TaskRunnable<?> task, String groupId, Caller caller, Namespace style) {
        return matcher.match(
                Topic.tenantOf(groupId),
                () -> namesSeenBy(caller, style),
                () -> shard.isActive() && wanted.contains(groupId),
                () -> withFullNames((Map<?, ?>) task.run(), style));
    }

    /** A group can have patterns of several logins and, while a tenant moves its clients over, of both styles of names. */
    private CompletableFuture<Map<String, ResolvedRegularExpression>> matchAsOthersSee(
            Map<String, ResolvedRegularExpression> matches,
            TaskRunnable<?> task,
            String groupId,
            Caller caller,
            Map<String, Caller> subscribers) {
        Map<View, List<String>> others = matches.keySet().stream().collect(Collectors.groupingBy(pattern -> {
            Caller own = subscribers.getOrDefault(pattern, caller);
            return new View(
                    own.principal().equals(caller.principal()) ? caller : own, Namespace.ofPattern(pattern, groupId));
        }));
        others.remove(new View(caller, caller.namespace()));
        var all = WatchedFuture.completedFuture(matches);
        for (var other : others.entrySet()) {
            all = all.thenCompose(_ -> match(task, groupId, other.getKey().caller, other.getKey().style))
                    .thenApply(again -> {
                        other.getValue().forEach(pattern -> matches.put(pattern, again.get(pattern)));
                        return matches;
                    });
        }
        return all;
    }

    private static Map<String, ResolvedRegularExpression> withFullNames(Map<?, ?> matches, Namespace style) {
        Map<String, ResolvedRegularExpression> full = new HashMap<>();
        matches.forEach((pattern, value) -> {
            var found = (ResolvedRegularExpression) value;
            Set<String> topics = found.topics().stream().map(style::toFull).collect(Collectors.toSet());
            full.put((String) pattern, new ResolvedRegularExpression(topics, found.version(), found.timestamp()));
        });
        return full;
    }

    @SuppressWarnings("unchecked") // The library has no other kind of task.
    private static <R> R asResult(Map<String, ResolvedRegularExpression> matches) {
        return (R) matches;
    }

    /** Stops matching for a group that has lost its members. */
    void abandon(String groupId) {
        subscribersByGroup.remove(groupId);

        wanted.remove(groupId);
    }

    private boolean isStillWanted(String key, String groupId) {
        boolean wasScheduled = scheduled.remove(key);
        return wanted.remove(groupId) && wasScheduled;
    }

    /** If not, the group keeps the topics that it has, and the library tries again at a later heartbeat. */
    private boolean hasRoomFor(String groupId, Object result) {
        return !(result instanceof Map<?, ?> matches)
                || shard.admission(groupId).hasRoomFor(matches);
    }

    private Collection<String> namesSeenBy(Caller caller, Namespace style) {
        String tenant = caller.tenant();
        Collection<Topic> topics = tenant == null ? catalog.topics() : catalog.topicsOf(tenant);
        return topics.stream()
                .map(Topic::name)
                .filter(name -> caller.mayOnTopic(AclOperation.DESCRIBE, name))
                .filter(style::contains)
                .map(style::toShort)
                .toList();
    }

    @Override
    public boolean isScheduled(String key) {
        return scheduled.contains(key);
    }

    @Override
    public void cancel(String key) {
        scheduled.remove(key);
    }
}
