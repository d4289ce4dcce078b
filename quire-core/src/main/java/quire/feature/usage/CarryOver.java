package quire.feature.usage;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import quire.feature.usage.UsageEntry.Carried;
import quire.feature.usage.UsageMessage.CarriedSaved;
import quire.feature.usage.UsageMessage.SaveCarried;
import quire.model.WatchedFuture;
import quire.model.metadata.Tenants;
import quire.spi.NodeContext;

/** Sends the totals that an earlier release left on this node's disk to the journal that merges all nodes' copies. */
final class CarryOver {
    /** The only one that every cluster has, and that every node would choose whenever it came back. */
    private static final int JOURNAL = 0;

    final CompletableFuture<Void> done = new WatchedFuture<>();

    private final NodeContext node;
    private final LeaderCalls leaders;
    private final Queue<Carried> left;
    private boolean isStarted;

    CarryOver(NodeContext node, LeaderCalls leaders, List<Carried> copies) {
        this.node = node;
        this.leaders = leaders;
        this.left = new ArrayDeque<>(copies);
    }

    void tick() {
        if (!isStarted && node.hearsController()) {
            isStarted = true;
            var _ = node.barrier().sync().thenAccept(isCurrent -> {
                isStarted = isCurrent;
                if (isCurrent) {
                    sortOut(node.cluster().catalog().tenants());
                    sendNext();
                }
            });
        }
    }

    /** That release kept one total for each name. One that it no longer showed would hide the present tenant's. */
    private void sortOut(Tenants tenants) {
        for (int copies = left.size(); copies > 0; copies--) {
            Carried copy = left.remove();
            List<Charge> wanted = copy.totals().stream()
                    .filter(total -> !tenants.isSuperseded(
                            total.payer().tenant(), total.payer().tenantId()))
                    .toList();
            if (wanted.isEmpty() && !copy.foldedRuns().isEmpty()) {
                left.add(copy.withTotals(wanted));
            }
            wanted.stream()
                    .gather(Gatherers.windowFixed(Charge.MOST_IN_ONE_ENTRY))
                    .forEach(some -> left.add(copy.withTotals(some)));
        }
    }

    private void sendNext() {
        if (left.poll() instanceof Carried next) {
            var _ = leaders.ask(JOURNAL, id -> new SaveCarried(JOURNAL, id, next), CarriedSaved.class)
                    .thenRun(this::sendNext);
        } else {
            done.complete(null);
        }
    }
}
