package quire.kafka.api.query;

import static quire.model.WatchedFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import quire.kafka.api.query.ListOffsetsApi.Listed;
import quire.kafka.cluster.Location;

/**
 * Finds the first of a partition's retained messages that has their largest timestamp. The journal knows the largest that there
 * ever was, so one search by time is usually enough. If that message has been deleted, the range of times is halved until one is left.
 */
record LargestTimestampSearch(Location.Here partition, PartitionLookups lookups) {
    private static final long NONE = ListOffsetsResponse.UNKNOWN_TIMESTAMP;

    /** What each look into the index counts as having read. There are at most 63. */
    private static final int PROBE_BYTES = 4096;

    CompletableFuture<Listed> run() {
        long ceiling = partition.journal().timestampCeiling(partition.pieceId());
        if (ceiling <= NONE || partition.startOffset() >= partition.nextOffset()) {
            return completedFuture(Listed.NOTHING);
        }
        return firstAtOrAfter(ceiling)
                .thenCompose(
                        found -> found.equals(Listed.NOTHING) ? narrow(NONE, ceiling - 1) : completedFuture(found));
    }

    /**
     * @param reached a retained message has been seen with this timestamp
     * @param ceiling none has a later one, unless it has been written meanwhile
     */
    private CompletableFuture<Listed> narrow(long reached, long ceiling) {
        if (reached < ceiling) {
            long middle = ceiling - (ceiling - reached - 1) / 2;
            return someTimestampFrom(middle)
                    .thenComposeAsync(
                            seen -> seen == NONE ? narrow(reached, middle - 1) : narrow(seen, ceiling),
                            lookups.executor());
        }
        if (reached == NONE) {
            return completedFuture(Listed.NOTHING);
        }
        // A trim may have taken it just now.
        return firstAtOrAfter(reached)
                .thenCompose(
                        found -> found.equals(Listed.NOTHING) ? narrow(NONE, reached - 1) : completedFuture(found));
    }

    /** A retained message's, or {@link #NONE}. The index is enough, unless a trim or a cleaning has cut into the batch that it finds. */
    private CompletableFuture<Long> someTimestampFrom(long least) {
        lookups.charge(partition.topic(), PROBE_BYTES);
        var search = new TimeSearch(partition, least, lookups);
        return search.firstBatchFrom(0).thenCompose(batch -> {
            if (batch.isEmpty()) {
                return completedFuture(NONE);
            }
            return batch.get().baseOffset() == search.firstRetainedIn(batch.get())
                    ? completedFuture(batch.get().maxTimestamp())
                    : firstAtOrAfter(least).thenApply(Listed::timestamp);
        });
    }

    private CompletableFuture<Listed> firstAtOrAfter(long timestamp) {
        return new TimeSearch(partition, timestamp, lookups).from(0);
    }
}
