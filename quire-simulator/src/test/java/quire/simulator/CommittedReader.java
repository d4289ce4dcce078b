package quire.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;

/** A {@code read_committed} consumer of one partition, together with the front end's part in its fetches. */
final class CommittedReader {
    final SimulatedPartition partition;

    private final List<String> shown = new ArrayList<>();
    private long offset;

    CommittedReader(SimulatedPartition partition, long offset) {
        this.partition = partition;
        this.offset = offset;
    }

    /** Runs the cluster until it has reached the stable offset, and returns the texts that it was shown. */
    List<String> readAll(int maxBytes) {
        SimulatedCluster cluster = partition.cluster;
        long deadline = 0;
        for (long reached = -1; !partition.isServed() || !isAtStableOffset(partition.via(partition.leader())); ) {
            if (offset > reached) {
                reached = offset;
                deadline = cluster.world.now() + 60 * World.SECOND;
            } else if (cluster.world.now() > deadline) {
                throw cluster.world.violation(
                        "a read_committed consumer is stuck at offset %d of %s", offset, partition);
            } else {
                cluster.world.runFor(100 * World.MILLI);
            }
            if (partition.isServed()) {
                cluster.await(fetchFrom(partition.leader(), maxBytes));
            }
        }
        return shown;
    }

    private boolean isAtStableOffset(LeaderQueries leader) {
        return Math.max(offset, leader.startOffset()) >= leader.stableOffset();
    }

    /** The node must claim to lead. If the fetch fails, the consumer stays where it is. */
    CompletableFuture<?> fetchFrom(SimulatedNode node, int maxBytes) {
        return fetch(partition.via(node), maxBytes);
    }

    /** Gives all that it has been shown so far. */
    CompletableFuture<List<String>> fetch(LeaderQueries leader, int maxBytes) {
        if (isAtStableOffset(leader)) {
            return CompletableFuture.completedFuture(shown);
        }
        long from = Math.max(offset, leader.startOffset());
        long stable = leader.stableOffset();
        return leader.readBatches(from, maxBytes)
                .thenCompose(read -> {
                    List<BatchBytes> batches = read.stream()
                            .map(BatchBytes::new)
                            .filter(batch -> batch.baseOffset() < stable)
                            .toList();
                    var search = leader.led()
                            .findAborts(partition.topic(), leader.route(), batches, from, Aborts.Patience.BRIEF);
                    partition.cluster.world.reachIf(!search.isDone(), Situation.ABORTS_FOUND_BY_THEIR_MARKERS);
                    return search.thenAccept(
                            aborts -> batches.forEach(batch -> take(leader.node(), batch, !aborts.cover(batch))));
                })
                .handle((_, _) -> shown);
    }

    private void take(SimulatedNode node, BatchBytes batch, boolean isShown) {
        if (!batch.isMarker() && !SimulatedFormat.isCleaned(batch.array())) {
            partition.history.transactions.checkVerdict(node, batch, isShown);
        }
        if (isShown && !batch.isMarker()) {
            SimulatedFormat.recordsIn(batch.array()).forEach(record -> shown.add(record.text()));
        }
        offset = Math.max(offset, batch.endOffset());
    }
}
