package quire.partition;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import quire.model.PartitionMap;
import quire.model.Piece;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.MalformedException;

/**
 * Encodes the partitions of a {@link JournalState}: the ids of those that were deleted, a row of numbers for each of the
 * others, the piece of each that has moved or is sealed, and the local start of each that has evicted batches.
 */
final class PartitionCodec {
    private static final int PARTITIONS_READ_AT_ONCE = 128;

    private static final int EVICTION_WORDS = 3;

    private PartitionCodec() {}

    static void writeAll(PartitionMap<Partition> partitions, ByteWriter out) {
        write(partitions.values(), List.of(), out);
    }

    static void writeChanges(PartitionMap<Partition> partitions, LongSet changedIds, ByteWriter out) {
        List<Partition> changed = new ArrayList<>();
        List<Long> deleted = new ArrayList<>();
        changedIds.forEach((long id) -> {
            Partition partition = partitions.get(id);
            if (partition == null) {
                deleted.add(id);
            } else {
                changed.add(partition);
            }
        });
        write(changed, deleted, out);
    }

    private static void write(List<Partition> present, List<Long> deleted, ByteWriter out) {
        long[] words = new long[Partition.WORDS * present.size()];
        for (int i = 0; i < present.size(); i++) {
            present.get(i).write(words, Partition.WORDS * i);
        }
        List<Partition> withPieces = present.stream()
                .filter(partition -> !partition.piece().equals(Piece.FIRST))
                .toList();
        out.list(deleted, (id, o) -> o.int64(id))
                .words(LongBuffer.wrap(words))
                .list(withPieces, (partition, o) -> o.int64(partition.id()).struct(partition.piece(), Piece::write))
                .words(evictionsOf(present));
    }

    private static LongBuffer evictionsOf(List<Partition> present) {
        LongBuffer rows = LongBuffer.allocate(EVICTION_WORDS * present.size());
        for (Partition partition : present) {
            if (partition.hasEvicted()) {
                var eviction = partition.eviction();
                rows.put(eviction.pieceId()).put(eviction.localStart()).put(eviction.bytesBefore());
            }
        }
        return rows.flip();
    }

    /** Applies what was written, to the partitions and to their totals. */
    static void read(ByteReader in, PartitionMap<Partition> partitions, ByteTotals totals) {
        for (int deleted = in.count(); deleted > 0; deleted--) {
            long id = in.int64();
            if (partitions.get(id) instanceof Partition partition) {
                totals.subtract(partition);
                partitions.remove(id);
            }
        }
        readRows(in.words(), partitions, totals);
        for (int pieces = in.count(); pieces > 0; pieces--) {
            if (!(partitions.get(in.int64()) instanceof Partition partition)) {
                throw new MalformedException("a piece has no partition");
            }
            partition.setPiece(in.struct(Piece::read));
        }
        readEvictions(in.words(), partitions, totals);
    }

    private static void readEvictions(LongBuffer rows, PartitionMap<Partition> partitions, ByteTotals totals) {
        while (rows.hasRemaining()) {
            if (rows.remaining() < EVICTION_WORDS || !(partitions.get(rows.get()) instanceof Partition partition)) {
                throw new MalformedException("a local start is incomplete, or has no partition");
            }
            totals.subtract(partition);
            partition.evict(rows.get(), rows.get());
            totals.add(partition);
        }
    }

    private static void readRows(LongBuffer encoded, PartitionMap<Partition> partitions, ByteTotals totals) {
        if (encoded.remaining() % Partition.WORDS != 0) {
            throw new MalformedException("the last partition is incomplete");
        }
        partitions.expect(encoded.remaining() / Partition.WORDS);
        long[] words = new long[Math.min(encoded.remaining(), PARTITIONS_READ_AT_ONCE * Partition.WORDS)];
        while (encoded.hasRemaining()) {
            int count = Math.min(encoded.remaining(), words.length);
            encoded.get(words, 0, count);
            for (int at = 0; at < count; at += Partition.WORDS) {
                readRow(words, at, partitions, totals);
            }
        }
    }

    private static void readRow(long[] words, int at, PartitionMap<Partition> partitions, ByteTotals totals) {
        Partition partition = partitions.get(words[at]);
        if (partition == null) {
            partition = new Partition(words[at]);
            partitions.put(words[at], partition);
        }
        totals.subtract(partition);
        partition.read(words, at);
        totals.add(partition);
    }
}
