package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import quire.feature.tiering.backup.Manifest.CopyObject;
import quire.feature.tiering.backup.ManifestDraft.Missing;
import quire.feature.tiering.backup.ManifestDraft.Uncopied;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.write.LocalBatches;
import quire.model.PieceIds;
import quire.model.WatchedFuture;
import quire.spi.ReplicaView;

/**
 * Copies ranges of untiered pieces from the disk into objects, one object at a time, until its time is up. It gives up a partition that
 * a trim overtakes, or that is damaged here.
 */
final class PieceCopier {
    private static final int READ_BYTES = 4 << 20;

    /** Each is added once it has been read back, so that a later try can use it even if this one fails. */
    final List<CopyObject> made = new ArrayList<>();

    /** The ids of partitions. */
    private final Set<Long> givenUp = new HashSet<>();

    private final BucketService bucket;
    private final ReplicaView replica;
    private final Supplier<ObjectName> names;
    private final long nowMillis;
    private final ArrayDeque<Uncopied> waiting;

    /** Of about an object's worth of partitions, in the order that an object needs. */
    private final ArrayDeque<Missing> begun = new ArrayDeque<>();

    PieceCopier(
            BucketService bucket,
            ReplicaView replica,
            Supplier<ObjectName> names,
            long nowMillis,
            List<Uncopied> missing) {
        this.bucket = bucket;
        this.replica = replica;
        this.names = names;
        this.nowMillis = nowMillis;
        this.waiting = new ArrayDeque<>(missing);
    }

    CompletableFuture<Void> run(BooleanSupplier hasTime) {
        if (!hasMore()) {
            return completedFuture(null);
        }
        var writer = new ObjectWriter(names.get(), bucket);
        return WatchedFuture.supplyAsync(() -> fill(writer), bucket.worker())
                .thenCompose(written -> written.extents().isEmpty()
                        ? completedFuture(null)
                        : written.store(bucket).thenRun(() -> made.add(new CopyObject(nowMillis, written.extents()))))
                .whenComplete((_, _) -> writer.release())
                .thenCompose(_ -> hasTime.getAsBoolean() ? run(hasTime) : completedFuture(null));
    }

    boolean hasMore() {
        return !begun.isEmpty() || !waiting.isEmpty();
    }

    /** The ids of the partitions that it hasn't finished. */
    Set<Long> late() {
        Set<Long> late = new HashSet<>(givenUp);
        begun.forEach(range -> late.add(partitionOf(range)));
        waiting.forEach(partition -> late.add(partition.partitionId()));
        return late;
    }

    private static long partitionOf(Missing range) {
        return PieceIds.partitionOf(range.piece().pieceId());
    }

    private ObjectWriter.Written fill(ObjectWriter writer) {
        int objectBytes = bucket.settings().objectBytes();
        if (begun.isEmpty()) {
            beginSome(objectBytes);
        }
        do {
            Missing range = begun.remove();
            var share =
                    new LocalBatches.Share(range.piece(), range.from(), range.to(), Math.min(READ_BYTES, objectBytes));
            LocalBatches.Copied copied = LocalBatches.copy(replica, share, bucket.buffers(), writer);
            if (copied.bytes() == 0) {
                givenUp.add(partitionOf(range));
                begun.removeIf(other -> partitionOf(other) == partitionOf(range));
            } else if (copied.endOffset() < range.to()) {
                begun.addFirst(new Missing(range.piece(), copied.endOffset(), range.to()));
            }
        } while (!begun.isEmpty() && writer.sizeBytes() < objectBytes);
        return writer.finish();
    }

    private void beginSome(long objectBytes) {
        List<Missing> ranges = new ArrayList<>();
        long bytes = 0;
        do {
            bytes += waiting.element().bytes();
            ranges.addAll(waiting.remove().ranges());
        } while (!waiting.isEmpty() && bytes + waiting.element().bytes() <= objectBytes);
        ranges.stream().sorted(Comparator.comparing(Missing::piece)).forEachOrdered(begun::add);
    }
}
