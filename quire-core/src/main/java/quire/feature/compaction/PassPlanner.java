package quire.feature.compaction;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import quire.model.WatchedFuture;
import quire.model.entry.SealedPiece;
import quire.spi.CleanerHost;

/**
 * Picks the stretch that one pass rewrites. With room, that is all that can be cleaned. On scarce disks it is the first of these that fits:
 *
 * <pre>
 * copies and uncleaned messages    [c1][c2][c3] u u u u u u u u
 * from the start, ending early     ==================
 * some copies, of which much goes      ========
 * the next uncleaned messages                   ========
 * </pre>
 *
 * <p>Each removes all within it that the later keys supersede, so the next pass has as much room or more.
 */
final class PassPlanner {
    private static final int COPIES_OF_A_LARGE_PARTITION = 32;

    /** It leaves a later pass ids for a whole set of new copies. */
    private static final int MOST_COPIES = 64;

    /** A stretch is worth rewriting alone if it then shrinks by one part in so many. */
    private static final int LEAST_GAIN = 8;

    /**
     * @param scan ends where the cleaned messages then do
     * @param keptBefore the copies before this offset stay as they are, as do those from {@code end} on
     * @param mergesCopies whether it is to leave fewer of them
     */
    record Stretch(KeyScan scan, long keptBefore, long end, boolean mergesCopies) {
        static Stretch fromTheStart(KeyScan scan) {
            return new Stretch(scan, 0, scan.endOffset(), false);
        }

        /** 0 if no copy stays behind it. */
        long keptUntil() {
            return end < scan.endOffset() ? scan.endOffset() : 0;
        }
    }

    /** Reads the partition for the pass. */
    interface Reader {
        CompletableFuture<Void> reread(long start, LongPredicate goesOnAt, PartitionWalker.Step step);
    }

    private record Measured(SealedPiece row, CopyPlan plan) {}

    private final PieceSnapshot before;
    private final Survivors survivors;
    private final CopyRoom room;
    private final CleanerHost host;
    private final Reader reader;
    private final LongFunction<CompletableFuture<KeyScan>> scanUpTo;
    private final IntPredicate sharesDisks;
    private final boolean mayKeepCopies;
    private final long allowed;

    /** @param sharesDisks whether what a journal frees is freed on all of this one's disks */
    PassPlanner(
            PieceSnapshot before,
            Survivors survivors,
            CopyRoom room,
            CleanerHost host,
            Reader reader,
            LongFunction<CompletableFuture<KeyScan>> scanUpTo,
            IntPredicate sharesDisks,
            boolean mayKeepCopies) {
        this.before = before;
        this.survivors = survivors;
        this.room = room;
        this.host = host;
        this.reader = reader;
        this.scanUpTo = scanUpTo;
        this.sharesDisks = sharesDisks;
        this.mayKeepCopies = mayKeepCopies;
        this.allowed = room.allowedBytes();
    }

    /** Fails if nothing fits. */
    CompletableFuture<Stretch> choose(KeyScan whole) {
        if (before.cleanBytes() + before.dirtyBytes() <= allowed / 2) {
            return completedFuture(Stretch.fromTheStart(whole));
        }
        return fromTheStart(whole)
                .thenCompose(found -> found == null && mayKeepCopies ? keepingCopies(whole) : completedFuture(found))
                .thenApply(found -> {
                    if (found == null) {
                        CleaningPass.require(room.mayHaveGrown(), "the disks are short of space");
                        return Stretch.fromTheStart(whole);
                    }
                    room.plan(allowed);
                    return found;
                });
    }

    private CompletableFuture<@Nullable Stretch> fromTheStart(KeyScan whole) {
        return plan(before.firstOffset(), whole.endOffset()).thenCompose(plan -> {
            if (!plan.isFull() || plan.endOffset() >= whole.endOffset()) {
                return completedFuture(Stretch.fromTheStart(whole));
            }
            survivors.relyOnNoSuccessor(before::isElsewhere);
            return before.hasMessagesElsewhereFrom(plan.endOffset())
                    ? plan(before.firstOffset(), whole.endOffset())
                            .thenCompose(safer -> uncleanedUpTo(safer.endOffset(), 0))
                    : uncleanedUpTo(plan.endOffset(), 0);
        });
    }

    private CompletableFuture<@Nullable Stretch> keepingCopies(KeyScan whole) {
        List<Measured> copies = new ArrayList<>();
        CompletableFuture<?> measured = completedFuture(null);
        for (SealedPiece row : before.piece().copies()) {
            measured = measured.thenCompose(_ -> plan(row.startOffset(), row.endOffset()))
                    .thenAccept(plan -> copies.add(new Measured(row, plan)));
        }
        return measured.thenCompose(_ -> {
            boolean isCrowded = copies.size() >= MOST_COPIES;
            List<Measured> run = longestRun(copies, isCrowded);
            if (run.size() > (isCrowded ? 1 : 0)) {
                long keptBefore = endOfCopiesBefore(run.getFirst().row());
                return scanUpTo.apply(0)
                        .thenApply(none -> new Stretch(
                                none, keptBefore, run.getLast().row().endOffset(), isCrowded));
            }
            return isCrowded || bytesOnOtherDisks() > allowed ? completedFuture(null) : nextUncleaned(whole);
        });
    }

    private CompletableFuture<@Nullable Stretch> nextUncleaned(KeyScan whole) {
        return plan(before.dirtyOffset(), whole.endOffset())
                .thenCompose(plan -> gainsMuch(plan) && plan.endOffset() > before.dirtyOffset()
                        ? uncleanedUpTo(plan.endOffset(), before.piece().cleanedEnd())
                        : throughLiveMessages(whole));
    }

    private static boolean gainsMuch(CopyPlan plan) {
        return plan.allBytes() - plan.keptBytes() > plan.allBytes() / LEAST_GAIN;
    }

    /**
     * Such a step frees next to nothing, and a store takes a while to get back what it does free. So it leaves much of the room alone, and waits
     * while there is too little for a whole copy.
     */
    private CompletableFuture<@Nullable Stretch> throughLiveMessages(KeyScan whole) {
        long copyBytes = bytesPerCopy(before, host);
        if (copyBytes > room.spareBytes()) {
            return completedFuture(null);
        }
        return plan(before.dirtyOffset(), whole.endOffset(), Math.max(copyBytes, allowed / 2))
                .thenCompose(plan ->
                        uncleanedUpTo(plan.farthestOffset(), before.piece().cleanedEnd()));
    }

    /** A large partition gets several copies, so that a pass on scarce disks can rewrite them one by one. */
    static long bytesPerCopy(PieceSnapshot partition, CleanerHost host) {
        return Math.max(
                host.smallCopyBytes(), (partition.cleanBytes() + partition.dirtyBytes()) / COPIES_OF_A_LARGE_PARTITION);
    }

    private List<Measured> longestRun(List<Measured> copies, boolean takesAny) {
        List<Measured> longest = List.of();
        for (int first = 0; first < copies.size(); first++) {
            long bytes = 0;
            for (int last = first; last < copies.size(); last++) {
                Measured next = copies.get(last);
                bytes += next.plan().keptBytes();
                if (next.plan().isFull()
                        || bytes > next.plan().maxBytes()
                        || !sharesDisks.test(next.row().journal())
                        || !(takesAny || gainsMuch(next.plan()))) {
                    break;
                }
                longest = last - first < longest.size() ? longest : copies.subList(first, last + 1);
            }
        }
        return longest;
    }

    private long endOfCopiesBefore(SealedPiece first) {
        return before.piece().copies().stream()
                .mapToLong(SealedPiece::endOffset)
                .filter(end -> end <= first.startOffset())
                .reduce(0, Math::max);
    }

    /** Bringing those here step by step would fill these disks, and free nothing on them. */
    private long bytesOnOtherDisks() {
        return before.piece().history().stream()
                .filter(row -> !row.isCopy() && !sharesDisks.test(row.journal()))
                .mapToLong(SealedPiece::retainedBytes)
                .sum();
    }

    private CompletableFuture<@Nullable Stretch> uncleanedUpTo(long limit, long keptBefore) {
        return scanUpTo.apply(limit)
                .thenApply(part -> part.endOffset() > before.dirtyOffset()
                        ? new Stretch(part, keptBefore, part.endOffset(), false)
                        : null);
    }

    private CompletableFuture<CopyPlan> plan(long start, long end) {
        return plan(start, end, allowed);
    }

    private CompletableFuture<CopyPlan> plan(long start, long end, long bytes) {
        var plan = new CopyPlan(survivors, host.format(), bytes, end);
        return reader.reread(
                        start,
                        offset -> offset < end && !plan.isFull(),
                        (batches, from, aborts) ->
                                WatchedFuture.runAsync(() -> plan.add(batches, from, aborts), host.worker()))
                .thenApply(_ -> plan);
    }
}
