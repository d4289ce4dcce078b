package quire.feature.tiering.backup;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.backup.BackupFolder.Found;
import quire.feature.tiering.backup.SavedTopics.Kept;
import quire.feature.tiering.read.TierVerifier.Fault;
import quire.model.Piece;
import quire.model.PieceIds;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Topic;

/**
 * Puts each partition together from the manifests that would be restored, which are of different moments. It goes by the partition's
 * latest piece, and shows that the manifests have all that this lists. Once all have been added, any thread may ask.
 */
final class RestoredPartitions {
    private static final String MOVED_ON =
            "the partition was moved and then cleaned or trimmed, and its new journal's backup is from before that";

    /**
     * A partition's latest piece.
     *
     * @param leastBytes that the partition held, with what wasn't saved
     * @param mostBytes {@code Long.MAX_VALUE} if the backup doesn't tell
     */
    record Latest(Piece piece, SealedPiece own, long startOffset, long leastBytes, long mostBytes) {}

    /** Names a piece as a list of earlier ones does. */
    private record Row(long partitionId, int number, int journal) {
        static Row of(long pieceId, SealedPiece row) {
            return new Row(PieceIds.partitionOf(pieceId), row.number(), row.journal());
        }
    }

    /** When a journal's manifest was made, by its own clock, and by the wall's at the earliest and the latest. */
    private record Moment(long steadyMillis, long earliestMillis, long latestMillis) {}

    private final SavedTopics topics;
    private final Long2ObjectOpenHashMap<Latest> partitions = new Long2ObjectOpenHashMap<>();
    private final Map<Row, SealedPiece> held = new HashMap<>();
    private final Map<Integer, Moment> moments = new HashMap<>();

    /** Listed pieces whose removals the {@link RemovalSearch} has judged. */
    private final Set<Row> judged = ConcurrentHashMap.newKeySet();

    /** By partition, how far an earlier manifest has it in a piece that came after the latest, and that its journal has dropped since. */
    private final Map<Long, Long> droppedEnds = new ConcurrentHashMap<>();

    RestoredPartitions(SavedTopics topics) {
        this.topics = topics;
    }

    void add(int journal, Found<Manifest> restored) {
        BackupName name = restored.name();
        Manifest manifest = restored.contents();
        moments.put(
                journal,
                new Moment(name.steadyMillis(), name.wallMillis() - manifest.doubtMillis(), name.wallMillis()));
        Map<Long, Long> unsavedOfPieces = new HashMap<>();
        manifest.removals().unsaved().forEach(unsaved -> unsavedOfPieces.put(unsaved.pieceId(), unsaved.bytes()));
        Map<Long, Long> unsavedOfTopics = new HashMap<>();
        manifest.removals().latest().forEach(last -> unsavedOfTopics.put(last.topicNumber(), last.unsavedBytes()));
        manifest.pieces()
                .forEach(saved -> add(
                        saved,
                        unsavedOfPieces.getOrDefault(saved.id(), 0L),
                        unsavedOfTopics.get(Topic.numberOf(saved.id()))));
    }

    private void add(SavedPiece saved, long leastUnsavedBytes, @Nullable Long mostUnsavedBytes) {
        Piece piece = saved.piece();
        SealedPiece own = saved.extent();
        held.put(Row.of(saved.id(), own), own);
        if (!PieceIds.isCopy(saved.id())) {
            long bytes = own.retainedBytes() + piece.bytesInHistory();
            long mostBytes = mostUnsavedBytes == null || piece.sealed() ? Long.MAX_VALUE : bytes + mostUnsavedBytes;
            partitions.merge(
                    PieceIds.partitionOf(saved.id()),
                    new Latest(piece, own, partitionStartOf(saved), bytes + leastUnsavedBytes, mostBytes),
                    (one, other) -> one.piece.number() > other.piece.number() ? one : other);
        }
    }

    /** As that piece has it. */
    static long partitionStartOf(SavedPiece saved) {
        return saved.piece()
                .gaps()
                .skipBack(Objects.requireNonNullElse(saved.piece().oldestRetained(), saved.extent())
                        .startOffset());
    }

    /** The numbers of the topics with a partition that starts later than another journal's manifest has it. */
    LongStream topicsTrimmedElsewhere() {
        return held.entrySet().stream()
                .filter(piece -> latestOf(piece.getKey().partitionId) instanceof Latest latest
                        && latest.startOffset > piece.getValue().startOffset()
                        && latest.own.journal() != piece.getKey().journal)
                .mapToLong(piece -> Topic.numberOf(piece.getKey().partitionId));
    }

    /** Null if no manifest has any piece of it. */
    @Nullable
    Latest latestOf(long partitionId) {
        return partitions.get(partitionId);
    }

    /**
     * Where a piece of an earlier manifest would start. One that the partition still lists may have been freed by the time of its own
     * journal's backup. The caller must judge whatever lies before that.
     */
    long takeStartOf(SavedPiece earlier, Latest latest) {
        if (earlier.piece().number() > latest.piece.number()) {
            droppedEnds.merge(
                    PieceIds.partitionOf(earlier.id()), earlier.extent().endOffset(), Math::max);
        }
        long start = latest.startOffset;
        for (SealedPiece row : latest.piece.history()) {
            if (row.number() == earlier.piece().number()) {
                var key = Row.of(earlier.id(), row);
                long heldFrom = held.get(key) instanceof SealedPiece own
                        ? Math.min(row.endOffset(), own.startOffset())
                        : row.endOffset();
                start = heldFrom > row.startOffset() ? Math.max(start, heldFrom) : start;
                if (earlier.extent().startOffset() <= row.startOffset()) {
                    judged.add(key);
                }
            }
        }
        return earlier.piece().sealed() ? Math.min(start, earlier.extent().endOffset()) : start;
    }

    /** Once the removals have been judged: what the partitions list, and the manifests lack for no reason that they show. */
    List<Fault> gaps(long statedMillis) {
        List<Fault> gaps = new ArrayList<>();
        partitions.forEach((id, latest) -> {
            if (topics.atLast(Topic.numberOf(id)) != null && topics.atMost(Topic.numberOf(id)) instanceof Kept kept) {
                for (SealedPiece row : latest.piece.history()) {
                    if (!row.isEmpty() && (row.isCopy() || mayLackVouchedMessages(row, latest, kept, statedMillis))) {
                        addGapsOf(id, row, gaps);
                    }
                }
                addGapBeforeOwn(id, latest, gaps);
                long droppedEnd = droppedEnds.getOrDefault(id, 0L);
                if (droppedEnd > latest.own.endOffset() && latest.leastBytes < kept.bytes()) {
                    gaps.add(new Fault(id, latest.own.endOffset(), droppedEnd, MOVED_ON));
                }
            }
        });
        return gaps;
    }

    /** A manifest from before the list can lack only messages that came after it. A later one lacks what its journal has freed since. */
    private boolean mayLackVouchedMessages(SealedPiece row, Latest latest, Kept kept, long statedMillis) {
        return moments.get(latest.own.journal()) instanceof Moment listed
                && moments.get(row.journal()) instanceof Moment holder
                && holder.latestMillis >= listed.earliestMillis
                && listed.earliestMillis - (listed.steadyMillis - row.oldestMillis()) < statedMillis
                && latest.leastBytes < kept.bytes();
    }

    /** A sealed piece may have been freed for a cleaned copy that its successor's journal made after its backup. */
    private static void addGapBeforeOwn(long partitionId, Latest latest, List<Fault> gaps) {
        long listedEnd = latest.piece.history().stream()
                .mapToLong(row -> latest.piece.gaps().skip(row.endOffset()))
                .max()
                .orElse(0);
        if (latest.piece.oldestRetained() != null && listedEnd < latest.own.startOffset()) {
            gaps.add(new Fault(partitionId, listedEnd, latest.own.startOffset(), MOVED_ON));
        }
    }

    private void addGapsOf(long partitionId, SealedPiece row, List<Fault> gaps) {
        var key = Row.of(partitionId, row);
        SealedPiece own = held.getOrDefault(key, row.emptied());
        String why = "the partition was %s, and journal %d's backup is from another moment"
                .formatted(row.isCopy() ? "cleaned and moved" : "moved", row.journal());
        if (own.startOffset() > row.startOffset() && !judged.contains(key)) {
            gaps.add(new Fault(partitionId, row.startOffset(), Math.min(own.startOffset(), row.endOffset()), why));
        }
        if (row.isCopy() && own.endOffset() < row.endOffset()) {
            gaps.add(new Fault(partitionId, Math.max(own.endOffset(), row.startOffset()), row.endOffset(), why));
        }
    }
}
