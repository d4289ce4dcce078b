package quire.broker.status;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import quire.broker.BrokerStatus.PartitionLoad;
import quire.broker.BusiestTenants;
import quire.model.PieceIds;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;

/** Picks the few busiest of the pieces that balancing watches, for one status. */
public final class BusiestPartitions {
    private record Candidate(long pieceId, long costPerSecond) {}

    private static final Comparator<Candidate> BY_COST =
            Comparator.comparingLong(Candidate::costPerSecond).thenComparingLong(Candidate::pieceId);

    private final PriorityQueue<Candidate> largest = new PriorityQueue<>(BY_COST);

    public void offer(long pieceId, long costPerSecond) {
        if (costPerSecond > (largest.size() < BusiestTenants.KEPT ? 0 : largest.element().costPerSecond)) {
            largest.add(new Candidate(pieceId, costPerSecond));
            if (largest.size() > BusiestTenants.KEPT) {
                largest.remove();
            }
        }
    }

    /** The busiest first. */
    public List<PartitionLoad> namedBy(Catalog catalog) {
        return largest.stream()
                .sorted(BY_COST.reversed())
                .<PartitionLoad>mapMulti((piece, named) -> {
                    if (catalog.topicOfPartition(PieceIds.partitionOf(piece.pieceId)) instanceof Topic topic) {
                        named.accept(
                                new PartitionLoad(topic.name(), topic.indexOf(piece.pieceId), piece.costPerSecond));
                    }
                })
                .toList();
    }
}
