package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import quire.feature.tiering.backup.BackupFolder.Found;
import quire.feature.tiering.backup.RestoredPartitions.Latest;
import quire.feature.tiering.backup.SavedTopics.Kept;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Span;
import quire.model.PieceIds;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Topic;

/**
 * Finds the topics that may have lost messages between the time that a restore states and its backups, which are all later. What the
 * topics' settings of that time let expire, or be cleaned, doesn't count.
 *
 * <p>It is first given each manifest that would be restored. It then compares where each partition would start with the manifests from
 * the stated time on. The last from before that time is its journal's <i>baseline</i>. Once all have been added, any thread may compare.
 */
final class RemovalSearch {
    enum Cause {
        TOPIC_DELETED("the topic was deleted"),
        RECORDS_DELETED("messages that hadn't expired were removed"),
        KEEPS_LESS("its settings were changed to keep less"),
        SIZE_UNKNOWN("the backups don't show whether its size limit or a deletion removed messages"),
        UNEXPLAINED("no backup that is left shows what the topic held, and messages may have been removed");

        final String text;

        Cause(String text) {
            this.text = text;
        }
    }

    /**
     * The manifests of one journal that are compared.
     *
     * @param first the baseline, or else the earliest
     * @param restored the latest
     */
    record Series(int journal, BackupName first, BackupName restored) {}

    private final SavedTopics topics;
    private final SavedObjects objects;
    private final RestoredPartitions partitions;
    private final UnexplainedStarts unexplained;
    private final VanishedPieces vanished;
    private final long untieredMillis;
    private final LongAccumulator firstBackupMillis = new LongAccumulator(Math::min, Long.MAX_VALUE);

    /** By topic number, the wall time of the latest removal that a manifest lists. */
    private final Map<Long, Long> removedMillis = new HashMap<>();

    private final Map<Long, Long> deletedMillis = new HashMap<>();
    private final SortedMap<Long, Cause> found = new ConcurrentSkipListMap<>();

    /** Any topic may have had removals before this wall time. */
    private long unlistedMillis;

    private long lastBackupMillis;

    /** @param untieredMillis an ordinary topic that keeps its messages no longer isn't backed up, and a restore says so */
    RemovalSearch(SavedTopics topics, SavedObjects objects, RestoredPartitions partitions, long untieredMillis) {
        this.untieredMillis = untieredMillis;
        this.topics = topics;
        this.objects = objects;
        this.partitions = partitions;
        this.unexplained = new UnexplainedStarts(partitions);
        this.vanished = new VanishedPieces(topics, partitions);
    }

    void add(Found<Manifest> restored) {
        vanished.add(restored);
        BackupName name = restored.name();
        Removals removals = restored.contents().removals();
        long originMillis = name.wallMillis() - name.steadyMillis();
        lastBackupMillis = Math.max(lastBackupMillis, name.wallMillis());
        if (restored.contents().isOfFirstVersion()) {
            unlistedMillis = Math.max(unlistedMillis, name.wallMillis());
        } else if (!removals.areKnownFromTheStart()) {
            unlistedMillis = Math.max(unlistedMillis, originMillis + removals.knownFromMillis());
        }
        for (Removals.Removal removal : removals.latest()) {
            (removal.isTopicDeleted() ? deletedMillis : removedMillis)
                    .merge(removal.topicNumber(), originMillis + removal.timeMillis(), Math::max);
        }
        for (SavedPiece saved : restored.contents().pieces()) {
            if (topics.atLast(Topic.numberOf(saved.id())) == null) {
                // It was deleted between this backup and the catalog's.
                deletedMillis.put(Topic.numberOf(saved.id()), Long.MAX_VALUE);
            }
        }
    }

    /** A journal may have trimmed a partition after its own backup, and then handed it to one whose backup shows that but lists no removal. */
    void onAllAdded() {
        partitions.topicsTrimmedElsewhere().forEach(number -> removedMillis.put(number, Long.MAX_VALUE));
    }

    private static PieceKey keyOf(SavedPiece saved) {
        return new PieceKey(saved.id(), saved.bornMillis());
    }

    /** A journal has no baseline, or lacks so many manifests after it that its removals aren't all listed. */
    void onManifestsMissing() {
        unexplained.onManifestsMissing();
    }

    private boolean mayHaveRemovals(long topicNumber, long statedMillis) {
        return Math.max(unlistedMillis, removedMillis.getOrDefault(topicNumber, 0L)) > statedMillis
                && isVouchedFor(topicNumber);
    }

    private boolean isVouchedFor(long topicNumber) {
        return !(topics.atMost(topicNumber) instanceof Kept kept)
                || kept.compacts()
                || (topics.atLast(topicNumber) instanceof Kept last && last.compacts())
                || kept.millis() > untieredMillis;
    }

    CompletableFuture<Void> compare(Found<Manifest> earlier, Series series, long statedMillis) {
        BackupName first = series.first;
        BackupName restored = series.restored;
        boolean isBaseline = earlier.name().equals(first) && first.wallMillis() <= statedMillis;
        firstBackupMillis.accumulate(first.wallMillis());
        unexplained.onCompared(series.journal, earlier, statedMillis);
        // Another journal may have decided a trim, as late as its own backup.
        long nowMillis = restored.steadyMillis() + lastBackupMillis - restored.wallMillis();
        long firstCompleteMillis = first.steadyMillis()
                - (earlier.name().wallMillis() - earlier.contents().completeMillis());
        Map<PieceKey, Consumer<Span>> doubts = new HashMap<>();
        for (SavedPiece saved : earlier.contents().pieces()) {
            long number = Topic.numberOf(saved.id());
            if (isBaseline) {
                vanished.onInBaseline(saved);
            }
            if (!(topics.atMost(number) instanceof Kept kept)
                    || kept.topic().name().equals(Topic.GROUPS)) {
                continue;
            }
            if (topics.atLast(number) instanceof Kept later && wouldDropMore(saved, kept, later, nowMillis)) {
                note(number, Cause.KEEPS_LESS);
            }
            if (!mayHaveRemovals(number, statedMillis)) {
                continue;
            }
            if (!(partitions.latestOf(PieceIds.partitionOf(saved.id())) instanceof Latest latest)) {
                // An empty piece goes as soon as it has a successor, whose journal's backup may be older. A table is
                // left out until its first copy is whole.
                if (!saved.extent().isEmpty()
                        || (!saved.piece().sealed() && !kept.compacts() && !vanished.tookNoMore(saved))) {
                    noteGone(number);
                }
                continue;
            }
            boolean isNew =
                    saved.bornMillis() > first.steadyMillis() && saved.piece().number() == 0;
            unexplained.onCompared(saved, latest, isBaseline, isNew);
            if (!kept.compacts()
                    && !saved.piece().sealed()
                    && latest.piece().cleanedEnd() > (isNew ? 0 : saved.piece().cleanedEnd())) {
                note(number, Cause.KEEPS_LESS);
            }
            long from = isNew ? 0 : saved.extent().startOffset();
            long to = partitions.takeStartOf(saved, latest);
            if (from < to && latest.leastBytes() < kept.bytes()) {
                Cause cause = mayBeAtSizeLimit(latest, kept) ? Cause.SIZE_UNKNOWN : Cause.RECORDS_DELETED;
                long expiredMillis = nowMillis - kept.millis();
                boolean wereUnsaved =
                        to > saved.extent().endOffset() || from < saved.extent().startOffset();
                if (wereUnsaved
                        ? firstCompleteMillis > expiredMillis
                        : saved.extent().oldestMillis() > expiredMillis) {
                    note(number, cause);
                } else {
                    doubts.put(keyOf(saved), span -> {
                        if (span.endOffset() > from
                                && span.baseOffset() < to
                                && (span.endOffset() <= to ? span.lastMillis() : span.firstMillis()) > expiredMillis) {
                            note(number, cause);
                        }
                    });
                }
            }
        }
        // Only the map tells how old the last of the removed messages were.
        return doubts.isEmpty()
                ? completedFuture(null)
                : objects.forEachExtent(
                                earlier.contents(),
                                extent -> doubts.getOrDefault(extent.piece(), _ -> {})
                                        .accept(extent.span()))
                        .thenAccept(isMapWhole -> {
                            if (!isMapWhole) {
                                doubts.keySet()
                                        .forEach(piece -> note(Topic.numberOf(piece.pieceId()), Cause.UNEXPLAINED));
                            }
                        });
    }

    /** A compacted piece is saved whole. */
    private static boolean mayBeAtSizeLimit(Latest latest, Kept kept) {
        return kept.bytes() < Long.MAX_VALUE && !kept.compacts() && latest.mostBytes() >= kept.bytes();
    }

    /** Whether the restored cluster would itself remove some of the piece, which the earlier settings kept. */
    private static boolean wouldDropMore(SavedPiece saved, Kept before, Kept after, long nowMillis) {
        SealedPiece own = saved.extent();
        return !own.isEmpty()
                && ((after.compacts() && !before.compacts())
                        || (after.millis() < before.millis() && nowMillis - own.oldestMillis() > after.millis())
                        || (after.bytes() < before.bytes()
                                && own.retainedBytes() + saved.piece().bytesInHistory() > after.bytes()));
    }

    private void noteGone(long topicNumber) {
        note(topicNumber, topics.atLast(topicNumber) == null ? Cause.TOPIC_DELETED : Cause.RECORDS_DELETED);
    }

    private void note(long topicNumber, Cause cause) {
        found.merge(topicNumber, cause, BinaryOperator.minBy(Comparator.naturalOrder()));
    }

    /** Whether the manifests list every removal since then. Those of cluster version 1 don't, nor do those of a leader that has just started. */
    boolean listsAllSince(long statedMillis) {
        return unlistedMillis <= statedMillis;
    }

    /** By topic number, once all have been compared. */
    SortedMap<Long, Cause> result(long statedMillis) {
        if (!listsAllSince(statedMillis)) {
            topics.deleted()
                    .filter(number -> !deletedMillis.containsKey(number))
                    .forEach(number -> note(number, Cause.TOPIC_DELETED));
        }
        deletedMillis.forEach((number, millis) -> {
            if (millis > statedMillis && topics.hasExisted(number)) {
                note(number, Cause.TOPIC_DELETED);
            }
        });
        vanished.topicNumbers(statedMillis, lastBackupMillis)
                .filter(this::isVouchedFor)
                .forEach(this::noteGone);
        if (!vanished.areAllListedSince(statedMillis)) {
            onManifestsMissing();
        }
        long spanMillis = lastBackupMillis - firstBackupMillis.get();
        topics.all()
                .filter(topic -> !topic.name().equals(Topic.GROUPS)
                        && topics.atMost(topic.number()) instanceof Kept kept
                        && unexplained.areIn(kept, spanMillis, number -> mayHaveRemovals(number, statedMillis)))
                .forEach(topic -> note(topic.number(), Cause.UNEXPLAINED));
        return found;
    }
}
