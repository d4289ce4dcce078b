package quire.feature.tiering.object;

import static quire.model.WatchedFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.spi.ByteRanges;

/**
 * The latest epochs of the log from which an object was written. They show a journal that has gone back to an earlier state where the
 * object's history parted from its own. It is the frame between the header and the first extent, which earlier releases leave out and pass over.
 *
 * <pre>
 * count (4), then for each:  epoch (4), its random id (8)
 * </pre>
 */
public record Ancestry(NavigableMap<Integer, Long> epochIds) {
    /** 3 KiB in an object. */
    public static final int MAX_EPOCHS = 256;

    /** If none of them is shared, the last that may be. */
    public int lastSharedEpoch(IntToLongFunction ownIdOf) {
        return epochIds.descendingMap().entrySet().stream()
                .filter(epoch -> ownIdOf.applyAsLong(epoch.getKey()) == epoch.getValue())
                .mapToInt(Map.Entry::getKey)
                .findFirst()
                .orElse(epochIds.isEmpty() ? Integer.MAX_VALUE : epochIds.firstKey() - 1);
    }

    ByteBuffer encode() {
        return ByteBuffer.wrap(new ByteWriter()
                .list(
                        List.copyOf(epochIds.entrySet()),
                        (epoch, out) -> out.int32(epoch.getKey()).int64(epoch.getValue()))
                .toArray());
    }

    /** @param directory the whole of an object's */
    public static CompletableFuture<Ancestry> read(ByteRanges bucket, List<Extent> directory) {
        Place first = directory.getFirst().place();
        int position = Envelope.headerBytes(first.object());
        var epochIds = new TreeMap<Integer, Long>();
        if (first.position() <= position) {
            return completedFuture(new Ancestry(epochIds));
        }
        return new Place(first.object(), position, first.position() - position)
                .readFrame(bucket)
                .thenApply(frame -> {
                    new ByteReader(frame)
                            .list(in -> Map.entry(in.int32(), in.int64()))
                            .forEach(epoch -> epochIds.put(epoch.getKey(), epoch.getValue()));
                    return new Ancestry(epochIds);
                });
    }
}
