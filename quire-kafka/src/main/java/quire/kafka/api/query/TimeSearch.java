package quire.kafka.api.query;

import static quire.model.WatchedFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import quire.kafka.api.query.ListOffsetsApi.Listed;
import quire.kafka.batch.Inflation;
import quire.kafka.batch.RecordScanner;
import quire.kafka.cluster.Location;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;

/**
 * Finds a partition's first message with a timestamp at or after a time. The index finds the batch; we look inside. A
 * batch's largest timestamp was checked when it came, so another is read only if a trim has taken the first one's match.
 */
record TimeSearch(Location.Here partition, long timestamp, PartitionLookups lookups) {
    CompletableFuture<Listed> from(long offset) {
        long cleanedEnd = cleanedEnd();
        return firstBatchFrom(offset)
                .thenCompose(batch ->
                        batch.isEmpty() ? completedFuture(Listed.NOTHING) : within(batch.get(), offset, cleanedEnd));
    }

    private long cleanedEnd() {
        return partition.journal().cleanedEnd(partition.pieceId());
    }

    /** A trim or a cleaning that ends within a batch leaves messages in it that are no longer the partition's. */
    long firstRetainedIn(BatchInfo batch) {
        long cleanedEnd = cleanedEnd();
        long first = Math.max(batch.baseOffset(), partition.startOffset());
        return cleanedEnd < batch.baseOffset() + batch.recordCount() ? Math.max(first, cleanedEnd) : first;
    }

    CompletableFuture<Optional<BatchInfo>> firstBatchFrom(long offset) {
        return lookups.afterDebt(partition.topic())
                .thenCompose(_ ->
                        partition.journal().findTimestamp(partition.topic(), partition.route(), offset, timestamp));
    }

    /**
     * Reads by the batch's last offset, which a trim takes last. So an empty read means that none of it is left. If a cleaning has
     * reached it meanwhile, its messages have been packed anew, and the search begins again.
     */
    private CompletableFuture<Listed> within(BatchInfo batch, long searchedFrom, long cleanedEndBefore) {
        return lookups.holdingBatch(
                        partition.topic(),
                        () -> partition
                                .journal()
                                .read(
                                        partition.topic(),
                                        partition.route(),
                                        batch.baseOffset() + batch.recordCount() - 1,
                                        1)
                                .thenCompose(read -> lookups.inBackground(
                                        partition.topic(), () -> look(batch, read, searchedFrom, cleanedEndBefore))))
                .thenCompose(look ->
                        look.found().isPresent() ? completedFuture(look.found().get()) : from(look.goOnFrom()));
    }

    private record Look(Optional<Listed> found, long goOnFrom) {}

    private Look look(BatchInfo batch, List<CommittedBatch> read, long searchedFrom, long cleanedEndBefore) {
        long start = firstRetainedIn(batch);
        if (cleanedEnd() > Math.max(cleanedEndBefore, batch.baseOffset())
                || (!read.isEmpty() && read.getFirst().bytes().baseOffset() != batch.baseOffset())) {
            return new Look(Optional.empty(), searchedFrom);
        }
        return new Look(
                read.stream().findFirst().flatMap(only -> scan(only.bytes(), start)),
                batch.baseOffset() + batch.recordCount());
    }

    private Optional<Listed> scan(BatchBytes batch, long start) {
        var inflation = new Inflation(Inflation.MAX_BYTES);
        try (RecordScanner records = new RecordScanner(batch.array(), inflation)) {
            while (records.next()) {
                long offset = batch.baseOffset() + records.offsetDelta();
                if (offset >= start && records.timestamp() >= timestamp) {
                    return Optional.of(new Listed(offset, batch.leaderEpoch(), records.timestamp()));
                }
            }
            return Optional.empty();
        } finally {
            lookups.charge(partition.topic(), Math.max(batch.length(), inflation.spentBytes()));
        }
    }
}
