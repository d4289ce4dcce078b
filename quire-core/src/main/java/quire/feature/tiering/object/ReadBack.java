package quire.feature.tiering.object;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import quire.feature.tiering.bucket.AtOnce;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.Failures;
import quire.spi.Bucket;

/** Shows that the bucket gives back what was written. It downloads into pooled buffers, and keeps nothing. */
public record ReadBack(BucketService service, Bucket bucket) {
    private static final int MAX_BLOCKS_PER_GET = 8;
    private static final int LEAST_GETS_PER_OBJECT = 4;
    private static final int TABLES_AT_ONCE = 4;
    private static final int COMPARISONS_AT_ONCE = 2;
    private static final Comparator<Extent> BY_POSITION =
            Comparator.comparingInt(extent -> extent.place().position());

    /** From the cluster's own prefix, and those that it was restored from. */
    public ReadBack(BucketService service) {
        this(service, service.bucket());
    }

    /** The most that one GET asks for, but for a larger block. */
    public int getBytes() {
        int blockBytes = service.settings().blockBytes();
        return Math.clamp(
                service.settings().objectBytes() / LEAST_GETS_PER_OBJECT, blockBytes, MAX_BLOCKS_PER_GET * blockBytes);
    }

    /** Compares every byte of an object that has just been uploaded. */
    CompletableFuture<Void> whole(Envelope.Sealed object) {
        List<Place> ranges = new ArrayList<>();
        for (int position = 0; position < object.sizeBytes(); position += getBytes()) {
            ranges.add(new Place(object.name(), position, Math.min(getBytes(), object.sizeBytes() - position)));
        }
        return AtOnce.forEach(
                ranges,
                COMPARISONS_AT_ONCE,
                service.worker(),
                range -> service.checked(
                        bucket, from -> range.download(from).thenAccept(read -> compare(object, range, read))));
    }

    private static void compare(Envelope.Sealed object, Place range, ByteBuffer read) {
        int partStart = 0;
        for (ByteBuffer part : object.parts()) {
            int from = Math.max(partStart, range.position());
            int length = Math.min(partStart + part.remaining(), range.end()) - from;
            if (length > 0
                    && !part.slice(part.position() + from - partStart, length)
                            .equals(read.slice(from - range.position(), length))) {
                throw range.damaged("has other bytes than were written");
            }
            partStart += part.remaining();
        }
    }

    /** Checks every byte of some extents of one object, with one GET under way at a time. */
    public CompletableFuture<Void> extents(List<Extent> extents) {
        CompletableFuture<Void> done = completedFuture(null);
        for (List<Extent> some : inRanges(extents, getBytes())) {
            Extent first = some.getFirst();
            done = done.thenCompose(_ -> isTooLarge(first)
                    ? blocksOf(first).thenCompose(this::extents)
                    : service.checked(bucket, from -> new ObjectReader(from).checkAdjacent(some)));
        }
        return done;
    }

    /** The proof of an upload: all its extents as a reader will find them, and its own directory. It takes one GET, after one for the table of each large extent. */
    public CompletableFuture<Void> object(List<Extent> directory) {
        Map<Boolean, List<Extent>> byLargeness =
                directory.stream().collect(Collectors.partitioningBy(this::isTooLarge));
        List<Extent> whole = Collections.synchronizedList(new ArrayList<>(byLargeness.getOrDefault(false, List.of())));
        return AtOnce.forEach(
                        byLargeness.getOrDefault(true, List.of()),
                        TABLES_AT_ONCE,
                        service.worker(),
                        extent -> blocksOf(extent).thenAccept(whole::addAll))
                .thenCompose(_ -> {
                    List<List<Extent>> parts =
                            inRanges(whole, service.settings().blockBytes());
                    return service.checked(() -> new ObjectScan(directory, parts).run(bucket, service.buffers()));
                });
    }

    private boolean isTooLarge(Extent extent) {
        return extent.place().length() > getBytes() && !extent.isBlock();
    }

    private CompletableFuture<List<Extent>> blocksOf(Extent extent) {
        return service.checked(bucket, from -> new ObjectReader(from).blocks(extent));
    }

    /** Empty if the object is gone or damaged, or has no messages. */
    public CompletableFuture<List<Extent>> directory(ObjectName object, long sizeBytes) {
        return service.checked(() -> new ObjectReader(bucket).directory(object, sizeBytes))
                .exceptionallyCompose(
                        failure -> Failures.isLoss(failure) ? completedFuture(List.of()) : failedFuture(failure));
    }

    public CompletableFuture<Void> lastBlockOf(Extent extent) {
        return blockOf(extent, extent.span().endOffset() - 1);
    }

    /** The one that holds the offset. */
    public CompletableFuture<Void> blockOf(Extent extent, long offset) {
        return service.checked(bucket, from -> {
            var reader = new ObjectReader(from);
            return reader.blocks(extent)
                    .thenCompose(blocks -> reader.checkAdjacent(blocks.stream()
                            .dropWhile(block -> block.span().endOffset() <= offset)
                            .limit(1)
                            .toList()));
        });
    }

    /** One small GET, of the last frame of some extents of one object. It shows that the object is still there, and not cut short. */
    public CompletableFuture<Void> lastFrameOf(List<Extent> extents) {
        Extent last = Collections.max(extents, BY_POSITION);
        return service.checked(
                bucket,
                from -> last.isBlock()
                        ? new ObjectReader(from).checkAdjacent(List.of(last))
                        : new ObjectReader(from).blocks(last).thenAccept(_ -> {}));
    }

    private static List<List<Extent>> inRanges(List<Extent> extents, int maxBytes) {
        List<List<Extent>> gets = new ArrayList<>();
        extents.stream().sorted(BY_POSITION).forEachOrdered(extent -> {
            if (gets.isEmpty()
                    || extent.place().end() - gets.getLast().getFirst().place().position() > maxBytes) {
                gets.add(new ArrayList<>());
            }
            gets.getLast().add(extent);
        });
        return gets;
    }
}
