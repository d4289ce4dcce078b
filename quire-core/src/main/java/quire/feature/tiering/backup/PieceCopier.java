package quire.feature.tiering.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quire.feature.tiering.backup.Manifest.CopyObject;
import quire.feature.tiering.backup.ManifestDraft.Missing;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.write.LocalBatches;
import quire.model.entry.CommittedBatch;
import quire.spi.ReplicaView;

/** Copies ranges of untiered pieces from the disk into objects, one object at a time. It fails if a trim overtakes it. */
final class PieceCopier {
    private static final int READ_BYTES = 4 << 20;

    private final BucketService bucket;
    private final ReplicaView replica;
    private final Supplier<ObjectName> names;
    private final long nowMillis;
    private final ArrayDeque<Missing> left;
    private final List<CopyObject> made;

    /** @param made gets each object once it has been read back, so that a later try can use it even if this one fails */
    PieceCopier(
            BucketService bucket,
            ReplicaView replica,
            Supplier<ObjectName> names,
            long nowMillis,
            List<Missing> missing,
            List<CopyObject> made) {
        this.bucket = bucket;
        this.replica = replica;
        this.names = names;
        this.nowMillis = nowMillis;
        this.left = new ArrayDeque<>(missing);
        this.made = made;
    }

    CompletableFuture<Void> run() {
        if (left.isEmpty()) {
            return completedFuture(null);
        }
        return CompletableFuture.supplyAsync(this::fill, bucket.worker())
                .thenCompose(written ->
                        written.store(bucket).thenRun(() -> made.add(new CopyObject(nowMillis, written.extents()))))
                .thenCompose(_ -> run());
    }

    private ObjectWriter.Written fill() {
        var writer = new ObjectWriter(names.get(), bucket.settings().blockBytes());
        do {
            Missing range = left.remove();
            List<CommittedBatch> batches = LocalBatches.read(
                    replica,
                    range.piece(),
                    range.from(),
                    range.to(),
                    Math.min(READ_BYTES, bucket.settings().objectBytes()));
            if (batches.isEmpty()) {
                throw new CancellationException("offset %d of piece %d was trimmed meanwhile, or is damaged"
                        .formatted(range.from(), range.piece().pieceId()));
            }
            batches.forEach(batch -> writer.add(range.piece(), batch));
            if (batches.getLast().endOffset() < range.to()) {
                left.addFirst(new Missing(range.piece(), batches.getLast().endOffset(), range.to()));
            }
        } while (!left.isEmpty() && writer.sizeBytes() < bucket.settings().objectBytes());
        return writer.finish();
    }
}
