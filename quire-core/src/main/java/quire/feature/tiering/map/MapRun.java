package quire.feature.tiering.map;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Place;
import quire.feature.tiering.object.Span;
import quire.spi.ByteRanges;

/**
 * An immutable tree of extents in one object, in the order of their pieces and offsets. Only the root's place is held in memory.
 * A node that can't be read fails the look-up, so an extent is never taken for absent.
 */
public record MapRun(Place root) {
    private static final int ANY_LEVEL = -1;

    public interface NodeSource {
        CompletableFuture<MapNode> read(Place place);
    }

    /**
     * A piece's first extents that are wanted.
     *
     * @param wanted may only ask that the span's end offset, bytes after, last time, last epoch or highest timestamp be large
     *     enough. It is asked of whole subtrees too, and a refusal skips them.
     */
    public CompletableFuture<List<Extent>> find(ByteRanges bucket, PieceKey piece, Predicate<Span> wanted, int most) {
        return find(place -> MapNode.read(bucket, place), piece, wanted, most);
    }

    /** The same, through a cache. */
    public CompletableFuture<List<Extent>> find(NodeSource nodes, PieceKey piece, Predicate<Span> wanted, int most) {
        Verdict verdict = (entry, isLeaf) -> {
            int order = entry.piece().compareTo(piece);
            if (order > 0) {
                return isLeaf ? Step.STOP : Step.TAKE_AND_STOP;
            }
            return order == 0 && wanted.test(entry.span()) ? Step.TAKE : Step.SKIP;
        };
        return new Walk(nodes, verdict, most).from(root);
    }

    /** The extents of all pieces from the first after this one. A pass over the run goes on from the last that it was given. */
    public CompletableFuture<List<Extent>> scan(ByteRanges bucket, PieceKey piece, long afterEndOffset, int most) {
        Verdict verdict = (entry, _) -> {
            int order = entry.piece().compareTo(piece);
            return order > 0 || (order == 0 && entry.span().endOffset() > afterEndOffset) ? Step.TAKE : Step.SKIP;
        };
        return new Walk(place -> MapNode.read(bucket, place), verdict, most).from(root);
    }

    /** The extents of one leaf, which is drawn at random. */
    public CompletableFuture<List<Extent>> anyLeaf(ByteRanges bucket, RandomGenerator random) {
        return anyLeaf(bucket, root, Integer.MAX_VALUE, random);
    }

    private static CompletableFuture<List<Extent>> anyLeaf(
            ByteRanges bucket, Place place, int levelAbove, RandomGenerator random) {
        return MapNode.read(bucket, place).thenCompose(node -> {
            if (node.level() >= levelAbove) {
                throw place.damaged("is a node of level " + node.level() + " under one of " + levelAbove);
            }
            List<Extent> entries = node.entries();
            return node.level() == 0 || entries.isEmpty()
                    ? completedFuture(entries)
                    : anyLeaf(
                            bucket, entries.get(random.nextInt(entries.size())).place(), node.level(), random);
        });
    }

    private enum Step {
        SKIP,
        TAKE,
        TAKE_AND_STOP,
        STOP
    }

    private interface Verdict {
        Step on(Extent entry, boolean isLeaf);
    }

    /** Reads one node at a time. */
    private static final class Walk {
        private final NodeSource nodes;
        private final Verdict verdict;
        private final int most;
        private final List<Extent> found = new ArrayList<>();

        Walk(NodeSource nodes, Verdict verdict, int most) {
            this.nodes = nodes;
            this.verdict = verdict;
            this.most = most;
        }

        CompletableFuture<List<Extent>> from(Place root) {
            return visit(root, ANY_LEVEL).thenApply(_ -> found);
        }

        private CompletableFuture<Void> visit(Place place, int level) {
            if (found.size() >= most) {
                return completedFuture(null);
            }
            return nodes.read(place).thenCompose(node -> {
                if (level != ANY_LEVEL && node.level() != level) {
                    throw place.damaged("is a node of level " + node.level() + " instead of " + level);
                }
                return visitEntries(node);
            });
        }

        private CompletableFuture<Void> visitEntries(MapNode node) {
            CompletableFuture<Void> done = completedFuture(null);
            for (Extent entry : node.entries()) {
                Step step = verdict.on(entry, node.level() == 0);
                if (step == Step.TAKE || step == Step.TAKE_AND_STOP) {
                    if (node.level() > 0) {
                        done = done.thenCompose(_ -> visit(entry.place(), node.level() - 1));
                    } else if (found.size() < most) {
                        found.add(entry);
                    }
                }
                if (step == Step.STOP || step == Step.TAKE_AND_STOP) {
                    break;
                }
            }
            return done;
        }
    }
}
