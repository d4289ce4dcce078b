package quire.feature.retention;

import static quire.feature.retention.TrimMessage.TrimQuery.NO_LIMIT;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import quire.feature.compaction.Cleanings;
import quire.feature.retention.LimitCheck.Due;
import quire.feature.retention.TrimMessage.ListedPiece;
import quire.feature.retention.TrimMessage.PiecesFreed;
import quire.feature.retention.TrimMessage.TrimLocation;
import quire.feature.retention.TrimMessage.TrimQuery;
import quire.feature.retention.TrimMessage.TrimsLocated;
import quire.model.entry.Payload;
import quire.model.entry.Payload.HistoryTrim;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Catalog;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.partition.Partition;
import quire.spi.ControlLog;
import quire.spi.JournalContext;

/** Commits, in the open pieces' journal, what the journals of their earlier pieces have answered. */
final class HistoryTrimmer {
    private static final int MAX_MEASURED = 4096;

    private final JournalContext journal;
    private final Catalog catalog;
    private final LimitCheck limitCheck;
    private final AwaitedLetters letters;

    /** Cleaned copies whose listed size a search has confirmed. One that is forgotten is searched again. */
    private final SequencedSet<ListedPiece> measured = new LinkedHashSet<>();

    HistoryTrimmer(JournalContext journal, Catalog catalog, LimitCheck limitCheck, AwaitedLetters letters) {
        this.letters = letters;
        this.limitCheck = limitCheck;
        this.journal = journal;
        this.catalog = catalog;
    }

    void onLocated(TrimsLocated answer, ControlLog log) {
        // Counting ages from the question makes a slow answer bring the next question forward, and never put it off.
        long askedAt = Math.min(answer.askedAtMillis(), journal.nowMillis());
        List<HistoryTrim> requested = new ArrayList<>();
        List<Due<HistoryTrim>> expired = new ArrayList<>();
        for (TrimLocation location : answer.locations()) {
            if (trimFor(location, askedAt) instanceof Due<HistoryTrim> due) {
                if (location.query().isForRetention()) {
                    expired.add(due);
                } else {
                    requested.add(due.trim());
                }
            }
        }
        append(requested, log);
        expire(expired, log);
    }

    void expire(List<Due<HistoryTrim>> decided, ControlLog log) {
        limitCheck
                .stillDue(decided)
                .thenAccept(trims -> append(
                        trims.stream()
                                .filter(due -> letters.allowTrim(
                                        due, due.trim().remainder().startOffset(), log))
                                .map(Due::trim)
                                .toList(),
                        log));
    }

    static void append(List<HistoryTrim> trims, ControlLog log) {
        if (!trims.isEmpty()) {
            log.appendControl(new Payload.TrimHistory(trims));
        }
    }

    /** Null if the answer is of no more use, or if the topic is now to keep more than was asked about. */
    private @Nullable Due<HistoryTrim> trimFor(TrimLocation location, long askedAtMillis) {
        TrimQuery query = location.query();
        if (!(openPieceOf(query.partitionId()) instanceof Partition open
                && listed(open, query.number(), query.endOffset()) instanceof SealedPiece row
                && catalog.topicOfPartition(open.id()) instanceof Topic topic)) {
            return null;
        }
        if (!query.isForRetention()
                && location.startOffset() == row.startOffset()
                && location.bytesLeft() == row.retainedBytes()) {
            if (row.isCopy()
                    && measured.add(new ListedPiece(query.partitionId(), row))
                    && measured.size() > MAX_MEASURED) {
                measured.removeFirst();
            }
            return null;
        }
        long laterBytes = open.retainedBytes() + open.piece().bytesAfter(row.number());
        RetentionLimits whole = RetentionLimits.of(topic, catalog);
        RetentionLimits limits = whole.before(laterBytes);
        if (query.maxAgeMillis() < limits.ageMillis() || query.keptBytes() < limits.bytes()) {
            return null;
        }
        long oldestMillis = askedAtMillis - location.ageMillis();
        if (row.isCopy()) {
            oldestMillis = Cleanings.of(journal.replica().state(), open.id())
                    .written()
                    .millisOf(location.startOffset(), oldestMillis);
        }
        SealedPiece remainder = location.startOffset() == row.endOffset()
                ? row.emptied()
                : row.cutAt(location.startOffset(), location.bytesLeft(), oldestMillis, location.startEpoch());
        // A piece that keeps all it has says nothing of whether the limit cuts an earlier one.
        boolean isSizeJudged = query.keptBytes() == limits.bytes() && row.retainedBytes() > limits.bytes();
        var trim = new HistoryTrim(
                open.id(), remainder, isSizeJudged ? open.bytesEver() : HistoryTrim.UNJUDGED, whole.bytes());
        var asked = new RetentionLimits(query.maxAgeMillis(), query.keptBytes() == NO_LIMIT ? NO_LIMIT : whole.bytes());
        return new Due<>(open.id(), asked, trim);
    }

    void onFreed(PiecesFreed answer, ControlLog log) {
        List<HistoryTrim> trimmed = new ArrayList<>();
        List<Payload.Unlisting> dropped = new ArrayList<>();
        for (ListedPiece freed : answer.pieces()) {
            SealedPiece told = freed.row();
            if (openPieceOf(freed.partitionId()) instanceof Partition open
                    && listed(open, told.number(), told.endOffset()) != null) {
                if (told.isEmpty()) {
                    dropped.add(new Payload.Unlisting(open.id(), told.number()));
                } else if (!told.isCopy() || measured.remove(freed)) {
                    // Until then a copy stays unconfirmed, so that any later leader searches it too.
                    trimmed.add(new HistoryTrim(open.id(), told.freed()));
                }
            }
        }
        if (!trimmed.isEmpty()) {
            log.appendControl(new Payload.TrimHistory(trimmed));
        }
        if (!dropped.isEmpty()) {
            log.appendControl(new Payload.UnlistPieces(dropped));
        }
    }

    private @Nullable Partition openPieceOf(long partitionId) {
        return catalog.routeOf(partitionId) instanceof Route route
                        && journal.replica().state().isOpen(route)
                ? journal.replica().state().partition(route.pieceId())
                : null;
    }

    private static @Nullable SealedPiece listed(Partition open, int number, long endOffset) {
        return open.piece().history().stream()
                .filter(row -> row.number() == number && row.endOffset() == endOffset)
                .findFirst()
                .orElse(null);
    }
}
