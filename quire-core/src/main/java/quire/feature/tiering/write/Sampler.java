package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.ReadBack;
import quire.feature.tiering.state.Run;
import quire.feature.tiering.state.TierMap;
import quire.flow.Work;
import quire.spi.BucketException;
import quire.spi.PieceView;

/**
 * Reads a few of a journal's blocks in the bucket now and then, drawn at random through its map. What it finds damaged is uploaded again if
 * the disk has it, and reported if not. It looks at that again in each round, so the report lasts for as long as the damage does.
 */
final class Sampler {
    /** A leaf may list nothing but what is dead or retired. */
    private static final int MAX_LEAVES_PER_ROUND = 3;

    private static final int MAX_WATCHED = 4;

    private record Sample(PieceKey piece, long offset) {}

    private final LeaderTerm term;
    private final BucketDamage damage;
    private final Job job;

    /** This and the next two belong to the round that is under way. */
    private final SplittableRandom random;

    /** With how many times running the bucket has refused each, while it served other requests. */
    private final Map<Sample, Integer> watched = new LinkedHashMap<>();

    private final Set<ObjectName> damaged = new LinkedHashSet<>();
    private long lastRoundMillis;

    Sampler(LeaderTerm term, BucketDamage damage) {
        this.term = term;
        this.damage = damage;
        this.job = new Job(term, damage, term.service.samples);
        this.random = new SplittableRandom(term.state.epochId(term.epoch) + term.journal.id());
        // So that journals whose leaderships began together don't keep in step.
        this.lastRoundMillis = term.journal.nowMillis() - random.nextLong(term.times.sampleMillis());
    }

    void tick() {
        long now = term.journal.nowMillis();
        if (now - lastRoundMillis >= term.times.sampleMillis()
                && job.isReady()
                && term.bucket.settings().sampleBlocks() > 0
                && (term.tiers().liveBytes() > 0 || damage.hasSampledDamage())) {
            lastRoundMillis = now;
            job.start(() -> round(term.tiers().map()));
        }
    }

    private CompletableFuture<Void> round(TierMap map) {
        damaged.clear();
        return term.forEach(List.copyOf(watched.keySet()), sample -> checkAgain(map, sample))
                .thenCompose(_ -> draw(map, MAX_LEAVES_PER_ROUND))
                .thenCompose(extents -> term.forEach(extents, extent -> check(extent, anyOffsetOf(extent))))
                .thenRunAsync(() -> damage.onSampled(damaged), term.engine)
                .exceptionallyCompose(failure -> {
                    if (Failures.isLoss(failure)) {
                        term.bucket.traffic().suspectMapOf(term.journal.id());
                    }
                    return failedFuture(failure);
                });
    }

    private CompletableFuture<List<Extent>> draw(TierMap map, int leaves) {
        if (leaves == 0 || map.runs().isEmpty()) {
            return completedFuture(List.of());
        }
        Run run = anyRunOf(map);
        return term.bucket
                .checked(() -> run.tree().anyLeaf(term.bucket.bucket(), random))
                .thenCompose(leaf -> {
                    List<Extent> left = new ArrayList<>(leaf);
                    left.removeIf(extent ->
                            retainedFrom(extent.piece()) >= extent.span().endOffset());
                    List<Extent> drawn = new ArrayList<>();
                    while (drawn.size() < term.bucket.settings().sampleBlocks() && !left.isEmpty()) {
                        drawn.add(left.remove(random.nextInt(left.size())));
                    }
                    return drawn.isEmpty() ? draw(map, leaves - 1) : completedFuture(drawn);
                });
    }

    /** In proportion to its rows. */
    private Run anyRunOf(TierMap map) {
        long row = random.nextLong(1 + map.runs().stream().mapToLong(Run::rows).sum());
        for (Run run : map.runs()) {
            row -= run.rows();
            if (row < 0) {
                return run;
            }
        }
        return map.runs().getLast();
    }

    private long retainedFrom(PieceKey piece) {
        return piece.in(term.state) instanceof PieceView held ? held.startOffset() : Long.MAX_VALUE;
    }

    private long anyOffsetOf(Extent extent) {
        long end = extent.span().endOffset();
        return random.nextLong(
                Math.clamp(retainedFrom(extent.piece()), extent.span().baseOffset(), end - 1), end);
    }

    /** By its offset, since a pass may have put it into another object. */
    private CompletableFuture<Void> checkAgain(TierMap map, Sample sample) {
        List<Extent> found = new ArrayList<>();
        return term.forEach(
                        map.runs(),
                        run -> found.isEmpty() && run.mayHold(sample.piece)
                                ? term.bucket
                                        .checked(() -> run.tree()
                                                .find(
                                                        term.bucket.bucket(),
                                                        sample.piece,
                                                        span -> span.endOffset() > sample.offset,
                                                        1))
                                        .thenAccept(found::addAll)
                                : completedFuture(null))
                .thenCompose(_ -> {
                    if (found.isEmpty()
                            || sample.offset
                                    < Math.max(
                                            retainedFrom(sample.piece),
                                            found.getFirst().span().baseOffset())) {
                        watched.remove(sample);
                        return completedFuture(null);
                    }
                    return check(found.getFirst(), sample.offset);
                });
    }

    private CompletableFuture<Void> check(Extent extent, long offset) {
        var sample = new Sample(extent.piece(), offset);
        return term.inTurn(
                        Work.SCRUB,
                        Math.min(extent.place().length(), term.bucket.settings().blockBytes()))
                .thenCompose(_ -> new ReadBack(term.bucket).blockOf(extent, offset))
                .thenRun(() -> watched.remove(sample))
                .exceptionallyCompose(failure -> {
                    ObjectName object = extent.place().object();
                    if (Failures.isLoss(failure)) {
                        // If a pass has had the object deleted meanwhile, the next finds nothing to mend.
                        damaged.add(object);
                        watch(sample, 0);
                        return completedFuture(null);
                    }
                    return Failures.cause(failure) instanceof BucketException
                            ? term.bucket.confirmUsable().thenRun(() -> onRefused(sample, object))
                            : failedFuture(failure);
                });
    }

    /** A store that finds the damage itself may only hang up, as MinIO does. */
    private void onRefused(Sample sample, ObjectName object) {
        int refusals = watched.getOrDefault(sample, 0) + 1;
        watch(sample, refusals);
        if (refusals >= BucketDamage.REFUSALS_OF_A_LOST_OBJECT) {
            damaged.add(object);
        }
    }

    private void watch(Sample sample, int refusals) {
        if (watched.size() < MAX_WATCHED || watched.containsKey(sample)) {
            watched.put(sample, refusals);
        }
    }
}
