package quire.feature.tiering.backup;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.List;
import quire.model.PieceIds;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;
import quire.spi.JournalContext;

/** Gathers a journal's recent {@link Removals}. Every replica keeps one, so that a new leader knows of its predecessor's. */
final class RemovalLog {
    private final JournalContext journal;
    private final long keptMillis;

    /** By topic number, the oldest first. */
    private final Long2LongLinkedOpenHashMap times = new Long2LongLinkedOpenHashMap();

    private long knownFromMillis;

    RemovalLog(JournalContext journal, long keptMillis) {
        this.journal = journal;
        this.keptMillis = keptMillis;
        onStateReplaced();
    }

    void onStateReplaced() {
        times.clear();
        knownFromMillis = journal.replica().state().timeMillis() + 1;
    }

    void onApplied(Entry entry) {
        switch (entry.payload()) {
            case Payload.Trims(var trims) -> trims.forEach(trim -> note(trim.partitionId(), entry));
            case Payload.TrimSealed(var trims) -> trims.forEach(trim -> note(trim.partitionId(), entry));
            case Payload.TrimHistory(var trims) -> trims.forEach(trim -> note(trim.pieceId(), entry));
            case Payload.DeletePartitions(var ids) -> ids.forEach(id -> note(id, entry));
            case Payload.SwapInCopies swap -> note(swap.pieceId(), entry);
            default -> {}
        }
    }

    private void note(long pieceId, Entry entry) {
        if (PieceIds.isArchive(pieceId)) {
            return;
        }
        long now = Math.max(entry.timeMillis(), journal.nowMillis());
        times.putAndMoveToLast(Topic.numberOf(pieceId), now);
        while (times.get(times.firstLongKey()) < now - keptMillis) {
            knownFromMillis = Math.max(knownFromMillis, times.removeFirstLong());
        }
    }

    /** Without their unsaved bytes, which only the backup knows. */
    Removals snapshot(Catalog catalog) {
        return new Removals(
                knownFromMillis,
                times.keySet()
                        .longStream()
                        .mapToObj(number ->
                                new Removals.Removal(number, times.get(number), isDeleted(number, catalog), 0))
                        .toList(),
                List.of());
    }

    /** A topic that the catalog lacks may also be one that this node has yet to hear of. */
    static boolean isDeleted(long topicNumber, Catalog catalog) {
        return topicNumber < catalog.nextTopicNumber() && catalog.topic(topicNumber) == null;
    }
}
