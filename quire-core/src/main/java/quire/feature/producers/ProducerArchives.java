package quire.feature.producers;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import quire.model.PieceIds;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.entry.Payload;
import quire.model.metadata.CommitFloor;
import quire.spi.JournalView;
import quire.spi.PieceView;

/**
 * A journal writes a producer's row to its piece's archive before it forgets it. To storage and replication an archive is a
 * partition like any other, whose batches hold rows instead of messages, and have their journal time for a timestamp.
 */
public final class ProducerArchives {
    /** The most that a row takes. */
    public static final int ROW_BYTES = 200;

    private static final int ROWS_PER_BATCH = 1024;

    /** Storage tells an archive from an earlier one with its id by their times. */
    private static final long SHORTEST_LIFE_MILLIS = Duration.ofMinutes(1).toMillis();

    /** A handoff makes its producers younger by the time that it takes. */
    private static final long ORPHAN_LIFE_MILLIS =
            ProducerEviction.LIFETIME_MILLIS + Duration.ofHours(1).toMillis();

    /** Where the leader's next entry will be. */
    record Place(int journal, long position, long nowMillis) {}

    private record Row(long producerId, ProducerHistory history) {
        ProducerArchiveRange.Producers summary() {
            return new ProducerArchiveRange.Producers(
                    producerId, producerId, history.maxTimestamp(), history.endOffset(), history.timeMillis());
        }
    }

    private ProducerArchives() {}

    /**
     * The entries that archive some producers, and then forget them. No other entry that changes an archive may be uncommitted.
     * One that writes again before these commit is kept, and its next row will supersede this one.
     */
    static List<Payload> toForget(
            JournalView state, List<ProducerCutoff> cutoffs, Place place, LongPredicate isDeleted) {
        Map<Long, List<Row>> byPiece = new LinkedHashMap<>();
        Producers.of(state)
                .table()
                .visitCovered(
                        cutoffs,
                        (key, history) -> byPiece.computeIfAbsent(key.partitionId(), _ -> new ArrayList<>())
                                .add(new Row(key.producerId(), history)));
        List<Payload> entries = new ArrayList<>();
        List<ProducerArchiveRange> ranges = new ArrayList<>();
        byPiece.forEach((pieceId, rows) -> {
            if (state.partition(pieceId) instanceof PieceView piece && !isDeleted.test(pieceId)) {
                ranges.add(archive(state, piece, rows, place, entries));
            }
        });
        entries.add(new ProducerEntry.ExpireProducers(cutoffs, ranges));
        return entries;
    }

    private static ProducerArchiveRange archive(
            JournalView state, PieceView piece, List<Row> rows, Place place, List<Payload> entries) {
        var archive = new ProducerArchiveRange.Archive(
                place.journal(), piece.id(), piece.piece().number());
        long start = state.nextOffset(archive.id());
        long end = start;
        for (List<Row> some :
                rows.stream().gather(Gatherers.windowFixed(ROWS_PER_BATCH)).toList()) {
            BatchBytes batch = batchOf(some, place.nowMillis());
            batch.stamp(end, state.epoch());
            entries.add(new Payload.Batch(archive.id(), batch));
            end += some.size();
        }
        return new ProducerArchiveRange(
                archive,
                new CommitFloor(state.epoch(), place.position() + entries.size()),
                start,
                end,
                state.partition(archive.id()) instanceof PieceView held ? held.bytesEver() : 0,
                rows.stream()
                        .map(Row::summary)
                        .reduce(ProducerArchiveRange.Producers::and)
                        .orElseThrow());
    }

    private static BatchBytes batchOf(List<Row> rows, long nowMillis) {
        List<ProducerRow> producers = rows.stream()
                .map(row -> row.history.toHandOff(row.producerId, row.history.timeMillis()))
                .toList();
        byte[] body = new ByteWriter().structs(producers, ProducerRow::write).toArray();
        return BatchBytes.around(body, rows.size(), nowMillis);
    }

    /** Oldest first. */
    public static List<ProducerRow> rowsIn(BatchBytes batch) {
        var body =
                ByteBuffer.wrap(batch.array()).position(BatchBytes.HEADER_BYTES).slice();
        return new ByteReader(body).structs(ProducerRow::read);
    }

    /** When there is next something to free, unless its piece is trimmed or dropped before. Never is the greatest long. */
    public static long dueMillis(JournalView state, PieceView archive, long nowMillis) {
        if (!(state.partition(PieceIds.ownerOf(archive.id())) instanceof PieceView piece)) {
            return archive.maxTimestamp() + ORPHAN_LIFE_MILLIS;
        }
        if (!(firstNeeded(state, piece, nowMillis) instanceof ProducerArchiveRange needed)) {
            return archive.maxTimestamp() + SHORTEST_LIFE_MILLIS;
        }
        // Stretches expire only from the front of the list.
        return needed.archive().piece() == piece.piece().number() && needed.startOffset() > archive.startOffset()
                ? 0
                : Producers.of(state)
                        .forgottenBy(piece, nowMillis)
                        .ranges()
                        .getFirst()
                        .producers()
                        .expiryMillis(piece.firstUncleanedOffset());
    }

    /** For an archive that is due. Null if all of it is to go. */
    public static Payload.@Nullable Trim trimOf(JournalView state, PieceView archive, long nowMillis) {
        return state.partition(PieceIds.ownerOf(archive.id())) instanceof PieceView piece
                        && firstNeeded(state, piece, nowMillis) instanceof ProducerArchiveRange needed
                ? new Payload.Trim(archive.id(), needed.startOffset(), needed.bytesBefore(), 0, 0)
                : null;
    }

    /** It may be of an earlier piece with this one's id. */
    private static @Nullable ProducerArchiveRange firstNeeded(JournalView state, PieceView piece, long nowMillis) {
        return Producers.of(state).forgottenBy(piece, nowMillis).ranges().stream()
                .filter(range -> range.archive().pieceId() == piece.id())
                .findFirst()
                .orElse(null);
    }
}
