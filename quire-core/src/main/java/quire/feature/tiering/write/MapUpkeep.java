package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.state.PassMarks;
import quire.feature.tiering.state.TierMap;
import quire.feature.tiering.state.Tiers;

/** Decides what is next done to a journal's map and objects. One thing is done at a time, so each begins with the last one's map. */
final class MapUpkeep {
    /** About 256 KB of the journal's state. */
    private static final int EXTENTS_WORTH_A_RUN = 8192;

    private final LeaderTerm term;
    private final BucketDamage damage;
    private final ObjectCollector collector;
    private final Job runWrites;
    private final Job deletions;
    private final Job passes;

    /** Those found since the last thorough pass ended, so that each is tried again once in a while. */
    private final Set<ObjectName> unreadable = new LinkedHashSet<>();

    /** Ahead of the committed ones after a pass that had nothing to write. */
    private PassMarks marks;

    private CompletableFuture<?> lastChange = completedFuture(null);
    private long recentSinceMillis;
    private long lastPassMillis;
    private boolean isPassCutShort;
    private boolean isMapSuspect;
    private boolean isRebuilding;

    MapUpkeep(LeaderTerm term, BucketDamage damage) {
        this.term = term;
        this.damage = damage;
        this.collector = new ObjectCollector(term);
        this.runWrites = new Job(term, damage, term.service.mapWrites);
        this.deletions = new Job(term, damage, term.service.mapWrites);
        this.passes = new Job(term, damage, term.service.passes);
        this.marks = term.tiers().marks();
        this.recentSinceMillis = term.startOfPeriod(term.times.uploadMillis());
        // The last leader may have been cut off in the pass that is due, and so may the next one, at the same point of
        // a period.
        long pauseMillis = term.times.passPauseMillis();
        this.lastPassMillis = term.startOfPeriod(pauseMillis) - (isThoroughPassDue() ? pauseMillis : 0);
    }

    boolean isRebuilding() {
        return isRebuilding && passes.isRunning();
    }

    void tick(boolean isEvicting) {
        long now = term.journal.nowMillis();
        TierMap map = term.tiers().map();
        if (map.recent().isEmpty()) {
            recentSinceMillis = now;
        }
        // While a pass works they would only hold slots that other journals can use.
        if (lastChange.isDone()) {
            if (runWrites.isReady()
                    && (now - recentSinceMillis >= term.times.uploadMillis()
                            || map.recentExtents() >= EXTENTS_WORTH_A_RUN)) {
                recentSinceMillis = now;
                runWrites.start(() -> unlessBusy(() -> new MapEdit(term).writeRecent(marks)));
            } else if (deletions.isReady() && collector.isDue()) {
                deletions.start(() -> unlessBusy(collector::run));
            }
        }
        if (passes.isReady()) {
            isMapSuspect |= term.bucket.traffic().takeSuspicionOf(term.journal.id());
            isRebuilding = isMapSuspect || damage.isMapLost() || term.tiers().lacksEvictedBatches();
            if (isRebuilding && !isEvicting) {
                passes.start(() -> inTurn(this::rebuild));
            } else if (!isRebuilding && isPassDue(now)) {
                passes.start(() -> inTurn(this::pass));
            }
        }
    }

    private CompletableFuture<Void> unlessBusy(Supplier<CompletableFuture<Void>> change) {
        return lastChange.isDone() ? inTurn(change) : completedFuture(null);
    }

    private CompletableFuture<Void> inTurn(Supplier<CompletableFuture<Void>> change) {
        CompletableFuture<Void> done = lastChange.thenCompose(_ -> {
            term.requireLeading();
            return change.get();
        });
        lastChange = done.handleAsync((_, _) -> true, term.engine);
        return done;
    }

    private boolean isPassDue(long now) {
        if (term.service.arePassesHeld(term.journal.id())
                && damage.toUploadAgain().isEmpty()) {
            return false;
        }
        if (isPassCutShort || !damage.toUploadAgain().isEmpty()) {
            return true;
        }
        Tiers tiers = term.tiers();
        long newlyDeadBytes = tiers.storedBytes() - tiers.liveBytes() - marks.deadBytes();
        return now - lastPassMillis >= term.times.passPauseMillis()
                && (isThoroughPassDue() || newlyDeadBytes > tiers.liveBytes() / 32);
    }

    private boolean isThoroughPassDue() {
        return term.journal.nowMillis() - marks.passMillis() >= term.times.passMillis();
    }

    private CompletableFuture<Void> pass() {
        Set<ObjectName> lost = Set.copyOf(damage.toUploadAgain());
        boolean isThorough = isThoroughPassDue();
        return new MapPass(term, marks, isThorough, lost, unreadable)
                .run()
                .thenAcceptAsync(
                        result -> {
                            marks = result.marks();
                            isPassCutShort = result.isCutShort();
                            lastPassMillis = term.journal.nowMillis();
                            damage.onMapReadWhole();
                            damage.toUploadAgain().removeAll(lost);
                            Set<ObjectName> reported = new LinkedHashSet<>(unreadable);
                            if (isThorough && !isPassCutShort) {
                                unreadable.clear();
                            } else {
                                reported.addAll(damage.unreadable());
                            }
                            damage.setUnreadable(reported);
                            // Backups wait for these, so each is tried again whenever its proof has failed.
                            unreadable.removeIf(term.tiers().proofs()::awaits);
                        },
                        term.engine);
    }

    private CompletableFuture<Void> rebuild() {
        return new MapRebuild(term, damage)
                .run()
                .thenRunAsync(
                        () -> {
                            isMapSuspect = false;
                            marks = term.tiers().marks();
                            damage.onMapReadWhole();
                        },
                        term.engine);
    }
}
