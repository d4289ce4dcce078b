package quire.spi;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.spi.JournalStateMachine.Scope;

/**
 * A state machine's rows, by the id of a piece or a tenant. It knows which have changed, so idle rows cost a checkpoint nothing.
 *
 * <pre>
 * count (4), then for each, by key:  key (8), is present (1), and if so the row as a structure
 * </pre>
 */
public final class SparseRows<R> {
    private final BiConsumer<R, ByteWriter> writer;
    private final Function<ByteReader, R> reader;
    private final Long2ObjectOpenHashMap<R> rows = new Long2ObjectOpenHashMap<>();
    private LongSet changed = new LongOpenHashSet();
    private LongConsumer watcher = _ -> {};

    public SparseRows(BiConsumer<R, ByteWriter> writer, Function<ByteReader, R> reader) {
        this.writer = writer;
        this.reader = reader;
    }

    public @Nullable R get(long key) {
        return rows.get(key);
    }

    public void put(long key, R row) {
        rows.put(key, row);
        noteChange(key);
    }

    /** For a row that has been changed in place. */
    public void noteChange(long key) {
        changed.add(key);
        watcher.accept(key);
    }

    /** It is given the key of each row that changes from now on. */
    public void watch(LongConsumer onChange) {
        watcher = onChange;
    }

    public void remove(long key) {
        if (rows.remove(key) != null) {
            noteChange(key);
        }
    }

    public int size() {
        return rows.size();
    }

    /** A view, whose order differs between replicas. */
    public LongSet keys() {
        return LongSets.unmodifiable(rows.keySet());
    }

    public void write(ByteWriter out, Scope scope) {
        long[] keys = (scope == Scope.WHOLE ? rows.keySet() : changed).toLongArray();
        Arrays.sort(keys);
        out.int32(keys.length);
        for (long key : keys) {
            R row = rows.get(key);
            out.int64(key).bool(row != null);
            if (row != null) {
                out.struct(row, writer);
            }
        }
        if (scope == Scope.CHANGED && keys.length > 0) {
            changed = new LongOpenHashSet();
        }
    }

    public void read(ByteReader in) {
        for (int count = in.count(Long.BYTES + 1); count > 0; count--) {
            long key = in.int64();
            if (in.bool()) {
                rows.put(key, in.struct(reader));
            } else {
                rows.remove(key);
            }
        }
    }
}
