package quire.feature.compaction;

import static quire.feature.compaction.CleaningPass.require;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import quire.model.WatchedFuture;
import quire.model.entry.Aborts;
import quire.model.entry.CommittedBatch;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.partition.Partition;
import quire.spi.NodeContext;

/** Reads a partition for one {@link CleaningPass}, one read at a time, and says which of the batches were aborted. */
record PartitionWalker(
        NodeContext node, Topic topic, Route route, Partition open, long stableOffset, BooleanSupplier mayGoOn) {
    interface Step {
        CompletableFuture<?> take(List<CommittedBatch> batches, long from, Aborts aborts);
    }

    /** Takes a step for each read of the partition from an offset on. Completes on the engine thread. */
    CompletableFuture<Void> walk(long from, LongPredicate goesOnAt, int readBytes, Step step) {
        var done = new WatchedFuture<Void>();
        walkOn(from, goesOnAt, readBytes, step, done);
        return done;
    }

    private void walkOn(long cursor, LongPredicate goesOnAt, int readBytes, Step step, CompletableFuture<Void> done) {
        long from = nextMessageAt(cursor);
        if (!goesOnAt.test(from)) {
            done.complete(null);
            return;
        }
        node.partitions()
                .readStored(topic, route, from, readBytes)
                .handleAsync(
                        (batches, failure) -> {
                            require(failure == null, "a read has failed");
                            require(mayGoOn.getAsBoolean(), "its leader or its policy is changing");
                            return batches;
                        },
                        node.engine())
                .thenCompose(batches -> {
                    if (batches.isEmpty() || batches.getFirst().bytes().baseOffset() > from) {
                        require(nextMessageAt(from) > from, "a read has left messages out");
                        return WatchedFuture.completedFuture(from);
                    }
                    return abortsAmong(batches, from)
                            .thenCompose(aborts -> step.take(batches, from, aborts))
                            .thenApply(_ -> batches.getLast().endOffset());
                })
                .whenCompleteAsync(
                        (next, failure) -> {
                            if (failure == null) {
                                walkOn(next, goesOnAt, readBytes, step, done);
                            } else {
                                done.completeExceptionally(failure);
                            }
                        },
                        node.engine());
    }

    private CompletableFuture<Aborts> abortsAmong(List<CommittedBatch> batches, long from) {
        return node.partitions()
                .findAborts(
                        topic,
                        route,
                        batches.stream()
                                .map(CommittedBatch::bytes)
                                .filter(batch -> batch.baseOffset() < stableOffset)
                                .toList(),
                        from)
                .handle((aborts, failure) -> {
                    require(failure == null, "its aborted transactions aren't known just now");
                    return aborts;
                });
    }

    /** Retention and DeleteRecords go on meanwhile. */
    private long nextMessageAt(long offset) {
        return open.piece().gaps().skip(Math.max(offset, open.firstMessageOffset()));
    }
}
