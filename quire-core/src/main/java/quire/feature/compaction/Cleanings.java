package quire.feature.compaction;

import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Kinds;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.spi.JournalStateMachine;
import quire.spi.JournalView;
import quire.spi.PieceView;
import quire.spi.SparseRows;
import quire.spi.StateMachineType;

/** One journal's {@link Cleaning} for each piece that has been cleaned, or continues one that has. */
public final class Cleanings implements JournalStateMachine {
    public static final StateMachineType<Cleanings> TYPE =
            new StateMachineType<>(7, new Kinds<>("compaction entry"), List.of(Cleaning.class), Cleanings::new);

    private final JournalView journal;
    private final SparseRows<Cleaning> rows = new SparseRows<>(Cleaning::write, Cleaning::read);

    private Cleanings(JournalView journal) {
        this.journal = journal;
    }

    public static Cleaning of(JournalView state, long pieceId) {
        return Objects.requireNonNullElse(state.machine(TYPE).rows.get(pieceId), Cleaning.NONE);
    }

    @Override
    public void apply(Entry entry) {
        if (entry.payload() instanceof Payload.SwapInCopies swap
                && journal.partition(swap.pieceId()) instanceof PieceView open
                && open.piece().hasCopy(swap.copies().getLast().number())) {
            rows.put(open.id(), of(journal, open.id()).after(swap, open.piece().cleanedEnd(), entry.timeMillis()));
        }
    }

    @Override
    public void onDeleted(long pieceId, long nowMillis) {
        rows.remove(pieceId);
    }

    @Override
    public void exportPieces(Departures departures) {
        for (long pieceId : departures.pieceIds()) {
            if (rows.get(pieceId) instanceof Cleaning row) {
                row.withClockAhead(-departures.nowMillis()).write(departures.section(pieceId));
            }
        }
    }

    @Override
    public void importPieces(Entry entry, List<Arrival> arrivals) {
        for (Arrival arrival : arrivals) {
            if (arrival.section() instanceof ByteReader in) {
                rows.put(arrival.pieceId(), Cleaning.read(in).withClockAhead(entry.timeMillis()));
            }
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
    }
}
