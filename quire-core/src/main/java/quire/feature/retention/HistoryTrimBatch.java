package quire.feature.retention;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import quire.feature.compaction.Cleanings;
import quire.feature.producers.Producers;
import quire.feature.retention.LimitCheck.Due;
import quire.feature.retention.TrimMessage.ListedPiece;
import quire.feature.retention.TrimMessage.TrimQuery;
import quire.model.Network;
import quire.model.PieceIds;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.model.metadata.JournalRow;
import quire.partition.Partition;
import quire.spi.JournalContext;
import quire.spi.JournalView;

/**
 * Gathers what a leader has to do about its partitions' earlier pieces in one tick, so that it takes one entry, and few
 * messages to each other journal. Nothing is remembered: whatever comes to nothing is still due, and is done again.
 */
final class HistoryTrimBatch {
    /** Each query costs a few reads from disk. */
    private static final int MAX_PER_MESSAGE = 500;

    private final JournalContext journal;
    private final long nowMillis;
    private final List<Due<Payload.HistoryTrim>> wholePieces = new ArrayList<>();
    private final Map<Integer, List<TrimQuery>> queries = new TreeMap<>();
    private final Map<Integer, List<ListedPiece>> unfreed = new TreeMap<>();

    HistoryTrimBatch(JournalContext journal) {
        this.journal = journal;
        this.nowMillis = journal.nowMillis();
    }

    /**
     * Trims the earlier pieces to an offset and to the limits. The list shows which go whole, so only the one piece in which
     * the new start lies needs its journal to be up.
     */
    void trim(Partition open, long wantedOffset, RetentionLimits limits) {
        long oldestKept = limits.oldestKeptMillis(nowMillis);
        // A cleaned copy's batches are younger than its messages, so only the marks can tell which of those are due.
        long offset = Math.max(
                wantedOffset,
                Cleanings.of(journal.replica().state(), open.id()).written().endBefore(oldestKept));
        long laterBytes = open.retainedBytes();
        // No batch is younger than the beginning of the piece after it.
        long newestMillis = open.oldestMillis();
        for (SealedPiece row : open.piece().history().reversed()) {
            if (row.isEmpty()) {
                continue;
            }
            RetentionLimits own = limits.before(laterBytes);
            if (row.endOffset() <= offset || (newestMillis < oldestKept && !row.isCopy()) || own.bytes() <= 0) {
                wholePieces.add(new Due<>(open.id(), limits, new Payload.HistoryTrim(open.id(), row.emptied())));
                return;
            }
            if (row.startOffset() < offset || row.oldestMillis() < oldestKept || row.retainedBytes() > own.bytes()) {
                ask(open, row, Math.max(offset, row.startOffset()), own);
            }
            laterBytes += row.retainedBytes();
            newestMillis = row.oldestMillis();
        }
    }

    private void ask(Partition open, SealedPiece row, long offset, RetentionLimits limits) {
        var query = new TrimQuery(
                PieceIds.partitionOf(open.id()),
                row.number(),
                row.endOffset(),
                offset,
                limits.ageMillis(),
                limits.bytes());
        queries.computeIfAbsent(row.journal(), _ -> new ArrayList<>()).add(query);
    }

    /** As {@link quire.model.Piece#unfreed}, but an empty piece stays while its archive speaks of retained messages. */
    static List<SealedPiece> unfreedPieces(JournalView state, Partition open) {
        List<SealedPiece> unfreed = open.piece().unfreed();
        return unfreed.isEmpty()
                ? unfreed
                : unfreed.stream()
                        .filter(row -> !row.isEmpty() || !Producers.of(state).needArchiveOf(row, open))
                        .toList();
    }

    /** Tells the earlier pieces' journals of the committed trims that they haven't confirmed. */
    void free(Partition open, Predicate<SealedPiece> mayFree) {
        for (SealedPiece row : unfreedPieces(journal.replica().state(), open)) {
            if (row.isCopy() && !row.isEmpty()) {
                // The start may have moved into it while it was written, and then it is listed at its whole size.
                ask(open, row, row.startOffset(), RetentionLimits.NONE);
            }
            if (mayFree.test(row)) {
                unfreed.computeIfAbsent(row.journal(), _ -> new ArrayList<>())
                        .add(new ListedPiece(PieceIds.partitionOf(open.id()), row));
            }
        }
    }

    List<Due<Payload.HistoryTrim>> wholePieces() {
        return wholePieces;
    }

    void sendQuestions(Network network) {
        queries.forEach((to, all) ->
                send(network, all, some -> new TrimMessage.LocateTrims(to, journal.id(), nowMillis, some)));
        unfreed.forEach((to, all) -> send(
                network,
                all,
                some -> new TrimMessage.FreePieces(
                        to, journal.id(), some, journal.row().epoch())));
    }

    private <T> void send(Network network, List<T> all, Function<List<T>, TrimMessage> wrap) {
        List<JournalRow> journals = journal.topology().journals();
        for (int first = 0; first < all.size(); first += MAX_PER_MESSAGE) {
            TrimMessage message =
                    wrap.apply(List.copyOf(all.subList(first, Math.min(all.size(), first + MAX_PER_MESSAGE))));
            // A piece can be in a journal that only lost metadata knew of.
            if (message.journal() < journals.size()
                    && journals.get(message.journal()).hasLeader()) {
                network.send(journals.get(message.journal()).leader(), message);
            }
        }
    }
}
