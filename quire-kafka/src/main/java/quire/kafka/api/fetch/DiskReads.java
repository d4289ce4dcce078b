package quire.kafka.api.fetch;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.kafka.api.fetch.FetchRecordCollector.DiskRead;
import quire.kafka.cluster.Location;
import quire.model.WatchedFuture;
import quire.model.entry.CommittedBatch;

/**
 * One fetch's reads from disk. A read returns a whole batch however little it asks for, and its result may wait long for
 * the others. So a result is dropped as it arrives, unless it fits into {@link #mostBytes}. The first read's always does.
 */
final class DiskReads {
    private record Wanted(FetchPartitionResult result, Location.Here at, int bytes) {}

    private final List<Wanted> wanted = new ArrayList<>();
    /** A future that is done would keep its batches, dropped or not. */
    private final Set<CompletableFuture<?>> unfinished = Collections.synchronizedSet(new LinkedHashSet<>());

    private int keptForFirst;
    private int spareBytes;

    synchronized void add(FetchPartitionResult result, Location.Here at, int bytes) {
        if (wanted.isEmpty()) {
            keptForFirst = Math.max(bytes, at.topic().largestBatchBytes());
        } else {
            spareBytes += bytes;
        }
        wanted.add(new Wanted(result, at, bytes));
    }

    /** Before {@link #start}. */
    synchronized int mostBytes() {
        return keptForFirst + spareBytes;
    }

    /** The results are in the order of the reads. One that was dropped has no batches. */
    CompletableFuture<List<DiskRead>> start() {
        List<CompletableFuture<DiskRead>> results = new ArrayList<>();
        for (Wanted each : wanted) {
            boolean isFirst = results.isEmpty();
            Location.Here at = each.at();
            var read = at.journal().readPrepared(at.topic(), at.route(), each.result().readOffset, each.bytes());
            unfinished.add(read);
            results.add(read.handle((batches, _) -> {
                unfinished.remove(read);
                return new DiskRead(each.result(), tryKeep(batches, isFirst) ? batches : List.of());
            }));
        }
        return WatchedFuture.allOf(results.toArray(CompletableFuture[]::new))
                .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
    }

    private synchronized boolean tryKeep(@Nullable List<CommittedBatch> batches, boolean isFirst) {
        int bytes = batches == null
                ? 0
                : batches.stream().mapToInt(batch -> batch.bytes().length()).sum();
        if (isFirst) {
            spareBytes += Math.max(0, keptForFirst - bytes);
            return true;
        }
        boolean fits = bytes <= spareBytes;
        spareBytes -= fits ? bytes : 0;
        return fits;
    }

    void cancel() {
        List.copyOf(unfinished).forEach(read -> read.cancel(false));
    }
}
