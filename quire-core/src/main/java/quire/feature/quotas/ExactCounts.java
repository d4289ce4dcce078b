package quire.feature.quotas;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import quire.feature.quotas.QuotaMessage.CountHoldings;
import quire.feature.quotas.QuotaMessage.HoldingsCounted;
import quire.model.WatchedFuture;
import quire.spi.NodeContext;

/** Asks other nodes exactly what tenants hold there, so that a refusal can be made final. */
final class ExactCounts {
    private final NodeContext node;
    private final ConcurrentNavigableMap<String, CompletableFuture<Held>> toCount = new ConcurrentSkipListMap<>();

    ExactCounts(NodeContext node) {
        this.node = node;
    }

    /** See {@link GroupHoldings.Peers#count}. Any thread may call it. */
    CompletableFuture<Held> count(String tenant) {
        return toCount.computeIfAbsent(tenant, _ -> new WatchedFuture<>());
    }

    /** All the refusals of one tick share a question to each node that has announced something of their tenants. */
    void ask(Collection<Integer> others, BiPredicate<Integer, String> hasAnnounced) {
        if (toCount.isEmpty()) {
            return;
        }
        Map<String, CompletableFuture<Held>> waiting = new LinkedHashMap<>();
        for (String tenant : toCount.keySet().stream()
                .limit(HoldingsExchange.TENANTS_PER_STEP)
                .toList()) {
            waiting.put(tenant, toCount.remove(tenant));
        }
        Map<String, Held> sums = new HashMap<>();
        List<CompletableFuture<Void>> answers = new ArrayList<>();
        long version = node.cluster().version();
        for (int other : others) {
            List<String> tenants = waiting.keySet().stream()
                    .filter(tenant -> hasAnnounced.test(other, tenant))
                    .toList();
            if (!tenants.isEmpty()) {
                answers.add(node.calls()
                        .ask(
                                () -> other,
                                id -> new CountHoldings(id, version, tenants, List.of()),
                                HoldingsCounted.class,
                                HoldingsExchange.PATIENCE)
                        .thenAccept(reply -> reply.map(HoldingsCounted::rows)
                                .orElse(List.of())
                                .forEach(row -> sums.merge(row.tenant(), row.held(), Held::plus))));
            }
        }
        WatchedFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenRun(() -> waiting.forEach((tenant, sum) -> sum.complete(sums.getOrDefault(tenant, Held.NOTHING))));
    }
}
