package quire.feature.tiering.write;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.Tiers;
import quire.feature.tiering.write.LocalBatches.Share;
import quire.model.PieceIds;
import quire.model.Ticks;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.partition.Partition;
import quire.spi.ReplicaView;

/**
 * The pieces of one journal that retain batches which aren't in the bucket, by class of retention. Every replica keeps it, so a new
 * leader has it ready. A piece that is all uploaded costs nothing.
 */
final class UploadBacklog {
    private static final int RECONSIDER_EVERY_TICKS = Ticks.ofMillis(2000);

    private static final class Row {
        final long pieceId;
        Queue queue;

        /** Its part of the queue's bytes, and a time no later than the first of them. */
        long bytes;

        long sinceMillis;

        /** No later than the first batch that is not tiered, even if that is under way or has lost its place in the line. */
        long untieredMillis;

        /** Where the uploads that are under way end. */
        long takenOffset;

        long takenBytes;

        Row(long pieceId, Queue queue) {
            this.pieceId = pieceId;
            this.queue = queue;
        }
    }

    /** The rows of one class that have bytes. */
    private static final class Queue {
        final Set<Row> rows = new LinkedHashSet<>();
        long bytes;
        long oldestMillis = Long.MAX_VALUE;
        boolean isOldestKnown = true;

        long oldestMillis() {
            if (!isOldestKnown) {
                oldestMillis =
                        rows.stream().mapToLong(row -> row.sinceMillis).min().orElse(Long.MAX_VALUE);
                isOldestKnown = true;
            }
            return oldestMillis;
        }

        void add(Row row) {
            if (row.bytes > 0) {
                rows.add(row);
                bytes += row.bytes;
                oldestMillis = Math.min(oldestMillis, row.sinceMillis);
            }
        }

        void remove(Row row) {
            if (rows.remove(row)) {
                bytes -= row.bytes;
                isOldestKnown &= row.sinceMillis > oldestMillis;
            }
        }
    }

    private final ReplicaView replica;
    private final RetentionClasses classes;
    private final Long2ObjectOpenHashMap<Row> rows = new Long2ObjectOpenHashMap<>();
    private final Queue[] queues = new Queue[RetentionClasses.UNKNOWN + 1];
    private final Set<Row> taken = new LinkedHashSet<>();
    private boolean haveTopicsChanged;
    private int ticks;

    UploadBacklog(ReplicaView replica, RetentionClasses classes) {
        this.replica = replica;
        this.classes = classes;
        rebuild();
    }

    void rebuild() {
        rows.clear();
        taken.clear();
        Arrays.setAll(queues, _ -> new Queue());
        for (Partition piece : replica.state().partitions()) {
            if (!PieceIds.isAnnex(piece.id()) && untieredBytes(piece) > 0) {
                recount(add(piece.id(), piece.oldestMillis()), piece.oldestMillis());
            }
        }
    }

    void onApplied(Entry entry) {
        switch (entry.payload()) {
            case Payload.Batch(long id, BatchBytes bytes)
            when !PieceIds.isAnnex(id) -> onBatch(id, bytes.length(), entry.timeMillis());
            case TierEntry.Tiered tiered -> tiered.extents().forEach(this::onTiered);
            case Payload.Trims(var trims) -> trims.forEach(this::onTrimmed);
            case Payload.TrimSealed(var trims) -> trims.forEach(this::onTrimmed);
            case Payload.DeletePartitions(var ids) -> ids.forEach(id -> recount(id, 0));
            case TierEntry.MapRebuilt _ -> rebuild();
            default -> {}
        }
    }

    private void onBatch(long pieceId, int sizeBytes, long timeMillis) {
        Row row = rows.get(pieceId);
        if (row != null && row.bytes > 0) {
            row.bytes += sizeBytes;
            row.queue.bytes += sizeBytes;
        } else {
            recount(row == null ? add(pieceId, timeMillis) : row, timeMillis);
        }
    }

    private void onTrimmed(Payload.Trim trim) {
        if (rows.get(trim.partitionId()) instanceof Row row) {
            if (replica.state().partition(row.pieceId) instanceof Partition piece) {
                row.untieredMillis = Math.max(row.untieredMillis, piece.oldestMillis());
            }
            recount(row, trim.oldestMillis());
        }
    }

    private void onTiered(Extent extent) {
        if (rows.get(extent.piece().pieceId()) instanceof Row row) {
            if (replica.state().machine(Tiers.TYPE).tieredOffset(row.pieceId)
                    == extent.span().endOffset()) {
                row.untieredMillis = extent.span().lastMillis();
            }
            recount(row, extent.span().lastMillis());
        }
    }

    private Row add(long pieceId, long firstMillis) {
        var row = new Row(pieceId, queues[classes.of(pieceId)]);
        row.untieredMillis = firstMillis;
        rows.put(pieceId, row);
        return row;
    }

    /** @param sinceMillis none of the batches that still wait is older */
    void recount(long pieceId, long sinceMillis) {
        if (rows.get(pieceId) instanceof Row row) {
            recount(row, sinceMillis);
        }
    }

    private void recount(Row row, long sinceMillis) {
        row.queue.remove(row);
        if (replica.state().partition(row.pieceId) instanceof Partition piece && untieredBytes(piece) > 0) {
            row.bytes = Math.min(untieredBytes(piece), piece.bytesEver() - row.takenBytes);
            row.sinceMillis = Math.max(row.sinceMillis, sinceMillis);
            row.queue.add(row);
        } else {
            rows.remove(row.pieceId);
            taken.remove(row);
        }
    }

    private long untieredBytes(Partition piece) {
        return piece.retainedBytes()
                - replica.state().machine(Tiers.TYPE).endOf(piece.id()).liveBytes();
    }

    void reconsiderTopics() {
        haveTopicsChanged = true;
    }

    void tick() {
        if (++ticks % RECONSIDER_EVERY_TICKS == 0) {
            List.copyOf(haveTopicsChanged ? rows.values() : queues[RetentionClasses.UNKNOWN].rows)
                    .forEach(this::reconsider);
            haveTopicsChanged = false;
        }
    }

    private void reconsider(Row row) {
        Queue queue = queues[classes.of(row.pieceId)];
        if (queue != row.queue) {
            row.queue.remove(row);
            row.queue = queue;
            recount(row, 0);
        }
    }

    long waitingBytes() {
        return tiered().mapToLong(queue -> queue.bytes).sum();
    }

    /** {@code Long.MAX_VALUE} if nothing waits. */
    long oldestMillis() {
        return tiered().mapToLong(Queue::oldestMillis).min().orElseThrow();
    }

    long untieredSinceMillis(long pieceId) {
        return rows.get(pieceId) instanceof Row row && classes.of(pieceId) != RetentionClasses.UNTIERED
                ? row.untieredMillis
                : Long.MAX_VALUE;
    }

    private Stream<Queue> tiered() {
        return Arrays.stream(queues, 0, RetentionClasses.COUNT);
    }

    /** Whether a class has so many bytes waiting, or any from before that time. */
    boolean isDue(long dueBytes, long dueMillis) {
        return mostDue(dueBytes, dueMillis) != null;
    }

    private @Nullable Queue mostDue(long dueBytes, long dueMillis) {
        Queue first = null;
        for (int i = 0; i < RetentionClasses.COUNT; i++) {
            Queue queue = queues[i];
            if ((queue.bytes >= dueBytes || queue.oldestMillis() <= dueMillis)
                    && (first == null || queue.oldestMillis() < first.oldestMillis())) {
                first = queue;
            }
        }
        return first;
    }

    /** What goes into the next object, in the order of the pieces. Those that don't fit are first in line for the one after. */
    List<Share> nextObject(long dueBytes, long dueMillis, long maxBytes, int maxPieces) {
        List<Share> shares = new ArrayList<>();
        Tiers tiers = replica.state().machine(Tiers.TYPE);
        long room = maxBytes;
        for (Row row : mostDue(dueBytes, dueMillis) instanceof Queue queue ? queue.rows : Set.<Row>of()) {
            if (room <= 0 || shares.size() == maxPieces) {
                break;
            }
            if (replica.state().partition(row.pieceId) instanceof Partition piece) {
                long from = Math.max(piece.startOffset(), Math.max(row.takenOffset, tiers.tieredOffset(row.pieceId)));
                shares.add(new Share(PieceKey.of(piece), from, piece.nextOffset(), Math.min(room, row.bytes)));
                room -= row.bytes;
            }
        }
        shares.sort(Comparator.comparing(Share::piece));
        return shares;
    }

    /** An upload is under way with this extent. */
    void take(Extent extent) {
        if (extent.piece().in(replica.state()) != null
                && rows.get(extent.piece().pieceId()) instanceof Row row) {
            row.takenOffset = extent.span().endOffset();
            row.takenBytes = extent.span().bytesAfter();
            taken.add(row);
            recount(row, extent.span().lastMillis());
        }
    }

    /** No upload is under way any more, so whatever hasn't been tiered waits again. */
    void putBack() {
        for (Row row : List.copyOf(taken)) {
            if (row.takenOffset > replica.state().machine(Tiers.TYPE).tieredOffset(row.pieceId)) {
                // It has been due once already.
                row.sinceMillis = 0;
            }
            row.takenOffset = 0;
            row.takenBytes = 0;
            recount(row, 0);
        }
        taken.clear();
    }
}
