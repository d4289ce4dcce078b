package quire.feature.tiering.backup;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import quire.feature.producers.SavedProducers;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.state.Tiers;
import quire.model.PieceIds;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;
import quire.model.entry.Section;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.partition.Partition;

/**
 * Lists a journal's pieces a few at a time, while entries go on being applied. Each step also lists again those that have changed
 * since the one before, so after the last it has them all as they are at one position. The engine thread takes the steps, and any may
 * read the result.
 */
public final class PieceListing {
    /**
     * @param whole the piece up to its end, whether or not that is in the bucket
     * @param untieredSinceMillis no batch that waits for its upload is older, by those settings of the topic
     */
    public record Listed(SavedPiece whole, @Nullable Topic topic, Tiers.TieredEnd tiered, long untieredSinceMillis) {
        PieceKey key() {
            return new PieceKey(whole.id(), whole.bornMillis());
        }

        SavedPiece upToEnd(int journal) {
            return upTo(whole.extent().endOffset(), whole.bytesEver(), journal);
        }

        SavedPiece upToTieredEnd(int journal) {
            return tiered.offset() > whole.extent().startOffset()
                    ? upTo(tiered.offset(), tiered.bytesBefore(), journal)
                    : upTo(whole.extent().startOffset(), bytesBeforeStart(), journal);
        }

        private SavedPiece upTo(long end, long bytesEver, int journal) {
            SealedPiece all = whole.extent();
            var extent = new SealedPiece(
                    all.number(),
                    journal,
                    all.startOffset(),
                    end,
                    bytesEver - bytesBeforeStart(),
                    all.oldestMillis(),
                    all.maxTimestamp(),
                    all.startEpoch(),
                    all.lastEpoch());
            return new SavedPiece(
                    whole.id(),
                    whole.bornMillis(),
                    whole.piece(),
                    extent,
                    bytesEver,
                    SavedProducers.cutTo(all.startOffset(), end, whole.sections()));
        }

        long bytesBeforeStart() {
            return whole.bytesEver() - whole.extent().retainedBytes();
        }
    }

    private final JournalState state;
    private final Catalog catalog;
    private final LongUnaryOperator untieredSinceMillis;
    private final Iterator<Partition> unvisited;
    private final Long2ObjectMap<Listed> listed;
    private final Long2ObjectMap<Partition> cleaned = new Long2ObjectLinkedOpenHashMap<>();
    private final LongSet due = new LongLinkedOpenHashSet();
    private final LongConsumer watcher = due::add;

    public PieceListing(JournalState state, Catalog catalog, LongUnaryOperator untieredSinceMillis) {
        this.state = state;
        this.catalog = catalog;
        this.untieredSinceMillis = untieredSinceMillis;
        this.unvisited = state.partitions().iterator();
        this.listed = new Long2ObjectLinkedOpenHashMap<>(state.partitionCount());
        state.watchPieces(watcher);
    }

    /** Returns whether the list is now whole. */
    public boolean step(int newPieces, long nowMillis) {
        for (int i = 0; i < newPieces && unvisited.hasNext(); i++) {
            due.add(unvisited.next().id());
        }
        Map<Long, List<Section>> sections = state.sectionsForBackup(due, nowMillis);
        due.forEach((long id) -> list(id, sections.getOrDefault(id, List.of())));
        due.clear();
        return !unvisited.hasNext();
    }

    /** After the last step, or instead of it. */
    public void close() {
        state.stopWatching(watcher);
    }

    private void list(long id, List<Section> sections) {
        cleaned.remove(id);
        if (!(state.partition(id) instanceof Partition piece)
                || (PieceIds.isAnnex(id)
                        && !(PieceIds.isCopy(id) && piece.piece().sealed()))) {
            listed.remove(id);
            return;
        }
        if (piece.piece().lastCopy() != null) {
            cleaned.put(id, piece);
        }
        // A state doesn't know its journal's number, so the manifest adds that.
        SealedPiece extent = piece.asSealedPiece(0);
        var whole =
                new SavedPiece(id, piece.bornMillis(), piece.piece(), extent, piece.bytesEver(), List.copyOf(sections));
        listed.put(
                id,
                new Listed(
                        whole,
                        catalog.topicOfPartition(PieceIds.partitionOf(id)),
                        state.machine(Tiers.TYPE).endOf(id),
                        untieredSinceMillis.applyAsLong(id)));
    }

    public Collection<Listed> pieces() {
        return listed.values();
    }

    @Nullable
    Listed find(PieceKey key) {
        return listed.get(key.pieceId()) instanceof Listed found && found.whole.bornMillis() == key.bornMillis()
                ? found
                : null;
    }

    boolean isDeleted(long topicNumber) {
        return RemovalLog.isDeleted(topicNumber, catalog);
    }

    /** Those that list cleaned copies. For the engine thread, right after the last step. */
    Collection<Partition> cleanedPieces() {
        return cleaned.values();
    }
}
