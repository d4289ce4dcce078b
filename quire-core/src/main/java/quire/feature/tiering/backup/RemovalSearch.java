package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.backup.BackupFolder.Found;
import quire.feature.tiering.backup.SavedTopics.Kept;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Span;
import quire.model.Piece;
import quire.model.PieceIds;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Topic;

/**
 * Finds the topics that may have lost messages between the time that a restore states and its backups, which are all later. What the
 * topics' settings of that time let expire, or be cleaned, doesn't count.
 *
 * <p>It is first given each manifest that would be restored, from which it learns where each partition would start. It then compares
 * that with the manifests from the stated time on. Once all have been added, any thread may compare.
 */
final class RemovalSearch {
    enum Cause {
        TOPIC_DELETED("the topic was deleted"),
        RECORDS_DELETED("messages that hadn't expired were removed"),
        KEEPS_LESS("its settings were changed to keep less"),
        COPY_MISSED("a partition was cleaned and moved"),
        SIZE_UNKNOWN("the backups don't show whether its size limit or a deletion removed messages");

        final String text;

        Cause(String text) {
            this.text = text;
        }
    }

    /**
     * A partition's latest piece, by which a restore goes.
     *
     * @param leastBytes that the partition held, with what wasn't saved
     * @param mostBytes {@code Long.MAX_VALUE} if the backup doesn't tell
     */
    private record Latest(Piece piece, long startOffset, long leastBytes, long mostBytes) {}

    private final SavedTopics topics;
    private final SavedObjects objects;
    private final Long2ObjectOpenHashMap<Latest> partitions = new Long2ObjectOpenHashMap<>();
    private final Map<PieceKey, Long> heldStarts = new HashMap<>();

    /** The numbers of the cleaned copies that would be restored, by id. */
    private final Map<Long, Set<Integer>> heldCopies = new HashMap<>();

    /** By topic number, the wall time of the latest removal that a manifest lists. */
    private final Map<Long, Long> removedMillis = new HashMap<>();

    private final Map<Long, Long> deletedMillis = new HashMap<>();
    private final SortedMap<Long, Cause> found = new ConcurrentSkipListMap<>();

    /** Any topic may have had removals before this wall time. */
    private long unlistedMillis;

    private long lastBackupMillis;

    RemovalSearch(SavedTopics topics, SavedObjects objects) {
        this.topics = topics;
        this.objects = objects;
    }

    void add(Found<Manifest> restored) {
        BackupName name = restored.name();
        Removals removals = restored.contents().removals();
        long originMillis = name.wallMillis() - name.steadyMillis();
        lastBackupMillis = Math.max(lastBackupMillis, name.wallMillis());
        unlistedMillis = Math.max(
                unlistedMillis,
                restored.contents().isOfFirstVersion() ? name.wallMillis() : originMillis + removals.knownFromMillis());
        Map<Long, Long> unsavedOfPieces = new HashMap<>();
        removals.unsaved().forEach(unsaved -> unsavedOfPieces.put(unsaved.pieceId(), unsaved.bytes()));
        Map<Long, Long> unsavedOfTopics = new HashMap<>();
        for (Removals.Removal removal : removals.latest()) {
            unsavedOfTopics.put(removal.topicNumber(), removal.unsavedBytes());
            (removal.isTopicDeleted() ? deletedMillis : removedMillis)
                    .merge(removal.topicNumber(), originMillis + removal.timeMillis(), Math::max);
        }
        restored.contents()
                .pieces()
                .forEach(saved -> add(
                        saved,
                        unsavedOfPieces.getOrDefault(saved.id(), 0L),
                        unsavedOfTopics.get(Topic.numberOf(saved.id()))));
    }

    private void add(SavedPiece saved, long leastUnsavedBytes, @Nullable Long mostUnsavedBytes) {
        Piece piece = saved.piece();
        SealedPiece own = saved.extent();
        if (topics.atLast(Topic.numberOf(saved.id())) == null) {
            // It was deleted between this backup and the catalog's.
            deletedMillis.put(Topic.numberOf(saved.id()), Long.MAX_VALUE);
        }
        heldStarts.put(keyOf(saved), own.startOffset());
        if (PieceIds.isCopy(saved.id())) {
            heldCopies.computeIfAbsent(saved.id(), _ -> new HashSet<>()).add(piece.number());
        } else {
            long start = piece.gaps()
                    .skipBack(Objects.requireNonNullElse(piece.oldestRetained(), own)
                            .startOffset());
            long bytes = own.retainedBytes() + piece.bytesInHistory();
            long mostBytes = mostUnsavedBytes == null || piece.sealed() ? Long.MAX_VALUE : bytes + mostUnsavedBytes;
            partitions.merge(
                    PieceIds.partitionOf(saved.id()),
                    new Latest(piece, start, bytes + leastUnsavedBytes, mostBytes),
                    (one, other) -> one.piece.number() > other.piece.number() ? one : other);
        }
    }

    private static PieceKey keyOf(SavedPiece saved) {
        return new PieceKey(saved.id(), saved.bornMillis());
    }

    /**
     * @param restored names the backup of the same journal that would be restored, which may be this one
     * @param first names the earliest that is compared
     */
    CompletableFuture<Void> compare(Found<Manifest> earlier, BackupName first, BackupName restored, long statedMillis) {
        // Another journal may have decided a trim, as late as its own backup.
        long nowMillis = restored.steadyMillis() + lastBackupMillis - restored.wallMillis();
        long firstCompleteMillis = first.steadyMillis()
                - (earlier.name().wallMillis() - earlier.contents().completeMillis());
        Map<PieceKey, Consumer<Span>> doubts = new HashMap<>();
        for (SavedPiece saved : earlier.contents().pieces()) {
            long number = Topic.numberOf(saved.id());
            if (!(topics.atFirst(number) instanceof Kept kept)
                    || kept.topic().name().equals(Topic.GROUPS)) {
                continue;
            }
            if (topics.atLast(number) instanceof Kept later && wouldDropMore(saved, kept, later, nowMillis)) {
                note(number, Cause.KEEPS_LESS);
            }
            if (Math.max(unlistedMillis, removedMillis.getOrDefault(number, 0L)) <= statedMillis) {
                continue;
            }
            if (!(partitions.get(PieceIds.partitionOf(saved.id())) instanceof Latest latest)) {
                // An empty piece goes as soon as it has a successor, whose journal's backup may be older. A table is
                // left out until its first copy is whole.
                if (!saved.extent().isEmpty() || (!saved.piece().sealed() && !kept.compacts())) {
                    note(number, topics.atLast(number) == null ? Cause.TOPIC_DELETED : Cause.RECORDS_DELETED);
                }
                continue;
            }
            boolean isNew =
                    saved.bornMillis() > first.steadyMillis() && saved.piece().number() == 0;
            if (!kept.compacts()
                    && !saved.piece().sealed()
                    && latest.piece.cleanedEnd() > (isNew ? 0 : saved.piece().cleanedEnd())) {
                note(number, Cause.KEEPS_LESS);
            }
            long from = isNew ? 0 : saved.extent().startOffset();
            long to = restoredStart(saved, latest);
            if (from < to && latest.leastBytes < kept.bytes()) {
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
                        extent -> doubts.getOrDefault(extent.piece(), _ -> {}).accept(extent.span()));
    }

    /** A compacted piece is saved whole. */
    private static boolean mayBeAtSizeLimit(Latest latest, Kept kept) {
        return kept.bytes() < Long.MAX_VALUE && !kept.compacts() && latest.mostBytes >= kept.bytes();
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

    /** A piece that the partition still lists may have been freed by the time of its own journal's backup. */
    private long restoredStart(SavedPiece saved, Latest latest) {
        long start = latest.startOffset;
        for (SealedPiece row : latest.piece.history()) {
            if (row.number() == saved.piece().number()) {
                long held = Math.min(row.endOffset(), heldStarts.getOrDefault(keyOf(saved), Long.MAX_VALUE));
                start = held > row.startOffset() ? Math.max(start, held) : start;
            }
        }
        return saved.piece().sealed() ? Math.min(start, saved.extent().endOffset()) : start;
    }

    /** A piece is saved only after the copies that it lists, but backups that are chosen by wrong clocks can have it without them. */
    void findMissedCopies() {
        partitions.forEach((id, latest) -> {
            if (topics.atLast(Topic.numberOf(id)) != null
                    && latest.piece.history().stream()
                            .anyMatch(row -> row.isCopy()
                                    && !row.isEmpty()
                                    && !heldCopies
                                            .getOrDefault(PieceIds.of(id, row.number()), Set.of())
                                            .contains(row.number()))) {
                note(Topic.numberOf(id), Cause.COPY_MISSED);
            }
        });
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
        return found;
    }
}
