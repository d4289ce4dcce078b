package quire.feature.tiering.bucket;

import static quire.model.WatchedFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import quire.spi.NodeContext;

/**
 * Lets a deletion go ahead only once this node's metadata is shown to be current, and holds no deletions: what looks dead after an accepted
 * loss may be the only copy of what was lost. Any thread may use it.
 *
 * @param isInCharge is asked on the engine thread whether the caller still has its role
 */
public record DeletionGuard(NodeContext node, Supplier<CompletableFuture<Boolean>> isInCharge) {
    /** The step begins on the engine thread, or not at all. */
    public CompletableFuture<Void> ifAllowed(Supplier<CompletableFuture<Void>> step) {
        return completedFuture(node)
                .thenComposeAsync(
                        _ -> node.barrier().sync().thenCombine(isInCharge.get(), Boolean::logicalAnd), node.engine())
                .thenComposeAsync(
                        isCurrent ->
                                isCurrent && !node.cluster().acceptedLosses().holdsDeletions()
                                        ? step.get()
                                        : completedFuture(null),
                        node.engine());
    }

    /** With nothing to delete it asks no controller, so that an idle cluster stays silent. */
    public <T> CompletableFuture<Void> delete(List<T> doomed, Function<List<T>, CompletableFuture<Void>> deletion) {
        return doomed.isEmpty() ? completedFuture(null) : ifAllowed(() -> deletion.apply(doomed));
    }
}
