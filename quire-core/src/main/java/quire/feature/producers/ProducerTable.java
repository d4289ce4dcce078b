package quire.feature.producers;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.MalformedException;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;

/**
 * The idempotent producers of one journal, as rows in one array, least recently heard from first. A producer that writes
 * again gets a new row at the end, and its old one is squeezed out when the array is next full. Checkpoints hold the same
 * rows, so a restart copies them in bulk and has only to hash them.
 *
 * <pre>
 * word field
 *    0 partition
 *    1 producer
 *    2 position  of the entry with its latest batch; -1 if the row is out of date
 *    3 time      that entry's journal time; from a handoff, as long before it as the producer had been silent
 *    4 shape     the producer's epoch in the high half, then 16 bits each for the row's rank and its length
 *    5 run       as in {@link ProducerHistory}
 *    6 timestamp its greatest, as in {@link ProducerHistory}
 *    7 batches   as in {@link ProducerHistory}
 * </pre>
 *
 * <p>The rows from a handoff all have one position. Their ranks, from 1, let the oldest go without the rest. Other rows have 0.
 */
final class ProducerTable {
    private static final int PARTITION = 0;
    private static final int PRODUCER = 1;
    private static final int POSITION = 2;
    private static final int TIME = 3;
    private static final int SHAPE = 4;
    private static final int RUN = 5;
    private static final int MAX_TIMESTAMP = 6;
    private static final int BATCHES = 7;
    private static final int SHORTEST_ROW = BATCHES + ProducerHistory.BATCH_WORDS;
    private static final int LONGEST_ROW = BATCHES + ProducerHistory.BATCH_WORDS * ProducerHistory.BATCHES_KEPT;
    private static final int LENGTH_MASK = 0xFFFF;
    private static final long OUT_OF_DATE = -1;

    private long[] words = {};
    /** A hash table of where each producer's newest row starts, plus one. It has more slots than there can be rows. */
    private int[] slots = new int[1];

    private SlotChains chains = new SlotChains(1);

    private int first;
    private int end;
    /** The rows from here on are new since {@link #writeChanges}. */
    private int firstChanged;

    private int size;
    private int currentWords;
    /** By partition, since {@link #writeChanges}. */
    private Map<Long, ProducerCutoff> newCutoffs = new HashMap<>();

    interface RowVisitor {
        /** Returns false to see no more. */
        boolean visit(ProducerCutoff throughRow, long timeMillis);
    }

    int size() {
        return size;
    }

    /** When the first producer of a table that isn't empty was last heard from. */
    long oldestMillis() {
        return words[first + TIME];
    }

    void visitOldestFirst(RowVisitor visitor) {
        for (int row = first; row < end; row += lengthOf(row)) {
            if (isCurrent(row) && !visitor.visit(cutoffThrough(row), words[row + TIME])) {
                return;
            }
        }
    }

    @Nullable
    ProducerHistory get(ProducerKey key) {
        int row = slots[slotOf(key.partitionId(), key.producerId())] - 1;
        return row < 0 || !isCurrent(row) ? null : historyAt(row);
    }

    private ProducerHistory historyAt(int row) {
        return new ProducerHistory(
                (short) (words[row + SHAPE] >> 32),
                words[row + POSITION],
                words[row + TIME],
                (int) words[row + RUN],
                words[row + MAX_TIMESTAMP],
                Arrays.copyOfRange(words, row + BATCHES, row + lengthOf(row)));
    }

    void record(Entry entry, long pieceId, BatchBytes header, long fingerprint, boolean keepsDetails) {
        var key = new ProducerKey(pieceId, header.producerId());
        var history = ProducerHistory.after(get(key), header, fingerprint, entry.position(), entry.timeMillis());
        put(key, keepsDetails ? history : history.withoutDetails(), 0);
    }

    /** Up to {@code most} of a piece's producers, least recently heard from first. It doesn't go through other pieces' rows. */
    <T> List<T> producersOf(long pieceId, int most, BiFunction<Long, ProducerHistory, T> describe) {
        var rows = new IntArrayList();
        chains.visit(pieceId, slot -> {
            int row = slots[slot] - 1;
            if (words[row + PARTITION] == pieceId && isCurrent(row)) {
                rows.add(row);
            }
            return rows.size() < most;
        });
        return rows.intStream()
                .sorted()
                .mapToObj(row -> describe.apply(words[row + PRODUCER], historyAt(row)))
                .toList();
    }

    void put(ProducerKey key, ProducerHistory history, int rank) {
        int length = BATCHES + history.batches().length;
        makeRoom(length);
        words[end + PARTITION] = key.partitionId();
        words[end + PRODUCER] = key.producerId();
        words[end + POSITION] = history.position();
        words[end + TIME] = history.timeMillis();
        words[end + SHAPE] = (long) history.epoch() << 32 | (long) rank << 16 | length;
        words[end + RUN] = history.run();
        words[end + MAX_TIMESTAMP] = history.maxTimestamp();
        System.arraycopy(history.batches(), 0, words, end + BATCHES, history.batches().length);
        adoptRow(length);
    }

    void expire(List<ProducerCutoff> cutoffs, Consumer<ProducerKey> forgotten) {
        forEachCovered(cutoffs, row -> {
            newCutoffs.put(words[row + PARTITION], cutoffThrough(row));
            forgotten.accept(keyAt(row));
            retire(row);
        });
    }

    /** The rows that {@link #expire} would take, oldest first. */
    void visitCovered(List<ProducerCutoff> cutoffs, BiConsumer<ProducerKey, ProducerHistory> visitor) {
        forEachCovered(cutoffs, row -> visitor.accept(keyAt(row), historyAt(row)));
    }

    private ProducerKey keyAt(int row) {
        return new ProducerKey(words[row + PARTITION], words[row + PRODUCER]);
    }

    /** Looks at no row that is newer than all the cutoffs. */
    private void forEachCovered(List<ProducerCutoff> cutoffs, IntConsumer action) {
        var byPartition = new Long2ObjectOpenHashMap<ProducerCutoff>();
        long latest = -1;
        for (ProducerCutoff cutoff : cutoffs) {
            byPartition.put(cutoff.partitionId(), cutoff);
            latest = Math.max(latest, cutoff.beforePosition());
        }
        for (int row = first; row < end && words[row + POSITION] <= latest; row += lengthOf(row)) {
            if (isCurrent(row)
                    && byPartition.get(words[row + PARTITION]) instanceof ProducerCutoff cutoff
                    && covers(cutoff, row)) {
                action.accept(row);
            }
        }
    }

    /** The least that covers the row. */
    private ProducerCutoff cutoffThrough(int row) {
        int rank = rankOf(row);
        return new ProducerCutoff(words[row + PARTITION], words[row + POSITION] + (rank == 0 ? 1 : 0), rank);
    }

    private boolean covers(ProducerCutoff cutoff, int row) {
        return words[row + POSITION] == cutoff.beforePosition()
                ? rankOf(row) > 0 && rankOf(row) <= cutoff.throughRank()
                : words[row + POSITION] < cutoff.beforePosition();
    }

    private int rankOf(int row) {
        return (int) words[row + SHAPE] >>> 16;
    }

    private boolean isCurrent(int row) {
        return words[row + POSITION] != OUT_OF_DATE;
    }

    private int lengthOf(int row) {
        return (int) words[row + SHAPE] & LENGTH_MASK;
    }

    /** The producer's slot, or the empty one that it would get. */
    private int slotOf(long partitionId, long producerId) {
        int slot = ProducerKey.hash(partitionId, producerId) & (slots.length - 1);
        for (int row = slots[slot] - 1;
                row >= 0 && (words[row + PARTITION] != partitionId || words[row + PRODUCER] != producerId);
                row = slots[slot] - 1) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    /** Makes the row that lies at the end its producer's current one. */
    private void adoptRow(int length) {
        int slot = slotOf(words[end + PARTITION], words[end + PRODUCER]);
        int replaced = slots[slot] - 1;
        slots[slot] = end + 1;
        size++;
        currentWords += length;
        end += length;
        if (replaced < 0) {
            chains.add(words[end - length + PARTITION], slot);
        } else if (isCurrent(replaced)) {
            retire(replaced);
        }
    }

    private void retire(int row) {
        words[row + POSITION] = OUT_OF_DATE;
        size--;
        currentWords -= lengthOf(row);
        while (first < end && !isCurrent(first)) {
            first += lengthOf(first);
        }
    }

    /** Gives an empty table room to read this many words of rows, and a replay's more, without moving any. */
    void expect(int wordCount) {
        if (size == 0) {
            first = end = firstChanged = 0;
            allocate(wordCount + wordCount / 8);
        }
    }

    private void allocate(int wordCount) {
        words = new long[wordCount];
        slots = new int[HashCommon.arraySize(wordCount / SHORTEST_ROW + 1, 0.9f)];
        chains = new SlotChains(slots.length);
    }

    /** Afterwards at least a quarter of the array is free, so that each row pays for moving at most three others. */
    private void makeRoom(int wordCount) {
        if (wordCount <= words.length - end) {
            return;
        }
        long[] old = words;
        int needed = currentWords + wordCount;
        if (needed > old.length / 4 * 3 || needed < old.length / 2) {
            allocate(needed + needed / 2);
        } else {
            Arrays.fill(slots, 0);
            chains.clear();
        }
        int oldEnd = end;
        int oldFirstChanged = firstChanged;
        int row = first;
        first = end = firstChanged = size = currentWords = 0;
        while (row < oldEnd) {
            int length = (int) old[row + SHAPE] & LENGTH_MASK;
            if (old[row + POSITION] != OUT_OF_DATE) {
                System.arraycopy(old, row, words, end, length);
                adoptRow(length);
                firstChanged = row < oldFirstChanged ? end : firstChanged;
            }
            row += length;
        }
    }

    void writeAll(ByteWriter out) {
        write(first, List.of(), out);
    }

    /** What changed since the last call, or since {@link #readChanges}. */
    void writeChanges(ByteWriter out) {
        write(Math.max(first, firstChanged), newCutoffs.values(), out);
        newCutoffs = new HashMap<>();
        firstChanged = end;
    }

    private void write(int fromRow, Collection<ProducerCutoff> cutoffs, ByteWriter out) {
        long[] rows = new long[Math.min(end - fromRow, currentWords)];
        int count = 0;
        for (int row = fromRow; row < end; row += lengthOf(row)) {
            if (isCurrent(row)) {
                System.arraycopy(words, row, rows, count, lengthOf(row));
                count += lengthOf(row);
            }
        }
        out.words(LongBuffer.wrap(rows, 0, count)).structs(cutoffs, ProducerCutoff::write);
    }

    void readChanges(ByteReader in) {
        LongBuffer rows = in.words();
        makeRoom(rows.remaining());
        int newEnd = end + rows.remaining();
        rows.get(words, end, rows.remaining());
        while (end < newEnd) {
            adoptRow(checkedLength(newEnd));
        }
        firstChanged = end;
        expire(in.structs(ProducerCutoff::read), _ -> {});
        newCutoffs = new HashMap<>();
    }

    private int checkedLength(int limit) {
        int length = limit - end < SHORTEST_ROW ? 0 : lengthOf(end);
        if (length < SHORTEST_ROW
                || length > LONGEST_ROW
                || length > limit - end
                || (length - BATCHES) % ProducerHistory.BATCH_WORDS != 0
                || words[end + POSITION] < 0) {
            throw new MalformedException("a producer's row is misshapen");
        }
        return length;
    }
}
