package quire.feature.tiering.backup;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import quire.feature.tiering.backup.BackupFolder.Found;
import quire.feature.tiering.backup.RestoredPartitions.Latest;
import quire.feature.tiering.backup.SavedTopics.Kept;
import quire.feature.tiering.state.DroppedPieces;
import quire.model.PieceIds;
import quire.model.entry.SavedPiece;
import quire.model.metadata.Topic;

/**
 * Finds the pieces that their journals have dropped since the stated time, and whose successors the restore lacks. No manifest need ever
 * have shown one. Those from before cluster version 4 list no drops, which leaves only the inferences of {@link UnexplainedStarts}.
 */
final class VanishedPieces {
    private record Whole(long partitionId, int number, long endOffset) {
        static Whole of(SavedPiece saved) {
            return new Whole(
                    PieceIds.partitionOf(saved.id()),
                    saved.piece().number(),
                    saved.extent().endOffset());
        }
    }

    private final SavedTopics topics;
    private final RestoredPartitions partitions;

    /** The wall time of each drop, which errs late. */
    private final Map<Whole, Long> drops = new HashMap<>();

    private final Set<Whole> judged = ConcurrentHashMap.newKeySet();

    private long forgottenMillis;

    VanishedPieces(SavedTopics topics, RestoredPartitions partitions) {
        this.topics = topics;
        this.partitions = partitions;
    }

    void add(Found<Manifest> restored) {
        long originMillis = restored.name().wallMillis() - restored.name().steadyMillis();
        DroppedPieces.Listed dropped = restored.contents().dropped();
        if (dropped.forgottenMillis() > 0) {
            forgottenMillis = Math.max(forgottenMillis, originMillis + dropped.forgottenMillis());
        }
        dropped.pieces()
                .forEach(piece -> drops.put(
                        new Whole(piece.partitionId(), piece.number(), piece.endOffset()),
                        originMillis + piece.droppedMillis()));
    }

    /** A piece that had ended by its journal's baseline is judged by what that shows. Any thread may tell of one. */
    void onInBaseline(SavedPiece saved) {
        if (tookNoMore(saved)) {
            judged.add(Whole.of(saved));
        }
    }

    /** Whether it is known to have been dropped with no later message than it has there. */
    boolean tookNoMore(SavedPiece saved) {
        return drops.containsKey(Whole.of(saved));
    }

    boolean areAllListedSince(long statedMillis) {
        return forgottenMillis <= statedMillis;
    }

    /** The numbers of their topics, but for those whose messages from before the stated time had all expired by the latest backup. */
    LongStream topicNumbers(long statedMillis, long lastBackupMillis) {
        return drops.entrySet().stream()
                .filter(drop -> drop.getValue() > statedMillis && !judged.contains(drop.getKey()))
                .map(Map.Entry::getKey)
                .filter(piece -> topics.atMost(Topic.numberOf(piece.partitionId)) instanceof Kept kept
                        && kept.millis() > lastBackupMillis - statedMillis
                        && isMissing(piece, kept))
                .mapToLong(piece -> Topic.numberOf(piece.partitionId));
    }

    private boolean isMissing(Whole piece, Kept kept) {
        return !(partitions.latestOf(piece.partitionId) instanceof Latest latest)
                || (latest.piece().number() < piece.number && latest.leastBytes() < kept.bytes());
    }
}
