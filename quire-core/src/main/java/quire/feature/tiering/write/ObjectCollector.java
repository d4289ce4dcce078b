package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.state.Retirements;
import quire.feature.tiering.state.Run;
import quire.feature.tiering.state.TierEntry;
import quire.model.metadata.JournalRow;
import quire.spi.Bucket;

/**
 * Deletes retired objects. It is the only code that deletes one, and takes nothing but what a committed entry has retired.
 *
 * <p>They go in order, once no kept backup needs them. Those that have expired are deleted ahead of their turn, and once more in it.
 */
final class ObjectCollector {
    private final LeaderTerm term;

    /** The expired ones with lower numbers are gone. A new leader begins again. */
    private long expiredEnd;

    ObjectCollector(LeaderTerm term) {
        this.term = term;
    }

    boolean isDue() {
        return deletableEnd() > deletedEnd() || deletableExpiredEnd() > Math.max(expiredEnd, deletedEnd());
    }

    private long deletedEnd() {
        return term.tiers().retirements().deletedEnd();
    }

    private long deletableEnd() {
        return deletableEnd(term.service.keptFrom(term.journal.id()));
    }

    private long deletableExpiredEnd() {
        return deletableEnd(term.service.expiredKeptFrom(term.journal.id()));
    }

    private long deletableEnd(long keptFromPosition) {
        Retirements retirements = term.tiers().retirements();
        // What looks dead after a loss may be the only copy of what was lost.
        if (term.service.node.cluster().acceptedLosses().holdsDeletions()) {
            return retirements.deletedEnd();
        }
        JournalRow row = term.journal.row();
        long grace = row.inSync().size() < row.replicas().size()
                ? term.times.graceForLaggardMillis()
                : term.times.graceMillis();
        return retirements.endBefore(
                Math.min(term.state.position(), keptFromPosition), term.journal.nowMillis() - grace);
    }

    /** A node that was cut off may not have heard of an accepted loss, so it first shows that its metadata is current. */
    CompletableFuture<Void> run() {
        return term.service.node.barrier().sync().thenCompose(isCurrent -> {
            term.requireLeading();
            if (!isCurrent || !isDue()) {
                return term.pause();
            }
            return deletableEnd() > deletedEnd() ? deleteInTurn() : deleteExpired();
        });
    }

    private CompletableFuture<Void> deleteInTurn() {
        long end = Math.min(deletableEnd(), deletedEnd() + Bucket.MAX_KEYS);
        return delete(deletedEnd(), end, _ -> true)
                .thenComposeAsync(_ -> term.commit(new TierEntry.ObjectsDeleted(end)), term.engine);
    }

    private CompletableFuture<Void> deleteExpired() {
        long from = Math.max(expiredEnd, deletedEnd());
        long end = Math.min(deletableExpiredEnd(), from + Bucket.MAX_KEYS);
        return delete(from, end, Retirements::hasExpired).thenRunAsync(() -> expiredEnd = end, term.engine);
    }

    private CompletableFuture<Void> delete(long from, long end, Predicate<Extent> isChosen) {
        List<Run> runs = term.tiers().map().runs().stream()
                .filter(run -> run.mayHold(Retirements.PIECE))
                .toList();
        Predicate<Extent> isBeforeEnd =
                row -> row.piece().equals(Retirements.PIECE) && row.span().endOffset() <= end;
        Map<Long, List<String>> keysByCluster = new TreeMap<>();
        boolean ownsSources = term.restoration().ownsSources();
        return new MapScan(term, runs, List.of(), piece -> piece.equals(Retirements.PIECE) ? from : 0)
                .whileWanted(rows -> {
                    rows.stream()
                            .takeWhile(isBeforeEnd)
                            .filter(row -> row.span().endOffset() > from && isChosen.test(row))
                            .map(row -> row.place().object())
                            .filter(object -> ownsSources || object.clusterId() == term.clusterId())
                            .forEach(object -> keysByCluster
                                    .computeIfAbsent(object.clusterId(), _ -> new ArrayList<>())
                                    .add(object.key()));
                    return completedFuture(isBeforeEnd.test(rows.getLast()));
                })
                .thenCompose(_ -> term.forEach(keysByCluster.values(), term.bucket::deleteWhatCanBe));
    }
}
