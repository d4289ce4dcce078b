package quire.broker.load;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.broker.replica.LocalJournal;
import quire.model.Piece;
import quire.model.metadata.Catalog;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.partition.Partition;

/** The open pieces in the committed state of this node's replica. */
public record ReplicaPieces(LocalJournal journal, Catalog catalog) implements JournalLoadMeter.OpenPieces {
    /** A copy of less has room on any disk. */
    private static final long SMALL_BYTES = 1 << 20;

    @Override
    public @Nullable Piece get(long pieceId) {
        return journal.replica().state().partition(pieceId) instanceof Partition partition
                        && !partition.piece().sealed()
                ? partition.piece()
                : null;
    }

    @Override
    public long retainedBytes() {
        return journal.replica().retainedBytes();
    }

    @Override
    public List<Long> ids() {
        return catalog.routesInto(journal.id()).stream().map(Route::pieceId).toList();
    }

    @Override
    public boolean awaitsCleaning(long pieceId) {
        return catalog.topicOfPartition(pieceId) instanceof Topic topic
                && topic.cleanup().compacts()
                && journal.replica().state().partition(pieceId) instanceof Partition open
                && open.retainedBytes() > Math.max(SMALL_BYTES, open.piece().bytesInHistory());
    }
}
