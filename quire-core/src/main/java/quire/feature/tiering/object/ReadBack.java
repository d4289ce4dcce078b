package quire.feature.tiering.object;

import static quire.model.WatchedFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quire.feature.tiering.bucket.BucketService;
import quire.spi.Bucket;

/** Shows that the bucket gives back what was written. It has one GET under way at a time, and keeps nothing. */
public record ReadBack(BucketService service, Bucket bucket) {
    private static final int MAX_BLOCKS_PER_GET = 4;
    private static final int LEAST_GETS_PER_OBJECT = 4;

    /** From the cluster's own prefix, and those that it was restored from. */
    public ReadBack(BucketService service) {
        this(service, service.bucket());
    }

    private int getBytes() {
        int blockBytes = service.settings().blockBytes();
        return Math.clamp(
                service.settings().objectBytes() / LEAST_GETS_PER_OBJECT, blockBytes, MAX_BLOCKS_PER_GET * blockBytes);
    }

    /** Compares every byte of an object that has just been uploaded. */
    CompletableFuture<Void> whole(Envelope.Sealed object) {
        CompletableFuture<Void> done = completedFuture(null);
        for (int position = 0; position < object.sizeBytes(); position += getBytes()) {
            var range = new Place(object.name(), position, Math.min(getBytes(), object.sizeBytes() - position));
            done = done.thenCompose(_ ->
                    service.checked(() -> range.download(bucket).thenAccept(read -> compare(object, range, read))));
        }
        return done;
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

    /** Checks every byte of some extents of one object. */
    public CompletableFuture<Void> extents(List<Extent> extents) {
        CompletableFuture<Void> done = completedFuture(null);
        for (List<Extent> some : inGets(extents)) {
            Extent first = some.getFirst();
            done = done.thenCompose(_ -> first.place().length() > getBytes() && !first.isBlock()
                    ? service.checked(() -> reader().blocks(first)).thenCompose(this::extents)
                    : service.checked(() -> reader().readAdjacent(some).thenAccept(_ -> {})));
        }
        return done;
    }

    public CompletableFuture<Void> lastBlockOf(Extent extent) {
        return service.checked(
                () -> reader().read(extent, extent.span().endOffset() - 1, 1).thenAccept(_ -> {}));
    }

    private ObjectReader reader() {
        return new ObjectReader(bucket);
    }

    private List<List<Extent>> inGets(List<Extent> extents) {
        List<List<Extent>> gets = new ArrayList<>();
        extents.stream()
                .sorted(Comparator.comparingInt(extent -> extent.place().position()))
                .forEachOrdered(extent -> {
                    if (gets.isEmpty()
                            || extent.place().end()
                                            - gets.getLast().getFirst().place().position()
                                    > getBytes()) {
                        gets.add(new ArrayList<>());
                    }
                    gets.getLast().add(extent);
                });
        return gets;
    }
}
