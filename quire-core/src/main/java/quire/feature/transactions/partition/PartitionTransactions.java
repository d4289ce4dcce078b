package quire.feature.transactions.partition;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quire.model.PartitionMap;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.spi.JournalStateMachine;
import quire.spi.JournalView;
import quire.spi.PieceView;
import quire.spi.SparseRows;
import quire.spi.StateMachineType;

/**
 * One journal's {@link PieceTransactions}, for the pieces that have an open transaction or retain an aborted one. The same row is a
 * piece's section of a handoff or a backup.
 *
 * <p>A transaction holds the stable offset from its {@code BeginTransaction} on. So by the time that another thread sees the offsets
 * of its first batch, that thread also sees that they are unstable.
 */
public final class PartitionTransactions implements JournalStateMachine {
    public static final StateMachineType<PartitionTransactions> TYPE = new StateMachineType<>(
            10, PartitionEntry.KINDS, List.of(PieceTransactions.class), PartitionTransactions::new);

    private final JournalView journal;
    private final SparseRows<PieceTransactions> rows =
            new SparseRows<>(PieceTransactions::write, PieceTransactions::read);

    /** The same rows, for other threads. */
    private PartitionMap<PieceTransactions> published = new PartitionMap<>();

    /** Those of sealed pieces are left out, since they go on in the next. */
    private OpenBytes openBytes = new OpenBytes();

    private final LongSet sealed = new LongOpenHashSet();
    private long listedAborts;

    private PartitionTransactions(JournalView journal) {
        this.journal = journal;
    }

    public static PartitionTransactions of(JournalView journal) {
        return journal.machine(TYPE);
    }

    /**
     * Every transaction with a batch before this offset has ended. Any thread may ask.
     *
     * @param endOffset the partition's, which must have been read before the call
     */
    public long stableOffset(PieceView piece, long endOffset) {
        if (!(published.get(piece.id()) instanceof PieceTransactions row)) {
            // A piece that has just been dropped has lost its row, but not its transactions.
            return journal.partition(piece.id()) == null ? piece.firstRetainedOffset() : endOffset;
        }
        long unstable = piece.piece().gaps().skipBack(row.firstUnstableOffset());
        return Math.min(endOffset, Math.max(unstable, piece.firstRetainedOffset()));
    }

    /** Any thread may ask. */
    public List<OpenTransaction> openIn(long pieceId) {
        return row(pieceId).open();
    }

    /** Any thread may ask. */
    PieceTransactions row(long pieceId) {
        return published.get(pieceId) instanceof PieceTransactions row ? row : PieceTransactions.NONE;
    }

    public long openWeight() {
        return openBytes.total();
    }

    OpenBytes openBytes() {
        return openBytes;
    }

    long listedAborts() {
        return listedAborts;
    }

    @Override
    public void apply(Entry entry) {
        switch (entry.payload()) {
            case PartitionEntry.BeginTransaction begin ->
                put(
                        begin.pieceId(),
                        row(begin.pieceId()).with(OpenTransaction.begunAt(journal.nextOffset(begin.pieceId()), begin)));
            case PartitionEntry.AbortTransaction(long producerId, var pieceIds, int mostListed) -> {
                for (long pieceId : pieceIds) {
                    if (row(pieceId).openOf(producerId) instanceof OpenTransaction open) {
                        put(pieceId, row(pieceId).aborting(open, mostListed));
                    }
                }
            }
            case PartitionEntry.NoteGaps(long pieceId) -> {
                if (journal.partition(pieceId) instanceof PieceView piece) {
                    put(
                            pieceId,
                            new PieceTransactions(
                                    row(pieceId).open(), row(pieceId).aborts().notingGapsOf(piece)));
                }
            }
            case PartitionEntry.NoteCommit(long pieceId, long producerId) -> {
                if (row(pieceId).openOf(producerId) instanceof OpenTransaction open) {
                    put(pieceId, row(pieceId).notingCommit(open, journal.nextOffset(pieceId)));
                }
            }
            case Payload.SealPieces(var pieceIds) -> pieceIds.forEach(pieceId -> put(pieceId, row(pieceId)));
            default -> {}
        }
    }

    @Override
    public void applyBatch(Entry entry, long pieceId, BatchBytes header, int sizeBytes) {
        if (header.isTransactional() && row(pieceId).openOf(header.producerId()) instanceof OpenTransaction open) {
            if (header.isMarker()) {
                put(pieceId, row(pieceId).ending(open, header.baseOffset()));
            } else if (!open.hasBatches()) {
                put(pieceId, row(pieceId).with(open.withFirstBatchAt(header.baseOffset())));
            }
        }
    }

    @Override
    public void onTrimmed(long pieceId, long nowMillis) {
        if (rows.get(pieceId) instanceof PieceTransactions row
                && journal.partition(pieceId) instanceof PieceView piece
                && !piece.piece().sealed()) {
            AbortIndex left = row.aborts().from(piece.firstUncleanedOffset());
            if (!left.equals(row.aborts())) {
                put(pieceId, new PieceTransactions(row.open(), left));
            }
        }
    }

    @Override
    public void onDeleted(long pieceId, long nowMillis) {
        put(pieceId, PieceTransactions.NONE);
    }

    private void put(long pieceId, PieceTransactions row) {
        put(pieceId, journal.partition(pieceId), row);
    }

    private void put(long pieceId, @Nullable PieceView piece, PieceTransactions row) {
        count(pieceId, row(pieceId), -1);
        sealed.remove(pieceId);
        if (row.equals(PieceTransactions.NONE)) {
            rows.remove(pieceId);
            published.remove(pieceId);
        } else {
            rows.put(pieceId, row);
            publish(pieceId, piece, row);
        }
    }

    private void publish(long pieceId, @Nullable PieceView piece, PieceTransactions row) {
        if (piece != null && piece.piece().sealed()) {
            sealed.add(pieceId);
        }
        published.put(pieceId, row);
        count(pieceId, row, 1);
    }

    private void count(long pieceId, PieceTransactions row, int sign) {
        listedAborts += (long) sign * row.aborts().listed().size();
        if (!sealed.contains(pieceId)) {
            openBytes.add(pieceId, row.open(), sign);
        }
    }

    @Override
    public void exportPieces(Departures departures) {
        for (long pieceId : departures.pieceIds()) {
            if (rows.get(pieceId) instanceof PieceTransactions row) {
                row.write(departures.section(pieceId));
            }
        }
    }

    @Override
    public void importPieces(Entry entry, List<Arrival> arrivals) {
        for (Arrival arrival : arrivals) {
            put(
                    arrival.pieceId(),
                    arrival.piece(),
                    arrival.section() instanceof ByteReader in ? PieceTransactions.read(in) : PieceTransactions.NONE);
        }
    }

    @Override
    public void reportChangedPieces(LongConsumer onChange) {
        rows.watch(onChange);
    }

    @Override
    public void write(ByteWriter out, Scope scope) {
        rows.write(out, scope);
    }

    @Override
    public void read(ByteReader in) {
        rows.read(in);
        published = new PartitionMap<>();
        openBytes = new OpenBytes();
        sealed.clear();
        listedAborts = 0;
        rows.keys()
                .forEach(pieceId ->
                        publish(pieceId, journal.partition(pieceId), Objects.requireNonNull(rows.get(pieceId))));
    }
}
