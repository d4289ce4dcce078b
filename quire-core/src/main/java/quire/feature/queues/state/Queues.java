package quire.feature.queues.state;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.Topic;
import quire.spi.JournalStateMachine;
import quire.spi.JournalStateMachine.Arrival;
import quire.spi.JournalStateMachine.Scope;
import quire.spi.JournalView;
import quire.spi.PieceView;
import quire.spi.SparseRows;
import quire.spi.StateMachineType;

/** The queues of one journal's pieces. Those of a sealed piece go on in its successor, and only a {@linkplain QueueEntry.CutSealedRow cut} changes them here. */
public final class Queues implements JournalStateMachine {
    public static final StateMachineType<Queues> TYPE =
            new StateMachineType<>(8, QueueEntry.KINDS, List.of(QueueRow.class), Queues::new);

    private final JournalView journal;
    private final SparseRows<List<QueueState>> byPiece = new SparseRows<>(
            (queues, out) -> out.structs(queues, (queue, each) -> queue.row().write(each)),
            in -> in.structs(each -> new QueueState(QueueRow.read(each))));

    /** Worked out from the rows when it is first needed, and kept up from then on. */
    private @Nullable Summary summary = new Summary();

    private static final class Summary {
        final Object2LongOpenHashMap<String> weightByTenant = new Object2LongOpenHashMap<>();
        final NavigableMap<Long, Integer> dyingQueuesByPiece = new TreeMap<>();
        final NavigableMap<Long, Integer> parkingQueuesByPiece = new TreeMap<>();
        final NavigableSet<Long> piecesToCut = new TreeSet<>();
        /** One stays until a search finds that it has no wait left. */
        final NavigableSet<Long> piecesThatMayWait = new TreeSet<>();

        long weight;
        int queues;

        void count(long pieceId, QueueState queue, int sign) {
            String tenant = Topic.tenantOf(queue.group());
            long change = sign * queue.weight();
            if (weightByTenant.addTo(tenant, change) + change == 0) {
                weightByTenant.removeLong(tenant);
            }
            weight += change;
            queues += sign;
            if (sign > 0 && queue.weight() > QueueState.weightOf(queue.group(), 0, Delays.NONE, 0)) {
                piecesThatMayWait.add(pieceId);
            }
            if (queue.hasDying()) {
                dyingQueuesByPiece.merge(pieceId, sign, Summary::sumUnlessZero);
            }
            if (queue.hasParked()) {
                parkingQueuesByPiece.merge(pieceId, sign, Summary::sumUnlessZero);
            }
        }

        private static @Nullable Integer sumUnlessZero(int had, int more) {
            return had + more == 0 ? null : had + more;
        }
    }

    private Queues(JournalView journal) {
        this.journal = journal;
    }

    /** At any stage. */
    public List<QueueState> of(long pieceId) {
        return Objects.requireNonNullElse(byPiece.get(pieceId), List.of());
    }

    /** Only one that has started. */
    public @Nullable QueueState find(long pieceId, String group) {
        return findAtAnyStage(pieceId, group) instanceof QueueState queue && queue.stage() == QueueStage.STARTED
                ? queue
                : null;
    }

    public @Nullable QueueState findAtAnyStage(long pieceId, String group) {
        for (QueueState queue : of(pieceId)) {
            if (queue.group().equals(group)) {
                return queue;
            }
        }
        return null;
    }

    public int count() {
        return summary().queues;
    }

    /** See {@link QueueState#weightOf}. */
    public long weight() {
        return summary().weight;
    }

    public long weightOf(String tenant) {
        return summary().weightByTenant.getLong(tenant);
    }

    /** Those with dead letters to write, which a new leader takes up though no worker asks. */
    public List<Long> piecesWithDying() {
        return List.copyOf(summary().dyingQueuesByPiece.keySet());
    }

    public List<Long> piecesWithParked() {
        return List.copyOf(summary().parkingQueuesByPiece.keySet());
    }

    /** Whether any message of an open piece is due later than the journal's last entry. */
    public boolean hasRunningWaits() {
        NavigableSet<Long> candidates = summary().piecesThatMayWait;
        while (!candidates.isEmpty()) {
            long pieceId = candidates.getFirst();
            if (!isSealed(pieceId) && of(pieceId).stream().map(QueueState::row).anyMatch(this::hasRunningWait)) {
                return true;
            }
            candidates.removeFirst();
        }
        return false;
    }

    private boolean hasRunningWait(QueueRow row) {
        return row.unfinished().stream().anyMatch(range -> range.dueMillis() > journal.timeMillis())
                || row.bundles().stream().anyMatch(bundle -> bundle.dueMillis() > journal.timeMillis());
    }

    /** The sealed ones with a row that has a {@link QueueState#cutOffset}. */
    public List<Long> piecesToCut() {
        return List.copyOf(summary().piecesToCut);
    }

    private Summary summary() {
        if (summary == null) {
            Summary fresh = new Summary();
            byPiece.keys().forEach((long pieceId) -> of(pieceId).forEach(queue -> fresh.count(pieceId, queue, 1)));
            summary = fresh;
            byPiece.keys().forEach((long pieceId) -> reconsiderCut(pieceId, isSealed(pieceId)));
        }
        return summary;
    }

    private void reconsiderCut(long pieceId, boolean isSealed) {
        if (isSealed && of(pieceId).stream().anyMatch(queue -> queue.cutOffset().isPresent())) {
            summary().piecesToCut.add(pieceId);
        } else if (summary != null) {
            summary.piecesToCut.remove(pieceId);
        }
    }

    private boolean isSealed(long pieceId) {
        return journal.partition(pieceId) instanceof PieceView piece
                && piece.piece().sealed();
    }

    @Override
    public void apply(Entry entry) {
        if (entry.payload() instanceof Payload.SealPieces(var pieceIds)) {
            pieceIds.forEach(pieceId -> reconsiderCut(pieceId, isSealed(pieceId)));
        }
        if (!(entry.payload() instanceof QueueEntry change)
                || !(journal.partition(change.pieceId()) instanceof PieceView piece)
                || piece.piece().sealed() != (change instanceof QueueEntry.CutSealedRow)) {
            return;
        }
        QueueState queue = findAtAnyStage(piece.id(), change.group());
        switch (change) {
            case QueueEntry.StartQueue start
            when queue != null && queue.stage() != QueueStage.STARTED -> {
                // An enrolment has the ticket of the starts that follow it.
                if (start.ticket() >= queue.ticket()) {
                    replace(piece.id(), queue, started(start, piece, queue));
                }
            }
            case QueueEntry.StartQueue start -> {
                boolean startsAfresh = queue == null || (queue.takeTicket(start.ticket()) && start.resets());
                replace(piece.id(), queue, startsAfresh ? started(start, piece, queue) : queue);
            }
            case QueueEntry.Enrol enrol -> {
                QueueState enrolled =
                        queue == null ? unstarted(enrol, enrol.ticket(), QueueStage.ENROLLED, piece) : queue;
                enrolled.enrol(enrol.partitions());
                if (enrolled.stage() == QueueStage.ENROLLED) {
                    enrolled.takeTicket(enrol.ticket());
                }
                replace(piece.id(), queue, enrolled);
            }
            case QueueEntry.ReserveQueue reserve -> {
                if (queue == null) {
                    QueueState reserved =
                            unstarted(reserve, QueueEntry.TICKET_FOR_RESERVED - 1, QueueStage.RESERVED, piece);
                    reserved.spareUntil(reserve.sparedUntilMillis());
                    replace(piece.id(), null, reserved);
                }
            }
            case QueueEntry.DropQueue drop -> {
                if (queue != null && queue.takeTicket(drop.ticket())) {
                    replace(piece.id(), queue, null);
                }
            }
            case QueueEntry.NoteUnattended note -> {
                if (queue != null) {
                    edit(piece.id(), queue, () -> queue.spareUntil(note.sparedUntilMillis()));
                }
            }
            case QueueEntry.CountCleaned cleaned -> {
                if (queue != null
                        && queue.generation() == cleaned.generation()
                        && piece.piece().hasCopy(cleaned.copyNumber())) {
                    edit(piece.id(), queue, () -> queue.countExpired(cleaned.count()));
                }
            }
            case QueueEntry.CutSealedRow cut -> {
                if (queue != null) {
                    replace(piece.id(), queue, new QueueState(queue.row().before(cut.offset())));
                    reconsiderCut(piece.id(), true);
                }
            }
            case QueueEntry.UpdateQueue update -> {
                if (queue != null && queue.generation() == update.generation()) {
                    edit(piece.id(), queue, () -> queue.update(update, piece.firstRetainedOffset()));
                }
            }
        }
    }

    private @Nullable PieceView openPiece(long pieceId) {
        return journal.partition(pieceId) instanceof PieceView piece
                        && !piece.piece().sealed()
                ? piece
                : null;
    }

    private static QueueState started(QueueEntry.StartQueue start, PieceView piece, @Nullable QueueState before) {
        long offset = Math.max(piece.firstRetainedOffset(), Math.min(start.startOffset(), piece.nextOffset()));
        var queue = new QueueState(QueueRow.started(start.group(), start.ticket(), offset, List.of()));
        long expired = start.expired();
        if (before != null) {
            queue.enrol(before.enrolledPartitions());
            if (before.stage() == QueueStage.RESERVED && !start.resets() && start.startOffset() == 0) {
                // The two counts may overlap.
                expired = Math.max(expired, before.totals().expired());
            }
        }
        queue.countExpired(expired);
        return queue;
    }

    private static QueueState unstarted(QueueEntry entry, long ticket, QueueStage stage, PieceView piece) {
        var queue = new QueueState(QueueRow.started(entry.group(), ticket, piece.firstRetainedOffset(), List.of()));
        queue.setStage(stage);
        return queue;
    }

    private void edit(long pieceId, QueueState queue, Runnable change) {
        summary().count(pieceId, queue, -1);
        change.run();
        summary().count(pieceId, queue, 1);
        byPiece.put(pieceId, of(pieceId));
    }

    private void replace(long pieceId, @Nullable QueueState before, @Nullable QueueState after) {
        List<QueueState> queues = new ArrayList<>(of(pieceId));
        if (before != null) {
            summary().count(pieceId, before, -1);
            queues.remove(before);
        }
        if (after != null) {
            summary().count(pieceId, after, 1);
            queues.add(after);
        }
        if (queues.isEmpty()) {
            byPiece.remove(pieceId);
        } else {
            byPiece.put(pieceId, List.copyOf(queues));
        }
    }

    @Override
    public void onTrimmed(long pieceId, long nowMillis) {
        if (byPiece.get(pieceId) != null && openPiece(pieceId) instanceof PieceView piece) {
            for (QueueState queue : of(pieceId)) {
                edit(
                        pieceId,
                        queue,
                        () -> queue.expireBefore(
                                piece.firstRetainedOffset(), piece.piece().gaps()));
            }
        }
    }

    @Override
    public void onDeleted(long pieceId, long nowMillis) {
        of(pieceId).forEach(queue -> replace(pieceId, queue, null));
        reconsiderCut(pieceId, false);
        if (summary != null) {
            summary.piecesThatMayWait.remove(pieceId);
        }
    }

    @Override
    public void exportPieces(Departures departures) {
        for (long pieceId : departures.pieceIds()) {
            if (byPiece.get(pieceId) != null) {
                departures
                        .section(pieceId)
                        .structs(
                                of(pieceId),
                                (queue, out) -> queue.row()
                                        .retimed(departures.nowMillis(), 0)
                                        .write(out));
            }
        }
    }

    @Override
    public void importPieces(Entry entry, List<Arrival> arrivals) {
        for (Arrival arrival : arrivals) {
            if (arrival.section() instanceof ByteReader section) {
                PieceView piece = arrival.piece();
                for (QueueRow row : section.structs(QueueRow::read)) {
                    // A restored piece ends where its uploads did.
                    QueueRow kept = row.nextOffset() > piece.nextOffset() ? row.before(piece.nextOffset()) : row;
                    replace(arrival.pieceId(), null, new QueueState(kept.retimed(0, entry.timeMillis())));
                }
                reconsiderCut(piece.id(), piece.piece().sealed());
            }
        }
    }

    @Override
    public void reportChangedPieces(LongConsumer onChange) {
        byPiece.watch(onChange);
    }

    @Override
    public void write(ByteWriter out, Scope scope) {
        byPiece.write(out, scope);
    }

    @Override
    public void read(ByteReader in) {
        byPiece.read(in);
        summary = null;
    }
}
