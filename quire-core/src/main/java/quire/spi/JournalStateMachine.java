package quire.spi;

import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.FeaturePayload;

/**
 * A feature's replicated state in one journal. Every replica has an instance, and gives it the committed entries in order,
 * so a follower has nothing to rebuild when it takes over. A {@link StateMachineType} declares it.
 *
 * <ul>
 *   <li>The state depends on the entries alone: no catalog, clock, setting or chance. It is rebuilt without them at a restart.
 *   <li>Keep rows only for the pieces or tenants that use the feature ({@link SparseRows}), and never visit them all for one entry.
 *   <li>Never refuse an entry. An exception takes the journal out of service on every replica, so check before appending.
 *   <li>Only the engine thread calls it, once the store is open.
 * </ul>
 *
 * <p>Each call but {@link #importPieces} comes after the entry has changed the journal's pieces, and before the journal's position and time have moved.
 */
public interface JournalStateMachine {
    enum Scope {
        /** For a copy of the state. It doesn't count as a checkpoint, so what has changed stays changed. */
        WHOLE,
        /** Since this scope was last written, or since {@link #read}. Reading it twice must do no harm. */
        CHANGED
    }

    /** Sealed pieces whose successors have asked for their handoffs. */
    interface Departures {
        Set<Long> pieceIds();

        /** This journal's time, which means nothing in another. So write ages. */
        long nowMillis();

        /** The machine's section of the piece's handoff. A piece for which it never asks has none. */
        ByteWriter section(long pieceId);

        /** The piece's rows are too many to travel. Its successor keeps asking while the feature makes them fewer. */
        void holdBack(long pieceId);
    }

    /** @param section what the piece's predecessor wrote in {@link #exportPieces}, if anything */
    record Arrival(PieceView piece, @Nullable ByteReader section) {
        public long pieceId() {
            return piece.id();
        }
    }

    /** Any entry but a batch: of its own kinds, the core's, or another feature's. */
    default void apply(Entry entry) {}

    /** @param header only the header may be read, since a restart replays no messages */
    default void applyBatch(Entry entry, long pieceId, BatchBytes header, int sizeBytes) {}

    /** The start of the piece, or of its history in earlier pieces, may have moved forward. */
    default void onTrimmed(long pieceId, long nowMillis) {}

    /** The piece is gone, with its topic or after a move. It may never have been written to, and its id may be used again. */
    default void onDeleted(long pieceId, long nowMillis) {}

    /** Changes nothing. Any replica may be asked, any number of times. */
    default void exportPieces(Departures departures) {}

    /** The same for a backup, which has open pieces too. A restored one may end before offsets that its rows name. */
    default void backUpPieces(Departures pieces) {
        exportPieces(pieces);
    }

    /** Called once, at the start. A machine whose rows are backed up names each piece whose row changes, so that a backup under way exports it again. */
    default void reportChangedPieces(LongConsumer onChange) {}

    /**
     * For a backup: entries of its own kinds that give an empty journal the part of its state that belongs to no piece. They follow the
     * pieces, and may be appended several times from the first on, so each must count only once. Changes nothing.
     */
    default List<FeaturePayload> entriesForBackup() {
        return List.of();
    }

    /**
     * The entry opens these pieces, each to continue a sealed one or from a backup. The journal shows them only afterwards, so that no
     * other thread sees a piece without its rows. {@link #apply} follows.
     */
    default void importPieces(Entry entry, List<Arrival> arrivals) {}

    /** Writes its section of a checkpoint or of a copy. Like any structure, that may gain fields at its end. */
    void write(ByteWriter out, Scope scope);

    /** Takes on what {@link #write} wrote: first a whole section, then the changed ones in turn. */
    void read(ByteReader in);

    /** Such a machine is left out of checkpoints and copies. One that is added after a release says so until its first entry, since older builds can't read it. */
    default boolean isUnused() {
        return false;
    }

    /** Sections of so many bytes in all are about to be read, so a large table can be sized once. */
    default void expect(int bytes) {}
}
