package quire.feature.transactions.partition;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.model.OffsetRange;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.entry.Abort;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.spi.JournalView;
import quire.spi.PieceView;

/** Tells a node's readers which transactions were aborted, and keeps their {@link AbortScan}s between one read and the next. */
final class AbortSearches {
    private static final int READ_BYTES = 512 << 10;

    private static final int BRIEF_TICKS = Ticks.PER_SECOND;
    private static final int IDLE_TICKS = 60 * Ticks.PER_SECOND;
    private static final int MAX_IDLE_SCANS = 1024;

    /** About 10 MiB. */
    private static final int MAX_IDLE_TRANSACTIONS = 200_000;

    /** @param latest gives another state once the replica has been replaced by a copy, whose batches the reader then gets */
    private record Search(
            JournalView state,
            Supplier<JournalView> latest,
            OffsetRange range,
            JournalTransactions.ScanReader reader,
            AbortIndex index,
            CompletableFuture<Aborts> result) {}

    private final Executor engine;

    /** The brief ones, each with the tick at which it ends. Their callers bound them. */
    private final SequencedMap<CompletableFuture<Aborts>, Long> running = new LinkedHashMap<>();

    /** Each with the tick at which it is thrown away. */
    private final SequencedMap<AbortScan, Long> idle = new LinkedHashMap<>();

    private long tick;

    AbortSearches(Executor engine) {
        this.engine = engine;
    }

    /** Any thread may call it. */
    CompletableFuture<Aborts> find(
            Supplier<JournalView> latest,
            OffsetRange range,
            Aborts.Patience patience,
            JournalTransactions.ScanReader reader) {
        JournalView state = latest.get();
        // In this order: if the batches are still there afterwards, no trim or cleaning had taken their aborts from the
        // index.
        AbortIndex index =
                PartitionTransactions.of(state).row(range.partitionId()).aborts();
        if (!isIntact(state, range)) {
            return WatchedFuture.failedFuture(new IOException("the batches have gone since they were read"));
        }
        if (!index.unlisted().overlaps(range.from(), range.to())) {
            List<Abort> listed = index.listedIn(range.from(), range.to());
            return WatchedFuture.completedFuture(listed.isEmpty() ? Aborts.NONE : new Aborts(listed));
        }
        var search = new Search(state, latest, range, reader, index, new WatchedFuture<>());
        engine.execute(() -> start(search, patience));
        return search.result;
    }

    /** A batch may begin in a gap, if its piece was trimmed and the record of that was lost. */
    private static boolean isIntact(JournalView state, OffsetRange range) {
        return state.partition(range.partitionId()) instanceof PieceView piece
                && piece.firstUncleanedOffset() <= piece.piece().gaps().skip(range.from());
    }

    private void start(Search search, Aborts.Patience patience) {
        AbortScan scan = idle.keySet().stream()
                .filter(each -> each.canAnswer(search.range))
                .max(Comparator.comparingLong(AbortScan::position))
                .orElseGet(() -> new AbortScan(search.range.partitionId(), search.range.from()));
        idle.remove(scan);
        if (patience == Aborts.Patience.BRIEF) {
            running.put(search.result, tick + BRIEF_TICKS);
        }
        advance(search, scan);
    }

    private void advance(Search search, AbortScan scan) {
        OffsetRange range = search.range;
        AbortIndex.Unlisted unlisted = search.index.unlisted();
        if (!scan.hasAnswered(range, unlisted) && isAtEnd(search, scan.position())) {
            scan.skipLostOffsets(unlisted.to(), search.index);
        }
        if (search.result.isDone()) {
            keep(scan);
        } else if (scan.hasAnswered(range, unlisted)) {
            List<Abort> all = new ArrayList<>(search.index.listedIn(range.from(), range.to()));
            all.addAll(scan.take(range));
            keep(scan);
            running.remove(search.result);
            search.result.complete(new Aborts(all));
        } else {
            search.reader
                    .read(scan.position(), READ_BYTES)
                    .whenCompleteAsync((batches, _) -> onRead(search, scan, batches), engine);
        }
    }

    /** A restored partition may end before markers that its index has heard of. */
    private static boolean isAtEnd(Search search, long offset) {
        return search.state.partition(search.range.partitionId()) instanceof PieceView piece
                && piece.piece().gaps().skip(offset) >= piece.nextOffset();
    }

    private void onRead(Search search, AbortScan scan, @Nullable List<BatchBytes> batches) {
        if (batches == null || batches.isEmpty() || !isIntact(search.latest.get(), search.range)) {
            fail(search.result, "the markers can't be read");
        } else {
            batches.forEach(batch -> scan.add(batch, search.range, search.index));
        }
        advance(search, scan);
    }

    private void fail(CompletableFuture<Aborts> result, String reason) {
        running.remove(result);
        result.completeExceptionally(new IOException(reason));
    }

    private void keep(AbortScan scan) {
        idle.put(scan, tick + IDLE_TICKS);
        while (idle.size() > MAX_IDLE_SCANS
                || (idle.size() > 1
                        && idle.keySet().stream().mapToLong(AbortScan::size).sum() > MAX_IDLE_TRANSACTIONS)) {
            idle.pollFirstEntry();
        }
    }

    void tick() {
        tick++;
        while (!running.isEmpty() && running.firstEntry().getValue() <= tick) {
            fail(running.firstEntry().getKey(), "the markers haven't been found yet");
        }
        while (!idle.isEmpty() && idle.firstEntry().getValue() <= tick) {
            idle.pollFirstEntry();
        }
    }
}
