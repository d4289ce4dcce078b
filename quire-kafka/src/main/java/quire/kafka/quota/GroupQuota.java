package quire.kafka.quota;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.kafka.ApiHandler;
import quire.kafka.RequestContext;
import quire.model.Quota;
import quire.model.Topic;

/**
 * Limits the groups that a tenant has on this node. A request for a group that is known to be here passes at once. For
 * any other, the coordinator is asked which groups it has, since they come with a failover and go by expiry.
 */
public final class GroupQuota {
    /** A tenant that keeps naming new groups must not keep the coordinator listing. */
    private static final long LISTING_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** One stalled journal must not keep groups in other journals waiting. */
    private static final long LISTING_PATIENCE_MILLIS = 500;

    private final Accounts accounts;
    private final GroupRolls rolls = new GroupRolls(System::nanoTime);

    /** Requests queue behind one of their tenant's that waits, or a connection's commits could overtake each other. */
    private final Map<String, CompletableFuture<?>> lastWaiting = new ConcurrentHashMap<>();

    private final ApiHandler listGroups;
    private CompletableFuture<Map<String, Set<String>>> listing = completedFuture(Map.of());
    private long listedNanos = System.nanoTime() - LISTING_NANOS;

    private GroupQuota(Accounts accounts, ApiHandler listGroups) {
        this.accounts = accounts;
        this.listGroups = listGroups;
    }

    /** Puts the quota before those of the handlers that can make a group. */
    public static List<ApiHandler> limit(List<ApiHandler> handlers, Accounts accounts) {
        return handlers.stream()
                .filter(handler -> handler.key() == ApiKeys.LIST_GROUPS)
                .findFirst()
                .map(list -> handlers.stream()
                        .map(new GroupQuota(accounts, list)::limit)
                        .toList())
                .orElse(handlers);
    }

    private ApiHandler limit(ApiHandler handler) {
        return handler.withAction((context, request) -> {
            String group = accounts.areKept() ? groupMadeBy(request) : null;
            if (group == null || accounts.limit(Topic.tenantOf(group), Quota.GROUPS) == Quota.UNLIMITED) {
                return handler.action().apply(context, request);
            }
            return admit(group, context, () -> handler.action().apply(context, request));
        });
    }

    private CompletableFuture<? extends ApiMessage> admit(
            String group, RequestContext context, Supplier<CompletableFuture<? extends ApiMessage>> serve) {
        String tenant = Topic.tenantOf(group);
        if (!lastWaiting.containsKey(tenant) && rolls.has(tenant, group)) {
            return serve.get();
        }
        CompletableFuture<Optional<Set<String>>> listed = list(context)
                .handle((all, failure) ->
                        failure == null ? Optional.of(all.getOrDefault(tenant, Set.of())) : Optional.empty());
        listed.completeOnTimeout(Optional.empty(), LISTING_PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        CompletableFuture<Void> turn = new CompletableFuture<>();
        CompletableFuture<?> before =
                Objects.requireNonNullElse(lastWaiting.put(tenant, turn), completedFuture(tenant));
        CompletableFuture<CompletableFuture<? extends ApiMessage>> started = before.thenCombineAsync(
                listed,
                (_, present) -> {
                    enrol(tenant, group, present);
                    return serve.get();
                },
                context.executor());
        return started.whenComplete((_, _) -> {
                    lastWaiting.remove(tenant, turn);
                    turn.complete(null);
                })
                .thenCompose(reply -> reply.thenApply(ApiMessage.class::cast));
    }

    private void enrol(String tenant, String group, Optional<Set<String>> present) {
        present.ifPresent(groups -> rolls.correct(tenant, groups));
        long limit = accounts.limit(tenant, Quota.GROUPS);
        if (!rolls.tryEnrol(tenant, group, limit)) {
            throw present.isEmpty()
                    ? Errors.COORDINATOR_LOAD_IN_PROGRESS.exception()
                    : Errors.GROUP_AUTHORIZATION_FAILED.exception(
                            "Tenant %s may have at most %d groups on a node.".formatted(tenant, limit));
        }
    }

    private static @Nullable String groupMadeBy(ApiMessage request) {
        return switch (request) {
            case JoinGroupRequestData join -> join.groupId();
            case ConsumerGroupHeartbeatRequestData heartbeat -> heartbeat.groupId();
            case OffsetCommitRequestData commit -> commit.groupId();
            default -> null;
        };
    }

    /** By tenant. Fails while a shard is changing hands. */
    private synchronized CompletableFuture<Map<String, Set<String>>> list(RequestContext context) {
        if (listing.isDone() && System.nanoTime() - listedNanos >= LISTING_NANOS) {
            listedNanos = System.nanoTime();
            listing = listGroups
                    .action()
                    .apply(context, new ListGroupsRequestData())
                    .thenApplyAsync(response -> takeStock((ListGroupsResponseData) response), context.background());
        }
        return listing;
    }

    /** Every new roll leads to a listing, so this is often enough to drop the old ones. */
    private Map<String, Set<String>> takeStock(ListGroupsResponseData response) {
        Errors.forCode(response.errorCode()).maybeThrow();
        Map<String, Set<String>> byTenant = response.groups().stream()
                .map(ListGroupsResponseData.ListedGroup::groupId)
                .collect(Collectors.groupingBy(Topic::tenantOf, Collectors.toSet()));
        rolls.keepOnly(byTenant.keySet());
        return byTenant;
    }
}
