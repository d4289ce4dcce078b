package quire.spi;

import java.util.concurrent.CompletableFuture;
import quire.model.OffsetRange;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Topology;

/** One journal as this node has it, for a {@link JournalPart}. It belongs to the engine thread. */
public interface JournalContext {
    int id();

    /** What the controller last said of it. */
    JournalRow row();

    Member self();

    Topology topology();

    ReplicaView replica();

    /** The journal's time. It advances only with elapsed time, and is handed from each leader to the next. */
    long nowMillis();

    /** For a leader that takes over times from a backup. Its followers follow, and so does what it tells clients from its next epoch on. */
    void raiseClockTo(long millis);

    /**
     * Whatever gives up intact messages after an accepted loss asks here first, and again until the answer is yes: could an
     * operator still read all that this node holds of the range, were it dropped now? If not, the node sees to that.
     */
    boolean isSetAsideWhole(OffsetRange range);

    /** Gives true when every part is ready. See {@link JournalPart#beforeMove}. */
    CompletableFuture<Boolean> prepareMove(long pieceId, JournalPart.Leaving how);

    /** See {@link JournalPart#beforeSeal}. */
    void prepareSeal(long pieceId);
}
