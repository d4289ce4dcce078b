package quire.feature.tiering.object;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quire.spi.Bucket;
import quire.spi.Buffers;

/** One reading of a whole object, with one GET, that checks each part as it arrives and while the processor's cache has it. */
final class ObjectScan {
    private final ObjectName object;
    private final List<Bucket.Part> parts = new ArrayList<>();
    private int sizeBytes;

    /** How many parts some try has found sound. Each try goes through them in order. */
    private int soundParts;

    private @Nullable RuntimeException failure;

    /** @param groups the directory's extents, or their blocks, in the order of their positions. Each group is held at once. */
    ObjectScan(List<Extent> directory, List<List<Extent>> groups) {
        this.object = Extent.objectOf(directory);
        for (List<Extent> group : groups) {
            addUpTo(
                    group.getLast().place().end(),
                    (range, bytes) -> group.forEach(extent -> ObjectReader.batchesWithin(extent, range, bytes)));
        }
        addUpTo(
                ObjectReader.tailAfter(directory).end(),
                (range, bytes) -> ObjectReader.checkTail(directory, range, bytes));
    }

    private void addUpTo(int end, BiConsumer<Place, ByteBuffer> check) {
        var range = new Place(object, sizeBytes, end - sizeBytes);
        int index = parts.size();
        sizeBytes = end;
        parts.add(new Bucket.Part(range.length(), bytes -> {
            try {
                check.accept(range, bytes);
                onSound(index);
                return true;
            } catch (RuntimeException e) {
                onFailed(e);
                return false;
            }
        }));
    }

    private synchronized void onSound(int index) {
        if (index == soundParts) {
            soundParts++;
        }
    }

    private synchronized void onFailed(RuntimeException e) {
        failure = e;
    }

    CompletableFuture<Void> run(Bucket bucket, Buffers buffers) {
        return bucket.scan(object.key(), parts, buffers).thenRun(this::requireAllSound);
    }

    private synchronized void requireAllSound() {
        if (soundParts < parts.size()) {
            throw failure != null ? failure : new Place(object, 0, sizeBytes).damaged("is cut short");
        }
    }
}
