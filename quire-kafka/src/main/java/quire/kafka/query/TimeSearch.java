package quire.kafka.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import quire.kafka.batch.Inflation;
import quire.kafka.batch.RecordScanner;
import quire.kafka.cluster.Location;
import quire.model.Batches;
import quire.storage.BatchInfo;

/** Finds a partition's first message with a timestamp at or after a time. The index finds the batch; we look inside. */
record TimeSearch(Location.Here partition, long timestamp, Executor executor) {
    record Found(long offset, long timestamp) {}

    CompletableFuture<Optional<Found>> from(long offset) {
        return partition
                .journal()
                .findTimestamp(partition.topic(), partition.index(), offset, timestamp)
                .thenCompose(
                        batch -> batch.isEmpty() ? completedFuture(Optional.empty()) : within(batch.get(), offset));
    }

    private CompletableFuture<Optional<Found>> within(BatchInfo batch, long offset) {
        long first = Math.max(offset, batch.baseOffset());
        long end = batch.baseOffset() + batch.recordCount();
        return partition
                .journal()
                .read(partition.topic(), partition.index(), first, 1)
                .thenComposeAsync(
                        read -> {
                            Optional<Found> found =
                                    read.stream().findFirst().flatMap(only -> scan(only.bytes(), first));
                            // The matching records may have been trimmed, leaving only the batch's tail or nothing.
                            return found.isPresent() ? completedFuture(found) : from(end);
                        },
                        executor);
    }

    private Optional<Found> scan(byte[] batch, long firstOffset) {
        try (RecordScanner records = new RecordScanner(batch, new Inflation(Inflation.MAX_BYTES))) {
            while (records.next()) {
                long offset = Batches.baseOffset(batch) + records.offsetDelta();
                if (offset >= firstOffset && records.timestamp() >= timestamp) {
                    return Optional.of(new Found(offset, records.timestamp()));
                }
            }
            return Optional.empty();
        }
    }
}
