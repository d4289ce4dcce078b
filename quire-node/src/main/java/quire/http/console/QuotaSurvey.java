package quire.http.console;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quire.feature.quotas.Held;
import quire.feature.transactions.coordinator.TransactionDesk;
import quire.http.NodeView;
import quire.http.admin.NodeSurvey;
import quire.http.inventory.Inventory;
import quire.http.report.QuotaUse;
import quire.kafka.Caller;
import quire.kafka.quota.TenantActivity;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Quota;

/** Finds out what one tenant uses of each quota, from what the nodes count anyway. Calls block. */
public record QuotaSurvey(NodeView node, String tenant) {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    QuotaUse ofCluster() {
        Inventory inventory = Inventory.take(node, tenant, Caller.ANYONE);
        Collection<QuotaUse> parts = new NodeSurvey(node, PATIENCE.multipliedBy(3))
                .askAll(this::ofThisNode, other -> other.quotaUse(tenant))
                .values();
        SortedMap<String, Long> use = new TreeMap<>();
        for (Quota quota : Quota.values()) {
            parts.forEach(part -> use.merge(
                    quota.key(),
                    part.use().getOrDefault(quota.key(), 0L),
                    quota.isForCluster() ? Long::sum : Math::max));
        }
        use.put(
                Quota.PARTITIONS.key(),
                inventory.topics().stream()
                        .mapToLong(Inventory.TopicRow::partitions)
                        .sum());
        use.put(
                Quota.STORED_BYTES.key(),
                inventory.topics().stream().mapToLong(Inventory.TopicRow::bytes).sum());
        // It caps what topics ask for, and can't be used up.
        use.remove(Quota.RETENTION_MS.key());
        long running = node.broker().cluster().topology().nodes().values().stream()
                .filter(NodeInfo::isRunning)
                .count();
        return new QuotaUse(
                use,
                inventory.complete()
                        && parts.size() >= running
                        && parts.stream().allMatch(QuotaUse::complete));
    }

    public QuotaUse ofThisNode() {
        Optional<Long> written = await(node.writeRateOf(tenant).thenApply(Optional::of));
        Optional<Integer> ids =
                await(node.broker().service(TransactionDesk.class).list(tenant)).map(List::size);
        TenantActivity activity = node.accounts().activity;
        Held groups = node.groupsOf(tenant);
        return new QuotaUse(
                new TreeMap<>(Map.of(
                        Quota.BYTES_IN.key(), written.orElse(0L),
                        Quota.BYTES_OUT.key(), activity.readBytes.rateOf(tenant),
                        Quota.REQUESTS.key(), activity.requests.rateOf(tenant),
                        Quota.CONNECTIONS.key(), (long) node.accounts().connections(tenant),
                        Quota.GROUPS.key(), groups.groups(),
                        Quota.GROUP_MEMBERS.key(), groups.members(),
                        Quota.GROUP_BYTES.key(), groups.bytes(),
                        Quota.TRANSACTIONAL_IDS.key(), (long) ids.orElse(0))),
                written.isPresent() && ids.isPresent());
    }

    /** A copy, since other callers may be waiting for the same answer. */
    private static <T> Optional<T> await(CompletableFuture<Optional<T>> answer) {
        return answer.copy()
                .completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }
}
