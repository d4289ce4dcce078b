package quire.feature.tiering.backup;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quire.feature.tiering.backup.BackupFolder.Found;
import quire.feature.tiering.backup.RestoredPartitions.Latest;
import quire.feature.tiering.backup.SavedTopics.Kept;
import quire.model.PieceIds;
import quire.model.entry.SavedPiece;
import quire.model.metadata.Topic;

/**
 * Finds the partitions that would come back without their first offsets, their last or any, though no manifest shows what became of those.
 * The {@link RemovalSearch} can judge only what some manifest has. Any thread may tell it of those that are compared.
 */
final class UnexplainedStarts {
    private final RestoredPartitions partitions;

    /** The ids of the partitions that started no earlier at the stated time. */
    private final Set<Long> unchanged = ConcurrentHashMap.newKeySet();

    /** Of those whose removals are all judged, unless a journal's manifests are missing. */
    private final Set<Long> judged = ConcurrentHashMap.newKeySet();

    /** By topic number, the journals that have dropped their last piece of it since the stated time. */
    private final Map<Long, Set<Integer>> dropped = new ConcurrentHashMap<>();

    /** By topic number, the journals in which the manifests show a piece of it. */
    private final Map<Long, Set<Integer>> shown = new ConcurrentHashMap<>();

    /** For each partition whose latest piece is sealed, the journals in which the manifests show its pieces. */
    private final Map<Long, Set<Integer>> knownHolders = new ConcurrentHashMap<>();

    private volatile boolean lacksManifests;

    UnexplainedStarts(RestoredPartitions partitions) {
        this.partitions = partitions;
    }

    /** Nothing shows what some journal held at the stated time. */
    void onManifestsMissing() {
        lacksManifests = true;
    }

    void onCompared(int journal, Found<Manifest> earlier, long statedMillis) {
        long originMillis = earlier.name().wallMillis() - earlier.name().steadyMillis();
        Set<Long> held = earlier.contents().pieces().stream()
                .map(saved -> Topic.numberOf(saved.id()))
                .collect(Collectors.toSet());
        held.forEach(number -> shown.computeIfAbsent(number, _ -> ConcurrentHashMap.newKeySet())
                .add(journal));
        earlier.contents().removals().latest().stream()
                .filter(last -> originMillis + last.timeMillis() > statedMillis && !held.contains(last.topicNumber()))
                .forEach(last -> dropped.computeIfAbsent(last.topicNumber(), _ -> ConcurrentHashMap.newKeySet())
                        .add(journal));
    }

    /** @param isNew whether the partition was first written after its journal's baseline */
    void onCompared(SavedPiece saved, Latest latest, boolean isInBaseline, boolean isNew) {
        long id = PieceIds.partitionOf(saved.id());
        if (latest.piece().sealed()) {
            Set<Integer> holders = knownHolders.computeIfAbsent(id, _ -> ConcurrentHashMap.newKeySet());
            holders.add(saved.extent().journal());
            saved.piece().history().forEach(row -> holders.add(row.journal()));
        }
        if (PieceIds.isCopy(saved.id()) || !(isInBaseline || isNew)) {
            return;
        }
        if (isInBaseline && latest.startOffset() <= RestoredPartitions.partitionStartOf(saved)) {
            unchanged.add(id);
        } else if (!saved.piece().sealed()
                || latest.startOffset() <= saved.extent().endOffset()) {
            judged.add(id);
        }
    }

    /**
     * @param spanMillis from the earliest baseline to the latest backup. A partition that no baseline has is no older.
     * @param mayHaveRemovals since the stated time, by topic number. A topic that has grown has several, and only these were compared.
     */
    boolean areIn(Kept kept, long spanMillis, LongPredicate mayHaveRemovals) {
        Topic topic = kept.topic();
        boolean mayHaveExpired = !lacksManifests && kept.millis() <= spanMillis;
        return IntStream.range(0, topic.partitionCount()).anyMatch(index -> {
            long id = topic.partitionId(index);
            if (!mayHaveRemovals.test(Topic.numberOf(id))) {
                return false;
            }
            Set<Integer> droppers = mayHaveExpired ? Set.of() : dropped.getOrDefault(Topic.numberOf(id), Set.of());
            if (!(partitions.latestOf(id) instanceof Latest latest)) {
                // A piece that the manifests show explains the drop, and is judged by itself. But tables that were
                // moved
                // together are also cleaned together.
                int journal = topic.birthJournal(index);
                boolean isExplained = !kept.compacts()
                        && shown.getOrDefault(Topic.numberOf(id), Set.of()).contains(journal);
                return lacksManifests || (droppers.contains(journal) && !isExplained);
            }
            if (latest.piece().sealed()
                    && latest.leastBytes() < kept.bytes()
                    && (lacksManifests
                            || !knownHolders.getOrDefault(id, Set.of()).containsAll(droppers))) {
                // Its successor may have come and gone.
                return true;
            }
            return latest.startOffset() > 0
                    && latest.leastBytes() < kept.bytes()
                    && !unchanged.contains(id)
                    && !mayHaveExpired
                    && (lacksManifests || !judged.contains(id));
        });
    }
}
