package quire.feature.tiering.read;

import static quire.model.WatchedFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quire.feature.tiering.map.MapNode;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.Place;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.state.Run;
import quire.feature.tiering.state.TierMap;

/**
 * Finds where in the bucket a piece's batches lie, through bounded caches of the map's nodes and of extents' tables.
 *
 * <p>A <i>part</i> is what is downloaded and cached as one: a small extent, or a block of a large one.
 */
final class MapLookups {
    /** An {@link Extent} with its four records, and its place in a list. */
    private static final int HEAP_BYTES_PER_EXTENT = 216;

    private final Downloads downloads;
    private final int maxWholeBytes;
    private final DownloadCache<Place, MapNode> nodes;
    private final DownloadCache<Extent, List<Extent>> tables;

    /** @param maxWholeBytes an extent of up to this size is one part */
    MapLookups(Downloads downloads, long cacheBytes, int maxWholeBytes) {
        this.downloads = downloads;
        this.maxWholeBytes = maxWholeBytes;
        this.nodes = new DownloadCache<>(cacheBytes / 4 * 3, node -> heapBytes(node.entries()));
        this.tables = new DownloadCache<>(cacheBytes / 4, MapLookups::heapBytes);
    }

    private static long heapBytes(List<Extent> extents) {
        return (2L + extents.size()) * HEAP_BYTES_PER_EXTENT;
    }

    /** As {@link MapRun#find}, over the whole map. The runs are asked at once, but only those that are needed are waited for. */
    CompletableFuture<List<Extent>> extents(TieredPiece piece, Predicate<Span> wanted, int most) {
        TierMap map = piece.map();
        CompletableFuture<List<Extent>> found = completedFuture(List.of());
        for (Run run : map.runs()) {
            if (run.mayHold(piece.key())) {
                found = fill(found, run.tree().find(place -> node(piece, place), piece.key(), wanted, most), most);
            }
        }
        List<Extent> recent = map.recentOf(piece.key()).stream()
                .filter(extent -> wanted.test(extent.span()))
                .toList();
        return fill(found, completedFuture(recent), most);
    }

    private static CompletableFuture<List<Extent>> fill(
            CompletableFuture<List<Extent>> earlier, CompletableFuture<List<Extent>> later, int most) {
        return earlier.thenCompose(first -> first.size() == most
                ? completedFuture(first)
                : later.thenApply(next ->
                        Stream.concat(first.stream(), next.stream()).limit(most).toList()));
    }

    private CompletableFuture<MapNode> node(TieredPiece piece, Place place) {
        return nodes.get(place, () -> downloads.readNode(piece.tenant(), this, place));
    }

    CompletableFuture<List<Extent>> parts(TieredPiece piece, Extent extent) {
        return extent.place().length() <= maxWholeBytes ? completedFuture(List.of(extent)) : blocks(piece, extent);
    }

    CompletableFuture<List<Extent>> blocks(TieredPiece piece, Extent extent) {
        return extent.isBlock()
                ? completedFuture(List.of(extent))
                : tables.get(
                        extent,
                        () -> downloads.run(
                                piece.tenant(),
                                this,
                                extent.tableBytes(),
                                bucket -> new ObjectReader(bucket).blocks(extent)));
    }

    long cachedBytes() {
        return nodes.keptBytes() + tables.keptBytes();
    }
}
