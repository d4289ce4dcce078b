package quire.broker.catchup;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import quire.broker.recovery.Salvage;
import quire.broker.replica.LocalJournal;
import quire.broker.scheduling.MaintenanceQueue;
import quire.feature.transactions.partition.LostMarkers;
import quire.model.OffsetRange;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Placeholder;

/**
 * Sets aside the transactions that are under way where damage begins, if it {@linkplain LostMarkers#mayHideACommit may hide a commit}.
 * No row says which those are, so it reads the piece up to there, a step at a time.
 */
final class UndecidedBatches {
    private static final int STEP_BYTES = 1 << 20;

    /** How far a piece has been read. One serves all of its holes that are met in order. */
    private static final class Scan {
        /** By producer, where its transaction began that has no marker yet. */
        final Map<Long, Long> firstOffsets = new HashMap<>();

        long position;
        boolean isReading;
        boolean hasFailed;

        void add(BatchBytes batch) {
            if (Placeholder.AMONG_COMMITS.matches(batch) || Placeholder.MAY_HIDE_AN_ABORT.matches(batch)) {
                firstOffsets.clear();
            } else if (batch.isMarker()) {
                firstOffsets.remove(batch.producerId());
            } else if (batch.isTransactional()) {
                firstOffsets.putIfAbsent(batch.producerId(), batch.baseOffset());
            }
            position = batch.endOffset();
        }
    }

    private final LocalJournal journal;
    private final Salvage salvage;
    private final MaintenanceQueue maintenance;
    private final Executor engine;
    private final Consumer<OffsetRange> askAgain;
    private final Map<Long, Scan> scans = new HashMap<>();
    private final Map<OffsetRange, OffsetRange> found = new HashMap<>();

    /** @param askAgain is given the damage after each step */
    UndecidedBatches(
            LocalJournal journal,
            Salvage salvage,
            MaintenanceQueue maintenance,
            Executor engine,
            Consumer<OffsetRange> askAgain) {
        this.journal = journal;
        this.salvage = salvage;
        this.maintenance = maintenance;
        this.engine = engine;
        this.askAgain = askAgain;
    }

    /** If not, sees to that. */
    boolean areSetAside(OffsetRange damaged) {
        if (!LostMarkers.mayHideACommit(damaged, journal.replica().state())) {
            return true;
        }
        if (!found.containsKey(damaged)) {
            advance(damaged);
        }
        return found.get(damaged) instanceof OffsetRange undecided && salvage.isSetAside(journal.id(), undecided);
    }

    void forget() {
        scans.clear();
        found.clear();
    }

    private void advance(OffsetRange damaged) {
        long id = damaged.partitionId();
        Scan scan =
                scans.compute(id, (_, known) -> known == null || known.position > damaged.from() ? new Scan() : known);
        if (scan.isReading) {
            return;
        }
        long start = Math.max(
                journal.replica().localStart(id),
                CopySource.comingStarts(journal.replica()).getOrDefault(id, 0L));
        scan.position = Math.max(scan.position, Math.min(start, damaged.from()));
        if (scan.position < damaged.from() && !scan.hasFailed) {
            readOn(scan, damaged);
            return;
        }
        // Behind other damage any transaction may be under way, so all from there on is kept.
        long from = scan.firstOffsets.entrySet().stream()
                .filter(begun -> !LostMarkers.isListedAbort(
                        id, begun.getKey(), begun.getValue(), journal.replica().state()))
                .mapToLong(Map.Entry::getValue)
                .reduce(scan.position, Math::min);
        found.put(damaged, new OffsetRange(id, from, damaged.from()));
        scan.hasFailed = false;
    }

    private void readOn(Scan scan, OffsetRange damaged) {
        scan.isReading = true;
        var range = new OffsetRange(damaged.partitionId(), scan.position, damaged.from());
        maintenance.offer(scan, () -> {
            List<CommittedBatch> batches = read(range);
            engine.execute(() -> {
                batches.forEach(batch -> scan.add(batch.bytes()));
                scan.hasFailed = batches.isEmpty();
                scan.isReading = false;
                askAgain.accept(damaged);
            });
        });
    }

    /** Blocks. */
    private List<CommittedBatch> read(OffsetRange range) {
        try {
            return journal.replica().read(range, STEP_BYTES);
        } catch (IOException moreDamage) {
            // The store reports that too.
            return List.of();
        }
    }
}
