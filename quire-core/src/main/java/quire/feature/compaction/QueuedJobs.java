package quire.feature.compaction;

import java.util.ArrayList;
import java.util.List;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.QueueEntry;
import quire.feature.queues.state.QueueRow;
import quire.feature.queues.state.QueueState;
import quire.feature.queues.state.Queues;
import quire.model.entry.Payload;
import quire.spi.JournalContext;

/** What a partition's queues had yet to finish at one moment. A pass spares that, unless the queue has long had no worker. */
final class QueuedJobs {
    private static final class Queue {
        final QueueRow row;
        final OffsetMap<Boolean> unfinished = new OffsetMap<>();
        long removed;

        Queue(QueueRow row) {
            this.row = row;
            row.unfinished().forEach(range -> add(range.from(), range.to()));
            row.delays().stretches().forEach(stretch -> add(stretch.from(), stretch.to()));
            add(row.nextOffset(), Long.MAX_VALUE);
        }

        private void add(long from, long to) {
            unfinished.remove(from, to);
            unfinished.add(from, to, true);
        }

        long firstOffset() {
            return unfinished.firstOffsetOr(row.nextOffset());
        }

        boolean needs(long offset) {
            return unfinished.firstAfter(offset) instanceof OffsetMap.Run<Boolean> run && run.from() <= offset;
        }

        boolean isSameAs(Queue other) {
            return row.group().equals(other.row.group()) && row.generation() == other.row.generation();
        }
    }

    private final JournalContext journal;
    private final long pieceId;
    private final List<Queue> spared = new ArrayList<>();
    private final List<Queue> abandoned = new ArrayList<>();

    QueuedJobs(JournalContext journal, long pieceId) {
        this.journal = journal;
        this.pieceId = pieceId;
        for (QueueState state : journal.replica().state().machine(Queues.TYPE).of(pieceId)) {
            QueueRow row = state.row();
            boolean isAbandoned = state.isUnattended() && row.sparedUntilMillis() <= journal.nowMillis();
            (isAbandoned ? abandoned : spared).add(new Queue(row));
        }
    }

    boolean spares(long offset) {
        for (int i = 0; i < spared.size(); i++) {
            if (spared.get(i).needs(offset)) {
                return true;
            }
        }
        return false;
    }

    /** The greatest long if nothing is spared. */
    long firstSparedOffset() {
        return spared.stream().mapToLong(Queue::firstOffset).min().orElse(Long.MAX_VALUE);
    }

    /** Some queue has yet to examine everything from here on. */
    long unexaminedOffset() {
        return spared.stream().mapToLong(queue -> queue.row.nextOffset()).min().orElse(Long.MAX_VALUE);
    }

    void noteRemoved(long offset) {
        for (int i = 0; i < abandoned.size(); i++) {
            abandoned.get(i).removed += abandoned.get(i).needs(offset) ? 1 : 0;
        }
    }

    /** The entries that count the removed jobs, once that copy has been swapped in. */
    List<Payload> expiries(int copyNumber) {
        return abandoned.stream()
                .filter(queue -> queue.removed > 0)
                .<Payload>map(queue -> new QueueEntry.CountCleaned(
                        pieceId, queue.row.group(), queue.row.generation(), copyNumber, queue.removed))
                .toList();
    }

    /** Not if a queue that needs earlier messages has since been started or reset, or is about to be, or has got a worker back. */
    boolean isStillCompleteBefore(long endOffset) {
        for (long at = journal.replica().state().position();
                at < journal.replica().end();
                at++) {
            if (journal.replica().entry(at).payload() instanceof QueueEntry.StartQueue start
                    && start.pieceId() == pieceId
                    && start.startOffset() < endOffset) {
                return false;
            }
        }
        return new QueuedJobs(journal, pieceId)
                .spared.stream()
                        .allMatch(now -> now.firstOffset() >= endOffset
                                || spared.stream().anyMatch(now::isSameAs));
    }
}
