package quire.feature.tiering.object;

import static quire.model.WatchedFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import quire.model.codec.MalformedException;
import quire.model.entry.BatchView;
import quire.model.entry.CommittedBatch;
import quire.spi.Bucket;
import quire.spi.ByteRanges;

/**
 * Reads objects of messages, on the bucket's threads. Whatever isn't exactly what was written fails with a {@link
 * MalformedException}. It keeps nothing and repeats nothing: a cache or a retry belongs in the {@link Bucket} that it is given.
 */
public final class ObjectReader {
    private final ByteRanges bucket;

    public ObjectReader(ByteRanges bucket) {
        this.bucket = bucket;
    }

    /**
     * The batches from the one that holds the offset, up to the end of a block. It takes one GET if the extent fits into {@code
     * maxBytes} or is one block, and otherwise two. The first block is read whatever its size.
     */
    public CompletableFuture<List<CommittedBatch>> read(Extent extent, long offset, int maxBytes) {
        if (offset < extent.span().baseOffset() || offset >= extent.span().endOffset()) {
            throw new IllegalArgumentException("offset " + offset + " isn't in " + extent);
        }
        if (!extent.isBlock() && extent.place().length() <= maxBytes) {
            return extent.place().download(bucket).thenApply(bytes -> {
                List<Extent> blocks = blocksIn(extent, extent.table().frameWithin(extent.place(), bytes));
                return batches(choose(blocks, offset, maxBytes), offset, extent.place(), bytes);
            });
        }
        return blocks(extent).thenCompose(blocks -> {
            List<Extent> chosen = choose(blocks, offset, maxBytes);
            Place range = chosen.getFirst().place().through(chosen.getLast().place());
            return range.download(bucket).thenApply(bytes -> batches(chosen, offset, range, bytes));
        });
    }

    /** All the batches of each of these extents, which lie side by side, with one GET. */
    public CompletableFuture<List<List<CommittedBatch>>> readAdjacent(List<Extent> extents) {
        Place range = extents.getFirst().place().through(extents.getLast().place());
        return range.download(bucket)
                .thenApply(bytes -> extents.stream()
                        .map(extent -> batchesWithin(extent, range, bytes).stream()
                                .map(batch -> batch.copy(extent.piece().pieceId()))
                                .toList())
                        .toList());
    }

    /** Checks all that {@link #readAdjacent} does, but copies nothing. Other bytes may lie between the extents. */
    public CompletableFuture<Void> checkAdjacent(List<Extent> extents) {
        Place range = extents.getFirst().place().through(extents.getLast().place());
        return range.download(bucket)
                .thenAccept(bytes -> extents.forEach(extent -> batchesWithin(extent, range, bytes)));
    }

    /** All the extent's batches, checked, where they lie in a range that has been downloaded. */
    public static List<BatchView> batchesWithin(Extent extent, Place range, ByteBuffer bytes) {
        List<Extent> blocks = extent.isBlock()
                ? List.of(extent)
                : blocksIn(extent, extent.table().frameWithin(range, bytes));
        return decode(blocks, range, bytes).toList();
    }

    public CompletableFuture<List<Extent>> blocks(Extent extent) {
        return extent.isBlock()
                ? completedFuture(List.of(extent))
                : extent.table().readFrame(bucket).thenApply(table -> blocksIn(extent, table));
    }

    /** All that a map needs of an object, from the object alone. Empty if it holds no messages but a run of a map. */
    public CompletableFuture<List<Extent>> directory(ObjectName name, long sizeBytes) {
        return Envelope.readFooter(bucket, name, sizeBytes)
                .thenCompose(footer -> footer.kind() == Envelope.Kind.MESSAGES
                        ? footer.root().readFrame(bucket).thenApply(Extent::decode)
                        : completedFuture(List.of()));
    }

    /** Where an object with these extents has its directory and its footer, without which no lost map could be made anew. */
    static Place tailAfter(List<Extent> directory) {
        Place last = directory.getLast().place();
        int length = Extent.encode(directory).remaining() + Place.CHECKSUM_BYTES + Envelope.FOOTER_BYTES;
        return new Place(last.object(), last.end(), length);
    }

    /** Checks that a range that has been downloaded ends in this directory and its footer. */
    static void checkTail(List<Extent> expected, Place range, ByteBuffer bytes) {
        Envelope.Footer footer = Envelope.footerWithin(range, bytes);
        if (footer.kind() != Envelope.Kind.MESSAGES
                || !Extent.decode(footer.root().frameWithin(range, bytes)).equals(expected)) {
            throw range.damaged("has another directory than the map");
        }
    }

    private static List<Extent> blocksIn(Extent extent, ByteBuffer table) {
        List<Extent> blocks = Extent.decode(table);
        Span found = null;
        int position = extent.place().position();
        for (Extent block : blocks) {
            if (!block.piece().equals(extent.piece())
                    || !block.place().object().equals(extent.place().object())
                    || block.place().position() != position
                    || (found != null && !found.isFollowedBy(block.span()))) {
                throw extent.table().damaged("lists a block that isn't the next");
            }
            found = found == null ? block.span() : found.through(block.span());
            position = block.place().end();
        }
        if (!extent.span().equals(found) || position != extent.table().position()) {
            throw extent.table().damaged("lists " + found + " instead of " + extent.span());
        }
        return blocks;
    }

    private static List<Extent> choose(List<Extent> blocks, long offset, int maxBytes) {
        List<Extent> chosen = new ArrayList<>();
        long bytes = 0;
        for (Extent block : blocks) {
            if (block.span().endOffset() > offset || !chosen.isEmpty()) {
                bytes += block.place().length();
                if (bytes > maxBytes && !chosen.isEmpty()) {
                    break;
                }
                chosen.add(block);
            }
        }
        return chosen;
    }

    private static List<CommittedBatch> batches(List<Extent> blocks, long offset, Place range, ByteBuffer bytes) {
        return decode(blocks, range, bytes)
                .dropWhile(batch -> batch.endOffset() <= offset)
                .map(batch -> batch.copy(blocks.getFirst().piece().pieceId()))
                .toList();
    }

    private static Stream<BatchView> decode(List<Extent> blocks, Place range, ByteBuffer bytes) {
        return blocks.stream()
                .flatMap(block -> Block.decode(block, block.place().frameWithin(range, bytes)).stream());
    }
}
