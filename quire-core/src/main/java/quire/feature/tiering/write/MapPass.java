package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import quire.feature.tiering.bucket.DeletionGuard;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.bucket.HiddenKeys;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.state.PassMarks;
import quire.feature.tiering.state.Retirements;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalKind;

/**
 * One pass over a journal's whole map. It retires the objects that are dead, and rewrites those that are lost or mostly dead. A
 * thorough one also erases deleted topics, merges small extents, and compares the map with a listing.
 */
final class MapPass {
    private static final int MAX_ORPHANS = 65_536;

    /**
     * @param isCutShort whether another pass has more of the same to do
     */
    record Result(PassMarks marks, boolean isCutShort) {}

    private final LeaderTerm term;
    private final MapEdit edit;
    private final Orphans orphans;
    private final RetentionClasses classes;

    /** A restore by an earlier release would take an expired object that is gone for a lost one. */
    private final boolean tellsExpiry;

    private final boolean isThorough;
    private final boolean merges;
    private final long beganMillis;
    private final Set<ObjectName> lost;
    private final Set<ObjectName> unreadable;

    /** No upload of this epoch with a lower number was under way when the map was taken. */
    private final long openSequence;

    private final Map<ObjectName, ObjectUse> uses = new LinkedHashMap<>();
    private final Set<ObjectName> otherwiseKnown = new HashSet<>();
    private PassMarks marks;
    private boolean isCutShort;

    /**
     * On the engine thread.
     *
     * @param lost are uploaded again from the disk
     * @param unreadable are left alone, and the pass adds to them, even if it fails
     */
    MapPass(LeaderTerm term, PassMarks marks, boolean isThorough, Set<ObjectName> lost, Set<ObjectName> unreadable) {
        this.term = term;
        this.edit = new MapEdit(term);
        this.orphans = new Orphans(term, edit);
        this.classes = new RetentionClasses(term.service.node.cluster().catalog(), term.bucket.settings());
        this.tellsExpiry = term.service.node.cluster().versions().allows(3);
        this.marks = marks;
        this.isThorough = isThorough;
        this.merges = isThorough && term.journal.row().kind() != JournalKind.HOT;
        this.beganMillis = term.journal.nowMillis();
        this.lost = new HashSet<>(lost);
        this.unreadable = unreadable;
        this.openSequence = term.openSequence();
        edit.map.runs().forEach(run -> otherwiseKnown.add(run.object()));
    }

    CompletableFuture<Result> run() {
        return WatchedFuture.supplyAsync(() -> new MapGaps(term), term.bucket.worker())
                .thenCompose(gaps -> new MapScan(term, edit.map.runs(), edit.map.recent())
                        .forEach(extent -> {
                            gaps.onListed(extent);
                            count(extent);
                        })
                        .thenRun(gaps::requireNone))
                .thenCompose(
                        _ -> isThorough ? compareWithListing().thenCompose(_ -> eraseHidden()) : completedFuture(null))
                .thenComposeAsync(_ -> rewrite(plan()), term.bucket.worker())
                .thenComposeAsync(_ -> commit(), term.bucket.worker())
                .thenApply(_ -> new Result(marks, isCutShort));
    }

    private void count(Extent extent) {
        if (!extent.piece().equals(Retirements.PIECE)) {
            ObjectUse use = uses.computeIfAbsent(extent.place().object(), ObjectUse::new);
            use.count(extent, term.state, classes);
            use.hasExpired = use.hasExpired
                    && use.isDead()
                    && term.service.retentions.hasExpired(extent, classes, beganMillis, beganMillis - term.sinceMillis);
        } else if (extent.span().endOffset() > edit.retirements.deletedEnd()) {
            otherwiseKnown.add(extent.place().object());
        }
    }

    private CompletableFuture<Void> compareWithListing() {
        List<FolderListing.Found> strangers = new ArrayList<>();
        List<ObjectName> live = uses.values().stream()
                .filter(use -> !use.isDead())
                .map(use -> use.name)
                .toList();
        Set<ObjectName> unlisted = new LinkedHashSet<>(live);
        boolean ownsSources = term.restoration().ownsSources();
        Set<Long> usedClusters = unlisted.stream().map(ObjectName::clusterId).collect(Collectors.toSet());
        return FolderListing.forEachPage(term, source -> ownsSources || usedClusters.contains(source), page -> {
                    for (FolderListing.Found found : page) {
                        unlisted.remove(found.name());
                        if (isUnknown(found.name())
                                && (ownsSources || found.name().clusterId() == term.clusterId())
                                && strangers.size() < MAX_ORPHANS) {
                            strangers.add(found);
                        }
                    }
                    return completedFuture(null);
                })
                .thenApplyAsync(
                        _ -> strangers.stream()
                                .filter(stranger -> canNeverCount(stranger.name()))
                                .toList(),
                        term.engine)
                .thenComposeAsync(found -> orphans.retire(found, live), term.bucket.worker())
                .thenRun(() -> lost.addAll(orphans.damaged()))
                .thenCompose(_ -> term.forEach(
                        unlisted.stream().limit(RewritePlan.MAX_OBJECTS).toList(), this::noteIfLost));
    }

    private boolean isUnknown(ObjectName object) {
        return !uses.containsKey(object) && !otherwiseKnown.contains(object);
    }

    private CompletableFuture<Void> eraseHidden() {
        return term.forEach(
                FolderListing.folders(term, _ -> term.restoration().ownsSources()),
                folder -> HiddenKeys.sweep(term.bucket.bucket(), folder, this::eraseOrphans));
    }

    /** Nothing can read a hidden object, so it needs no retirement and no grace. What can never count stays so under any later leader. */
    private CompletableFuture<Void> eraseOrphans(List<String> hidden) {
        var guard = new DeletionGuard(term.service.node, () -> completedFuture(term.log.isOpen()));
        return WatchedFuture.supplyAsync(
                        () -> {
                            term.requireLeading();
                            return hidden.stream()
                                    .flatMap(key -> ObjectName.parse(key).stream())
                                    .filter(object -> isUnknown(object) && canNeverCount(object))
                                    .map(ObjectName::key)
                                    .toList();
                        },
                        term.engine)
                .thenCompose(orphans -> guard.delete(orphans, term.bucket::deleteWhatCanBe));
    }

    /**
     * An object of an epoch that this journal's history lacks may hold messages that were lost with it. It is swept only once that loss has been
     * accepted, and then waits like any other for deletion to be resumed.
     */
    private boolean canNeverCount(ObjectName object) {
        boolean isClosed =
                object.epoch() < term.epoch || (object.epoch() == term.epoch && object.sequence() < openSequence);
        return object.clusterId() != term.clusterId()
                || object.epoch() < Math.min(term.lossEpoch(), term.epoch)
                || (isClosed && term.state.epochId(object.epoch()) == object.epochId());
    }

    private CompletableFuture<?> noteIfLost(ObjectName object) {
        return term.bucket
                .bucket()
                .get(object.key(), 0, 1)
                .handle((_, failure) -> failure != null && Failures.isNoSuchObject(failure) && lost.add(object));
    }

    private Set<ObjectUse> plan() {
        List<ObjectUse> live = uses.values().stream()
                .filter(use -> !use.isDead() && !unreadable.contains(use.name))
                .toList();
        var plan = new RewritePlan(live, term.bucket.settings().objectBytes());
        if (isThorough) {
            plan.erase();
        }
        plan.reclaim();
        if (merges) {
            marks = plan.merge(marks, term.times, term.bucket.settings().blockBytes());
        }
        isCutShort = plan.isCutShort();
        Set<ObjectUse> chosen = new LinkedHashSet<>(plan.chosen());
        live.stream().filter(use -> lost.contains(use.name)).forEach(chosen::add);
        return chosen;
    }

    private CompletableFuture<Void> rewrite(Set<ObjectUse> chosen) {
        Map<Integer, List<ObjectUse>> byClass =
                chosen.stream().collect(Collectors.groupingBy(use -> classes.ofRetention(use.keptMillis)));
        return term.forEach(
                        byClass.values(),
                        objects -> new ExtentCopier(term, edit, orphans, objects, lost, unreadable).run())
                .thenRun(() -> {
                    long deadBytes = 0;
                    for (ObjectUse use : uses.values()) {
                        if (use.isDead() || (chosen.contains(use) && !unreadable.contains(use.name))) {
                            edit.retire(use.name, tellsExpiry && use.hasExpired);
                            unreadable.remove(use.name);
                        } else {
                            deadBytes += use.deadBytes();
                        }
                    }
                    marks = marks.withDeadBytes(deadBytes);
                });
    }

    /** A pass that finds nothing to do writes nothing, so an idle cluster stays silent. */
    private CompletableFuture<Void> commit() {
        if (isThorough && !isCutShort) {
            marks = marks.withPassAt(beganMillis);
        }
        boolean hasInheritedRun = term.restoration().ownsSources()
                && edit.map.runs().stream().anyMatch(run -> run.object().clusterId() != term.clusterId());
        return edit.isEmpty() && !hasInheritedRun ? completedFuture(null) : edit.writeAll(marks);
    }
}
