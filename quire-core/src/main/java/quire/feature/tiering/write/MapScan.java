package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.state.Retirements;
import quire.feature.tiering.state.Run;
import quire.model.WatchedFuture;

/** Goes through runs of a map and its recent uploads together, in the order of the pieces and offsets. It holds one page of each run. */
final class MapScan {
    private static final int PAGE_ROWS = 4096;
    private static final int PAGE_BYTES = 48 * PAGE_ROWS;

    private final class Source {
        final ArrayDeque<Extent> page = new ArrayDeque<>();

        /** Null once the page has all that is left. */
        @Nullable
        Run run;

        Extent last = Extent.before(Retirements.PIECE);

        CompletableFuture<Boolean> turnPage(Run of) {
            long after = Math.max(last.span().endOffset(), unwantedUpTo.applyAsLong(last.piece()));
            return new SequentialReader(term.bucket, of.tree().root().end(), PAGE_BYTES)
                    .checked(bytes -> of.tree().scan(bytes, last.piece(), after, PAGE_ROWS))
                    .exceptionallyCompose(failure -> WatchedFuture.failedFuture(
                            Failures.isLoss(failure)
                                            && term.tiers().map().runs().contains(of)
                                    ? new MapDamagedException(Failures.describe(failure))
                                    : failure))
                    .thenApply(rows -> {
                        page.addAll(rows);
                        if (rows.size() < PAGE_ROWS) {
                            run = null;
                        } else {
                            last = rows.getLast();
                        }
                        return true;
                    });
        }
    }

    private final LeaderTerm term;
    private final ToLongFunction<PieceKey> unwantedUpTo;
    private final List<List<Extent>> recent;
    private final List<Source> sources = new ArrayList<>();

    MapScan(LeaderTerm term, List<Run> runs, List<List<Extent>> recent) {
        this(term, runs, recent, _ -> 0);
    }

    /** @param unwantedUpTo extents of a piece that end at or before this offset may be left out */
    MapScan(LeaderTerm term, List<Run> runs, List<List<Extent>> recent, ToLongFunction<PieceKey> unwantedUpTo) {
        this.term = term;
        this.unwantedUpTo = unwantedUpTo;
        this.recent = recent;
        for (Run run : runs) {
            sources.add(new Source());
            sources.getLast().run = run;
        }
    }

    CompletableFuture<Void> forEach(Consumer<Extent> visitor) {
        return whileWanted(some -> {
            some.forEach(visitor);
            return completedFuture(true);
        });
    }

    /** The visitor gets a few thousand at a time, on the bucket's worker, and gives whether it wants more. */
    CompletableFuture<Void> whileWanted(Function<List<Extent>, CompletableFuture<Boolean>> visitor) {
        return WatchedFuture.runAsync(this::addRecent, term.bucket.worker())
                .thenCompose(_ -> term.repeat(() -> step(visitor)));
    }

    private void addRecent() {
        sources.add(new Source());
        recent.stream().flatMap(List::stream).sorted(Extent.ORDER).forEach(sources.getLast().page::add);
    }

    private CompletableFuture<Boolean> step(Function<List<Extent>, CompletableFuture<Boolean>> visitor) {
        for (Source source : sources) {
            if (source.page.isEmpty() && source.run instanceof Run run) {
                return source.turnPage(run);
            }
        }
        sources.removeIf(source -> source.page.isEmpty());
        return sources.isEmpty() ? completedFuture(false) : visitor.apply(takeUntilAPageEnds());
    }

    private List<Extent> takeUntilAPageEnds() {
        List<Extent> taken = new ArrayList<>();
        Comparator<Source> byFirst = Comparator.comparing(source -> source.page.getFirst(), Extent.ORDER);
        Source first;
        do {
            first = Collections.min(sources, byFirst);
            taken.add(first.page.remove());
        } while (!first.page.isEmpty() && taken.size() < PAGE_ROWS);
        return taken;
    }
}
