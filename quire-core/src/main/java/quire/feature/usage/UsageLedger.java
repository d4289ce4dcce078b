package quire.feature.usage;

import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quire.feature.usage.UsageEntry.BillPiece;
import quire.feature.usage.UsageEntry.Carried;
import quire.feature.usage.UsageEntry.Report;
import quire.model.PieceIds;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.FeaturePayload;
import quire.model.entry.Payload;
import quire.spi.JournalStateMachine;
import quire.spi.PieceView;
import quire.spi.SparseRows;
import quire.spi.StateMachineType;

/**
 * One journal's part of every tenant's bill. A total stays when its pieces move on or are deleted, so nothing is handed off. Stored
 * bytes count in the journal where they lie, so a move doesn't change their sum over the journals, whenever each is asked.
 *
 * <pre>
 * balances       see Balances
 * pieces         rows of the payer's number, or -1 (4), and the stored bytes (8), by piece
 * last reports   rows of ReportId, by node
 * carried        a list of Carried
 * restored       see LedgerBackup
 * bytes in rows  the sum of the pieces' stored bytes (8)
 * </pre>
 */
public final class UsageLedger implements JournalStateMachine {
    public static final StateMachineType<UsageLedger> TYPE = new StateMachineType<>(
            5,
            UsageEntry.KINDS,
            List.of(Balance.class, LedgerHour.class, ReportId.class),
            journal -> new UsageLedger(
                    id -> journal.partition(id) instanceof PieceView piece ? piece.retainedBytes() : 0));

    private static final int NO_PAYER = -1;

    private static final class BilledPiece {
        /** Null for groups' records, archives of producers, and cleaned copies that aren't swapped in yet. */
        private final Balances.@Nullable Total payer;

        long storedBytes;

        /** Saves a look-up for all its batches but the first after a checkpoint. */
        int notedAtCheckpoint = -1;

        BilledPiece(Balances.@Nullable Total payer, long storedBytes) {
            this.payer = payer;
            this.storedBytes = storedBytes;
        }

        /** An empty piece can outlast its payer. Its next batch is then given another. */
        Balances.@Nullable Total payer() {
            return payer == null || payer.isForgotten() ? null : payer;
        }

        void write(ByteWriter out) {
            out.int32(payer() instanceof Balances.Total total ? total.number : NO_PAYER)
                    .int64(storedBytes);
        }
    }

    final Balances balances = new Balances();

    private final LongUnaryOperator sizeOfPiece;
    private final SparseRows<BilledPiece> pieces = new SparseRows<>(BilledPiece::write, this::readPiece);
    private final SparseRows<ReportId> lastReports = new SparseRows<>(ReportId::write, ReportId::read);
    private final CarriedTotals carried = new CarriedTotals();
    private final LedgerBackup backup = new LedgerBackup(balances);
    private long bytesInRows;

    private int checkpoints;
    private boolean isUsed;

    UsageLedger(LongUnaryOperator sizeOfPiece) {
        this.sizeOfPiece = sizeOfPiece;
    }

    @Override
    public void apply(Entry entry) {
        isUsed |= entry.payload() instanceof UsageEntry;
        switch (entry.payload()) {
            case BillPiece(long pieceId, Payer payer) ->
                assign(pieceId, payer.equals(Payer.NOBODY) ? null : balances.of(payer));
            case Report report
            when report.follows().equals(lastReportOf(report.node())) -> {
                lastReports.put(report.node(), report.id());
                report.charges().forEach(charge -> balances.of(charge.payer()).add(charge.traffic(), 0));
            }
            case Carried copy ->
                carried.merge(copy, charge -> balances.of(charge.payer()).addEarlier(charge.traffic()));
            case UsageEntry.StartHour(int hour) -> balances.startHour(hour);
            case UsageEntry.DropHours(long beforeSerial) -> balances.dropHoursBefore(beforeSerial);
            case UsageEntry.RetirePayers(long keptHours, List<Payer> payers) ->
                payers.forEach(payer -> balances.retire(payer, keptHours));
            case UsageEntry.Restored part -> backup.apply(part);
            case Payload.SwapInCopies swap ->
                swap.copies()
                        .forEach(copy -> billLike(
                                swap.pieceId(), PieceIds.of(PieceIds.partitionOf(swap.pieceId()), copy.number())));
            default -> {}
        }
    }

    /** Without a row, the copy waits for the leader to name its payer. */
    private void billLike(long pieceId, long copyId) {
        if (sizeOfPiece.applyAsLong(copyId) > 0 && pieces.get(pieceId) instanceof BilledPiece piece) {
            assign(copyId, piece.payer());
        } else {
            forget(copyId);
        }
    }

    @Override
    public void applyBatch(Entry entry, long pieceId, BatchBytes header, int sizeBytes) {
        if (pieces.get(pieceId) instanceof BilledPiece piece) {
            piece.storedBytes += sizeBytes;
            bytesInRows += sizeBytes;
            if (piece.notedAtCheckpoint != checkpoints) {
                piece.notedAtCheckpoint = checkpoints;
                pieces.noteChange(pieceId);
            }
            if (piece.payer() instanceof Balances.Total payer) {
                payer.addBatch(header.isMarker() ? 0 : sizeBytes, sizeBytes);
            }
        } else if (PieceIds.isAnnex(pieceId)) {
            assign(pieceId, null);
        }
    }

    @Override
    public void onTrimmed(long pieceId, long nowMillis) {
        resize(pieceId, sizeOfPiece.applyAsLong(pieceId));
    }

    @Override
    public void onDeleted(long pieceId, long nowMillis) {
        forget(pieceId);
    }

    private void assign(long pieceId, Balances.@Nullable Total payer) {
        isUsed = true;
        resize(pieceId, 0);
        pieces.put(pieceId, new BilledPiece(payer, 0));
        resize(pieceId, sizeOfPiece.applyAsLong(pieceId));
    }

    private void forget(long pieceId) {
        resize(pieceId, 0);
        pieces.remove(pieceId);
    }

    private void resize(long pieceId, long storedBytes) {
        if (pieces.get(pieceId) instanceof BilledPiece piece && piece.storedBytes != storedBytes) {
            long growth = storedBytes - piece.storedBytes;
            piece.storedBytes = storedBytes;
            bytesInRows += growth;
            pieces.noteChange(pieceId);
            if (piece.payer() instanceof Balances.Total payer) {
                payer.add(Traffic.NONE, growth);
            }
        }
    }

    @Nullable
    Payer payerOf(long pieceId) {
        if (!(pieces.get(pieceId) instanceof BilledPiece piece)) {
            return null;
        }
        return piece.payer() instanceof Balances.Total total ? total.payer : Payer.NOBODY;
    }

    /** If the journal holds more, some piece has no row: it was restored, or is from an earlier release. */
    long bytesInRows() {
        return bytesInRows;
    }

    ReportId lastReportOf(int node) {
        return Objects.requireNonNullElse(lastReports.get(node), ReportId.NONE);
    }

    /** Of all who have had the wanted names. */
    public LedgerExtract extract(int journal, Predicate<String> isTenantWanted) {
        return balances.extract(journal, isTenantWanted);
    }

    @Override
    public List<FeaturePayload> entriesForBackup() {
        return backup.toEntries();
    }

    @Override
    public void write(ByteWriter out, Scope scope) {
        balances.write(out, scope);
        pieces.write(out, scope);
        checkpoints += scope == Scope.CHANGED ? 1 : 0;
        lastReports.write(out, scope);
        carried.write(out, scope);
        backup.write(out);
        out.int64(bytesInRows);
    }

    @Override
    public void read(ByteReader in) {
        isUsed = true;
        balances.read(in);
        pieces.read(in);
        lastReports.read(in);
        carried.read(in);
        backup.read(in);
        bytesInRows = in.int64();
    }

    @Override
    public boolean isUnused() {
        return !isUsed;
    }

    private BilledPiece readPiece(ByteReader in) {
        int number = in.int32();
        return new BilledPiece(number == NO_PAYER ? null : balances.numbered(number), in.int64());
    }
}
