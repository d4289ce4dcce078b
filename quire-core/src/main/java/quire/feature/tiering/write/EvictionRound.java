package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import quire.feature.tiering.bucket.AtOnce;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.ReadBack;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.state.Proofs;
import quire.feature.tiering.state.Run;
import quire.feature.tiering.state.TierMap;
import quire.flow.Work;
import quire.model.WatchedFuture;
import quire.spi.BucketException;
import quire.spi.PieceView;

/**
 * Finds the extents that are old enough to be evicted, and checks their objects. It goes through the map as a reader will, so nothing
 * is evicted that the bucket hasn't just shown the way to. It reads them all back, and an unproven object waits. A rebuild can't wait
 * for that, so there a proven object takes one small GET.
 */
final class EvictionRound {
    private static final int MAX_EXTENTS = 32_768;

    private static final int MAX_OBJECTS = 256;

    /** So that a long backlog frees its space step by step. */
    static final int MAX_READ_WHOLE = 16;

    private static final int SMALL_GETS_AT_ONCE = 16;

    /** More than this look like an outage. */
    private static final int REFUSALS_WITHOUT_DOUBT = 4;

    private final LeaderTerm term;
    private final TierMap map;
    private final Proofs proofs;
    private final Set<ObjectName> unproven;
    private final int lossEpoch;
    private final long upToMillis;
    private final boolean isForRebuild;
    private final Set<Run> spentRuns;

    /** Without a gap from each piece's local start. */
    private final Map<PieceKey, List<Extent>> due = new LinkedHashMap<>();

    private final Map<ObjectName, List<Extent>> dueByObject = new LinkedHashMap<>();
    private final Set<ObjectName> toReadWhole = new LinkedHashSet<>();

    /** Those for which the bucket gave an error, which says nothing of what it holds. */
    private final Set<ObjectName> refused = Collections.synchronizedSet(new LinkedHashSet<>());

    private final Set<ObjectName> lost = Collections.synchronizedSet(new LinkedHashSet<>());
    private int dueExtents;
    private boolean isCutShort;
    private long localExtents;
    private long oldestLeftMillis = Long.MAX_VALUE;

    /** @param spentRuns are left out, and the round brings them up to date */
    EvictionRound(LeaderTerm term, long upToMillis, boolean isForRebuild, Set<Run> spentRuns) {
        this.isForRebuild = isForRebuild;
        this.term = term;
        this.map = term.tiers().map();
        this.proofs = term.tiers().proofs();
        this.unproven = proofs.unprovenObjects().collect(Collectors.toSet());
        this.lossEpoch = term.lossEpoch();
        this.upToMillis = upToMillis;
        this.spentRuns = spentRuns;
    }

    CompletableFuture<Void> run() {
        spentRuns.retainAll(map.runs());
        var readBack = new ReadBack(term.bucket);
        return term.forEach(
                        map.runs().stream()
                                .filter(run -> !spentRuns.contains(run))
                                .toList(),
                        this::search)
                .thenRunAsync(
                        () -> map.recent().forEach(directory -> directory.forEach(this::consider)),
                        term.bucket.worker())
                .thenCompose(_ -> checkEach(
                        dueByObject.keySet().stream()
                                .filter(object -> !toReadWhole.contains(object))
                                .toList(),
                        SMALL_GETS_AT_ONCE,
                        readBack::lastFrameOf))
                .thenCompose(_ ->
                        checkEach(List.copyOf(toReadWhole), MAX_READ_WHOLE, extents -> readWhole(extents, readBack)))
                .thenCompose(_ -> due.isEmpty() ? completedFuture(null) : term.bucket.confirmUsable());
    }

    private CompletableFuture<Void> readWhole(List<Extent> extents, ReadBack readBack) {
        long bytes =
                extents.stream().mapToLong(extent -> extent.place().length()).sum();
        return completedFuture(extents)
                .thenComposeAsync(
                        _ -> term.service.wholeReads.run(
                                () -> term.inTurn(Work.PROOF, bytes).thenCompose(_ -> readBack.extents(extents))),
                        term.engine);
    }

    private CompletableFuture<Void> search(Run run) {
        long before = localExtents;
        return new MapScan(term, List.of(run), List.of(), this::localStart)
                .forEach(this::consider)
                .thenRun(() -> {
                    if (localExtents == before) {
                        spentRuns.add(run);
                    }
                });
    }

    private long localStart(PieceKey piece) {
        return piece.in(term.state) instanceof PieceView held ? held.localStart() : Long.MAX_VALUE;
    }

    private void consider(Extent extent) {
        Span span = extent.span();
        long localStart = localStart(extent.piece());
        if (span.endOffset() <= localStart) {
            return;
        }
        localExtents++;
        long reached = due.get(extent.piece()) instanceof List<Extent> chain
                ? chain.getLast().span().endOffset()
                : 0;
        ObjectName object = extent.place().object();
        boolean isDue = span.lastMillis() <= upToMillis
                && span.baseOffset() <= Math.max(reached, localStart)
                && !unproven.contains(object);
        boolean fits = dueExtents < MAX_EXTENTS
                && (dueByObject.containsKey(object)
                        || (dueByObject.size() < MAX_OBJECTS && toReadWhole.size() < MAX_READ_WHOLE));
        isCutShort |= isDue && !fits;
        if (!isDue || !fits) {
            oldestLeftMillis = Math.min(oldestLeftMillis, span.lastMillis());
            return;
        }
        dueExtents++;
        if (!dueByObject.containsKey(object) && !(isForRebuild && isProven(object))) {
            toReadWhole.add(object);
        }
        due.computeIfAbsent(extent.piece(), _ -> new ArrayList<>()).add(extent);
        dueByObject.computeIfAbsent(object, _ -> new ArrayList<>()).add(extent);
    }

    /** The entries that were lost may have retired an object, or found it damaged. So no proof outlasts an accepted loss. */
    private boolean isProven(ObjectName object) {
        return proofs.covers(object) && object.epoch() >= lossEpoch;
    }

    private CompletableFuture<Void> checkEach(
            List<ObjectName> objects, int atOnce, Function<List<Extent>, CompletableFuture<Void>> check) {
        return AtOnce.forEach(objects, atOnce, term.bucket.worker(), object -> {
            term.requireLeading();
            return check.apply(dueByObject.get(object)).exceptionallyCompose(failure -> onFailed(object, failure));
        });
    }

    private CompletableFuture<Void> onFailed(ObjectName object, Throwable failure) {
        if (!Failures.isLoss(failure) && !(Failures.cause(failure) instanceof BucketException)) {
            return WatchedFuture.failedFuture(failure);
        }
        (Failures.isLoss(failure) ? lost : refused).add(object);
        // An outage ends the round.
        return refused.size() > REFUSALS_WITHOUT_DOUBT ? term.bucket.confirmUsable() : completedFuture(null);
    }

    boolean isCutShort() {
        return isCutShort;
    }

    long oldestLeftMillis() {
        return lost.isEmpty() && refused.isEmpty() ? oldestLeftMillis : Math.min(oldestLeftMillis, upToMillis);
    }

    Set<ObjectName> refused() {
        return refused;
    }

    Set<ObjectName> lost() {
        return lost;
    }

    /** What may go of each piece, by its id: all up to the first object that failed. For the engine thread. */
    Map<Long, Span> checked() {
        Map<Long, Span> spans = new LinkedHashMap<>();
        due.forEach((piece, chain) -> chain.stream()
                .takeWhile(extent -> !lost.contains(extent.place().object())
                        && !refused.contains(extent.place().object()))
                .map(Extent::span)
                .reduce(Span::through)
                .filter(all -> all.endOffset() > localStart(piece))
                .ifPresent(all -> spans.put(piece.pieceId(), all)));
        return spans;
    }
}
