package quire.feature.producers;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import quire.model.PieceIds;
import quire.model.RetryStyle;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.spi.JournalStateMachine;
import quire.spi.JournalView;
import quire.spi.PieceView;
import quire.spi.SparseRows;
import quire.spi.StateMachineType;

/**
 * One journal's idempotent producers: the latest batches of those that it remembers, and where it has archived the rest.
 *
 * <pre>
 * in a checkpoint  the {@link ProducerTable}, {@link ForgottenProducers} by piece, then the next batch's fingerprint (8)
 * in a handoff     a list of {@link ProducerRow}s, then the fields of {@link ForgottenProducers}
 * </pre>
 */
public final class Producers implements JournalStateMachine {
    public static final StateMachineType<Producers> TYPE = new StateMachineType<>(
            2,
            ProducerEntry.KINDS,
            List.of(ProducerRow.class, ForgottenProducers.class),
            Producers::new,
            Payload.EpochStart.OLDEST_FORMAT);

    /** Keeps a handoff smaller than the largest batch. A sealed piece that has more must first archive the rest. */
    static final int MAX_PER_HANDOFF = 8192;

    private final JournalView journal;
    private final ProducerTable table = new ProducerTable();
    private final SparseRows<ForgottenProducers> forgotten =
            new SparseRows<>(ForgottenProducers::write, ForgottenProducers::read);

    /** What the last entry said of the batch that is to follow it. */
    private long nextFingerprint = RetryStyle.NO_FINGERPRINT;

    /** For the changes that leave the piece itself as it was. */
    private LongConsumer onRowsChanged = _ -> {};

    private Producers(JournalView journal) {
        this.journal = journal;
    }

    public static Producers of(JournalView journal) {
        return journal.machine(TYPE);
    }

    /** How many it remembers, counting a producer once for each partition. */
    public int size() {
        return table.size();
    }

    /** Whether an earlier piece must stay though it is empty, because its archive would go with it. */
    public boolean needArchiveOf(SealedPiece earlier, PieceView open) {
        return forgottenBy(open.id()).needArchiveOf(earlier, open.firstUncleanedOffset());
    }

    ProducerTable table() {
        return table;
    }

    /** With any stretches that have expired since the piece last changed. */
    ForgottenProducers forgottenBy(long pieceId) {
        return forgotten.get(pieceId) instanceof ForgottenProducers row ? row : ForgottenProducers.NONE;
    }

    ForgottenProducers forgottenBy(PieceView piece, long nowMillis) {
        return forgottenBy(piece.id()).withoutExpired(piece.firstUncleanedOffset(), nowMillis);
    }

    @Override
    public void applyBatch(Entry entry, long pieceId, BatchBytes header, int sizeBytes) {
        // A marker has no sequence. The epoch that it ends is the coordinator's to fence.
        if (header.producerId() >= 0 && !header.isMarker()) {
            table.record(entry, pieceId, header, nextFingerprint, journal.format() != Payload.EpochStart.OLDEST_FORMAT);
        }
        nextFingerprint = RetryStyle.NO_FINGERPRINT;
    }

    @Override
    public void apply(Entry entry) {
        nextFingerprint = RetryStyle.NO_FINGERPRINT;
        switch (entry.payload()) {
            case ProducerEntry.NextFingerprint(long fingerprint) -> nextFingerprint = fingerprint;
            case ProducerEntry.ExpireProducers(var cutoffs, var archived) -> {
                table.expire(cutoffs, key -> {
                    change(key.partitionId(), row -> row.including(key.producerId()));
                    onRowsChanged.accept(key.partitionId());
                });
                for (ProducerArchiveRange range : archived) {
                    dropExpired(range.archive().pieceId(), entry.timeMillis());
                    change(range.archive().pieceId(), row -> row.with(range));
                }
            }
            case ProducerEntry.RestoreProducer(long pieceId, ProducerRow producer) -> {
                adopt(pieceId, producer, entry, 0);
                onRowsChanged.accept(pieceId);
            }
            default -> {}
        }
    }

    @Override
    public void onTrimmed(long pieceId, long nowMillis) {
        dropExpired(PieceIds.ownerOf(pieceId), nowMillis);
    }

    /** Its rows in the table are left for {@link ProducerExpiry}, since finding them takes a look at all. */
    @Override
    public void onDeleted(long pieceId, long nowMillis) {
        if (PieceIds.isArchive(pieceId)) {
            dropExpired(PieceIds.ownerOf(pieceId), nowMillis);
        } else {
            forgotten.remove(pieceId);
        }
    }

    private void dropExpired(long pieceId, long nowMillis) {
        if (journal.partition(pieceId) instanceof PieceView piece) {
            change(pieceId, _ -> forgottenBy(piece, nowMillis));
        }
    }

    private void change(long pieceId, UnaryOperator<ForgottenProducers> how) {
        if (journal.partition(pieceId) != null) {
            set(pieceId, how.apply(forgottenBy(pieceId)));
        }
    }

    private void set(long pieceId, ForgottenProducers after) {
        ForgottenProducers before = forgottenBy(pieceId);
        if (after != before && !after.equals(before)) {
            forgotten.put(pieceId, after);
        }
    }

    @Override
    public void reportChangedPieces(LongConsumer onChange) {
        onRowsChanged = onChange;
    }

    @Override
    public void backUpPieces(Departures pieces) {
        long nowMillis = pieces.nowMillis();
        for (long pieceId : pieces.pieceIds()) {
            List<ProducerRow> rows =
                    table.producersOf(pieceId, MAX_PER_HANDOFF, (id, history) -> history.toHandOff(id, nowMillis));
            if (!rows.isEmpty()) {
                SavedProducers.write(rows, pieces.section(pieceId));
            }
        }
    }

    @Override
    public void exportPieces(Departures departures) {
        long nowMillis = departures.nowMillis();
        for (long pieceId : departures.pieceIds()) {
            List<ProducerRow> rows =
                    table.producersOf(pieceId, MAX_PER_HANDOFF + 1, (id, history) -> history.toHandOff(id, nowMillis));
            if (rows.size() > MAX_PER_HANDOFF) {
                departures.holdBack(pieceId);
            } else if (journal.partition(pieceId) instanceof PieceView piece) {
                forgottenBy(piece, nowMillis)
                        .withClockAhead(-nowMillis)
                        .write(departures.section(pieceId).structs(rows, ProducerRow::write));
            }
        }
    }

    /** The rows get this entry's position, but keep their ages. Rows of long-dropped pieces with the same ids go. */
    @Override
    public void importPieces(Entry entry, List<Arrival> arrivals) {
        table.expire(
                arrivals.stream()
                        .map(arrival -> new ProducerCutoff(arrival.pieceId(), entry.position()))
                        .toList(),
                _ -> {});
        for (Arrival arrival : arrivals) {
            if (arrival.section() instanceof ByteReader in) {
                int rank = 0;
                for (ProducerRow producer : in.structs(ProducerRow::read)) {
                    adopt(arrival.pieceId(), producer, entry, ++rank);
                }
                set(arrival.pieceId(), ForgottenProducers.read(in).withClockAhead(entry.timeMillis()));
            }
        }
    }

    private void adopt(long pieceId, ProducerRow producer, Entry entry, int rank) {
        table.put(
                new ProducerKey(pieceId, producer.id()),
                ProducerHistory.handedOff(producer, entry.position(), entry.timeMillis()),
                rank);
    }

    @Override
    public void write(ByteWriter out, Scope scope) {
        if (scope == Scope.WHOLE) {
            table.writeAll(out);
        } else {
            table.writeChanges(out);
        }
        forgotten.write(out, scope);
        out.int64(nextFingerprint);
    }

    @Override
    public void expect(int bytes) {
        table.expect(bytes / Long.BYTES);
    }

    @Override
    public void read(ByteReader in) {
        table.readChanges(in);
        forgotten.read(in);
        nextFingerprint = in.int64();
    }
}
