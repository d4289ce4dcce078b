package quire.feature.compaction;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.delivery.QueueSettings;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.QueueEntry;
import quire.feature.queues.state.QueueRow;
import quire.feature.queues.state.QueueStage;
import quire.feature.queues.state.QueueState;
import quire.feature.queues.state.Queues;
import quire.feature.queues.state.UnfinishedOffsets;
import quire.model.entry.Payload;
import quire.model.metadata.Catalog;
import quire.spi.JournalContext;

/** What a partition's queues had yet to finish at one moment. A pass spares that, unless the queue has long had no worker. */
final class QueuedJobs {
    private static final int MAX_ABORTED_RUNS = 4096;

    private static final class Queue {
        final QueueRow row;
        final UnfinishedOffsets unfinished;
        final boolean readsAborted;

        /** Its worker may yet finish one of these before the pass ends. */
        final OffsetMap<Boolean> aborted = new OffsetMap<>();

        long removed;

        Queue(QueueRow row, boolean readsAborted) {
            this.readsAborted = readsAborted;
            this.row = row;
            this.unfinished = new UnfinishedOffsets(row);
        }

        long firstOffset() {
            return unfinished.first();
        }

        boolean needs(long offset) {
            return unfinished.contains(offset);
        }

        void noteAborted(long offset) {
            if (aborted.runs().size() < MAX_ABORTED_RUNS) {
                aborted.add(offset, offset + 1, true);
            } else {
                removed++;
            }
        }

        long countExpired(@Nullable QueueState latest) {
            if (latest == null || aborted.isEmpty()) {
                return removed;
            }
            var left = new UnfinishedOffsets(latest.row());
            return removed
                    + aborted.runs().stream()
                            .flatMapToLong(run -> LongStream.range(run.from(), run.to()))
                            .filter(left::contains)
                            .count();
        }

        boolean isSameAs(Queue other) {
            return row.group().equals(other.row.group()) && row.generation() == other.row.generation();
        }
    }

    private final JournalContext journal;
    private final Catalog catalog;
    private final long pieceId;
    private final List<Queue> spared = new ArrayList<>();
    private final List<Queue> abandoned = new ArrayList<>();

    QueuedJobs(JournalContext journal, Catalog catalog, long pieceId) {
        this.catalog = catalog;
        this.journal = journal;
        this.pieceId = pieceId;
        for (QueueState state : journal.replica().state().machine(Queues.TYPE).of(pieceId)) {
            if (state.stage() == QueueStage.ENROLLED) {
                continue;
            }
            QueueRow row = state.row();
            boolean isAbandoned = state.isAbandonedAt(journal.nowMillis());
            (isAbandoned ? abandoned : spared)
                    .add(new Queue(
                            row,
                            !QueueSettings.of(catalog.groups().of(row.group()).values())
                                    .readsCommitted()));
        }
    }

    Set<String> groups() {
        return all().map(queue -> queue.row.group()).collect(Collectors.toSet());
    }

    boolean spares(long offset) {
        for (int i = 0; i < spared.size(); i++) {
            if (spared.get(i).needs(offset)) {
                return true;
            }
        }
        return false;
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

    /** A cleaned copy can't say that a message was aborted, so no queue is spared those. */
    void noteAborted(long from, long to) {
        all().filter(queue -> queue.readsAborted)
                .forEach(
                        queue -> LongStream.range(from, to).filter(queue::needs).forEach(queue::noteAborted));
    }

    private Stream<Queue> all() {
        return Stream.concat(spared.stream(), abandoned.stream());
    }

    /** The entries that count the removed jobs, once that copy has been swapped in. */
    List<Payload> expiries(int copyNumber) {
        Queues latest = journal.replica().state().machine(Queues.TYPE);
        return all().map(queue -> new QueueEntry.CountCleaned(
                        pieceId,
                        queue.row.group(),
                        queue.row.generation(),
                        copyNumber,
                        queue.countExpired(latest.find(pieceId, queue.row.group()))))
                .filter(entry -> entry.count() > 0)
                .map(Payload.class::cast)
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
        return new QueuedJobs(journal, catalog, pieceId)
                .spared.stream()
                        .allMatch(now -> now.firstOffset() >= endOffset
                                || spared.stream().anyMatch(now::isSameAs));
    }
}
