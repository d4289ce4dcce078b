package quire.feature.tiering.write;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import quire.feature.tiering.map.MapRunWriter;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.state.PassMarks;
import quire.feature.tiering.state.Retirements;
import quire.feature.tiering.state.Run;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.TierMap;
import quire.spi.PieceView;

/** One change of a journal's map. It writes new runs in place of the newest ones and the recent uploads, and commits them. */
final class MapEdit {
    /** The map as it was when the change began. */
    final TierMap map;

    final Retirements retirements;

    private final LeaderTerm term;
    private final RunUploads out;
    private final Set<ObjectName> retired = new LinkedHashSet<>();
    private final Set<ObjectName> expired = new HashSet<>();
    private final NavigableSet<Extent> added = new TreeSet<>(Extent.ORDER);
    private final ArrayDeque<Extent> unwritten = new ArrayDeque<>();
    private long addedBytes;

    /** On the engine thread. The other methods may be called on any, one at a time. */
    MapEdit(LeaderTerm term) {
        this.term = term;
        this.map = term.tiers().map();
        this.retirements = term.tiers().retirements();
        this.out = new RunUploads(term);
    }

    /** Its extents leave the map. Those that are retained must have been {@linkplain #replaceWith replaced}. */
    void retire(ObjectName object, boolean hasExpired) {
        retired.add(object);
        if (hasExpired) {
            expired.add(object);
        }
    }

    /** It takes the place of all the extents that it overlaps. */
    void replaceWith(Extent copy) {
        added.add(copy);
        addedBytes += copy.span().sizeBytes();
    }

    boolean isEmpty() {
        return retired.isEmpty() && added.isEmpty();
    }

    /** Merges each run that is at most twice as large as all that is newer, so that few runs remain and a row is rewritten seldom. */
    CompletableFuture<Void> writeRecent(PassMarks marks) {
        long rows = map.recentExtents();
        int kept = map.runs().size();
        while (kept > 0
                && map.runs().get(kept - 1).rows()
                        <= Math.clamp(2 * rows, MapRunWriter.FAN_OUT / 16, RunUploads.FULL_ROWS - 1)) {
            rows += map.runs().get(--kept).rows();
        }
        return write(kept, marks);
    }

    CompletableFuture<Void> writeAll(PassMarks marks) {
        return write(0, marks);
    }

    private CompletableFuture<Void> write(int keptRuns, PassMarks marks) {
        List<Run> replaced = map.runs().subList(keptRuns, map.runs().size());
        replaced.forEach(run -> retire(run.object(), false));
        long number = retirements.end();
        for (ObjectName object : retired) {
            unwritten.add(Retirements.row(number++, object, expired.contains(object)));
        }
        long retiredEnd = number;
        unwritten.addAll(added);
        return new MapScan(term, replaced, map.recent())
                .whileWanted(some -> {
                    some.forEach(this::carryOver);
                    return out.uploadIfFull().thenApply(_ -> true);
                })
                .thenComposeAsync(
                        _ -> {
                            unwritten.forEach(out::add);
                            return out.finish();
                        },
                        term.bucket.worker())
                .thenComposeAsync(
                        runs -> term.commit(new TierEntry.MapChanged(
                                map.version(),
                                keptRuns,
                                map.recent().size(),
                                runs,
                                addedBytes,
                                retiredEnd,
                                marks,
                                term.tiers()
                                        .proofs()
                                        .unprovenObjects()
                                        .filter(retired::contains)
                                        .toList())),
                        term.engine);
    }

    private void carryOver(Extent old) {
        if (isDropped(old)) {
            addedBytes -= old.span().sizeBytes();
            return;
        }
        while (!unwritten.isEmpty() && Extent.ORDER.compare(unwritten.getFirst(), old) < 0) {
            out.add(unwritten.remove());
        }
        out.add(old);
    }

    private boolean isDropped(Extent old) {
        Span span = old.span();
        if (old.piece().equals(Retirements.PIECE)) {
            return span.endOffset() <= retirements.deletedEnd();
        }
        long copiedFrom = copiedFrom(old);
        if (copiedFrom == span.endOffset() && !retired.contains(old.place().object())) {
            return false;
        }
        // The last line of defence, since nothing can bring back what is dropped here.
        if (old.piece().in(term.state) instanceof PieceView piece
                && copiedFrom > Math.max(span.baseOffset(), piece.startOffset())) {
            throw new IllegalStateException(old + " is retained, and has no copy");
        }
        return true;
    }

    /** The offset from which copies cover the extent to its end. They may be in several objects. */
    private long copiedFrom(Extent old) {
        long from = old.span().endOffset();
        for (Extent copy = added.ceiling(old);
                copy != null
                        && copy.piece().equals(old.piece())
                        && copy.span().baseOffset() < from
                        && copy.span().endOffset() >= from
                        && from > old.span().baseOffset();
                copy = added.lower(copy)) {
            from = copy.span().baseOffset();
        }
        return from;
    }
}
